package io.syncline.sim.simulation.check;

import io.syncline.sim.model.EditTime;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the applications of one run committed and read, and what the injected faults permit. The run
 * appends to the collections and the checkers read them.
 *
 * @param conflictLists one for each of {@code finalObservations}
 * @param transactions in commit order
 * @param observations one for each commit on any replica, local or by a merge, in time order
 * @param finalObservations one for each unrevoked site, after the faults have stopped
 * @param editTimes by edit id, the timestamp of its marker on the final replicas
 * @param retainedEditIds edits that a surviving disk committed, acknowledged or showed as a depot
 * @param skippedEditIds edits that no surviving disk had when an operator skipped their author's
 *     missing batch
 * @param copiedEditIds edits that were unsent in a restored or cloned disk image; each copy can
 *     seal them with its own timestamp
 * @param observedErrorEditIds edits made under a clock error that a depot measured
 * @param clockFaultHosts hosts whose wall clock was wrong at some time
 * @param unauthorizedEditIds edits made by a revoked site or under another site's identity
 * @param forgedEditIds in a run with a stolen depot, the edits of a site after every depot knew its
 *     revocation
 * @param depotHosts the unrevoked depots at the time of the last forged edit
 * @param confidentialEditIds by revoked host, the edits made after every depot knew its revocation
 * @param earlierViolations those found before a fault made their evidence permissible
 * @param counters the numbers of edits, rounds and faults by name
 * @param failures unexpected exceptions, and the reason why the fleet did not drain
 */
public record History(
    List<ConflictList> conflictLists,
    List<Transaction> transactions,
    List<Observation> observations,
    List<Round> rounds,
    List<Observation> finalObservations,
    Map<Integer, EditTime> editTimes,
    BitSet retainedEditIds,
    BitSet skippedEditIds,
    BitSet copiedEditIds,
    BitSet observedErrorEditIds,
    Set<String> clockFaultHosts,
    ClockErrors clockErrors,
    BitSet unauthorizedEditIds,
    BitSet forgedEditIds,
    Set<String> depotHosts,
    Map<String, BitSet> confidentialEditIds,
    List<VersionGap> versionGaps,
    List<Violation> earlierViolations,
    Map<String, Long> counters,
    List<String> failures) {

  public static History createEmpty() {
    return new History(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new HashMap<>(),
        new BitSet(),
        new BitSet(),
        new BitSet(),
        new BitSet(),
        new HashSet<>(),
        new ClockErrors(),
        new BitSet(),
        new BitSet(),
        new HashSet<>(),
        new HashMap<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new TreeMap<>(),
        new ArrayList<>());
  }

  public void addToCounter(String name, long amount) {
    counters.merge(name, amount, Long::sum);
  }

  /** Returns whether the edit reached the final replicas and only ever had one sealed timestamp. */
  boolean hasUniqueTime(int editId) {
    return editTimes.containsKey(editId) && !copiedEditIds.get(editId);
  }
}
