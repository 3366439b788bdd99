package io.syncline.sim.simulation;

import io.syncline.sim.simulation.check.HistoryRecorder;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.Transaction;
import io.syncline.storage.batch.Quarantine;
import io.syncline.sync.site.Headquarters;
import java.util.BitSet;
import java.util.List;

/**
 * Runs {@code syncline skip} as an operator must. A regional depot passes each partition to other
 * neighbors, so the last disk with one part of a transaction can be lost after another part has
 * spread.
 */
record LostPartSkipper(
    SimulatedFleet fleet, HistoryRecorder recorder, List<SimulatedSite> members) {
  /** Skips the awaited batches of only those authors with an edit that no member has or shows. */
  void skipLostParts() {
    BitSet survivingEditIds = new BitSet();
    List<SimulatedSite> sites = members.stream().filter(SimulatedSite::hasReplica).toList();
    for (SimulatedSite site : sites) {
      survivingEditIds.or(recorder.observeReplica(site).editIds());
      survivingEditIds.or(recorder.getDiskContents(site).ownEditIds());
      survivingEditIds.or(recorder.getDiskContents(site).replicatedEditIds());
    }
    for (SimulatedSite site : sites) {
      Quarantine quarantine = site.getReplica().getQuarantine();
      for (Quarantine.MissingPredecessor missing : quarantine.listMissingPredecessors()) {
        BitSet lostEditIds = selectEdits(missing.siteId());
        lostEditIds.andNot(survivingEditIds);
        if (!lostEditIds.isEmpty() && fleet.getHeadquarters().isRunning()) {
          fleet
              .getScheduler()
              .getTrace()
              .recordStep("skip " + missing + " for the lost edits " + lostEditIds);
          recorder.getHistory().addToCounter("skips of a lost part of a transaction", 1);
          recorder.getHistory().skippedEditIds().or(lostEditIds);
          quarantine
              .listHashesToSkip(missing.siteId(), missing.hash())
              .forEach(
                  hash ->
                      fleet.awaitResult(
                          fleet
                              .getHeadquarters()
                              .callSite(
                                  (environment, open) ->
                                      new Headquarters(environment, open)
                                          .skipPredecessor(missing.siteId(), hash))));
          return;
        }
      }
    }
  }

  private BitSet selectEdits(int authorId) {
    BitSet editIds = new BitSet();
    recorder.getHistory().transactions().stream()
        .filter(
            transaction ->
                fleet.getSite(transaction.getAuthor()).getCredentials().getIdentity().siteId()
                    == authorId)
        .map(Transaction::getEditIds)
        .forEach(editIds::or);
    return editIds;
  }
}
