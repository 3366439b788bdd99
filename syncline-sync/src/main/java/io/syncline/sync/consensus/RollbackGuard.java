package io.syncline.sync.consensus;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.GuardState;
import io.syncline.sync.control.ControlProto.RecordState;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.Incarnation;
import io.syncline.sync.control.Messages;
import io.syncline.sync.control.RecordTable;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a headquarters that may have lost chain entries from publishing. Every method blocks.
 *
 * <p>Headquarters may have lost some whenever it is a new {@link Incarnation}, and whenever the
 * origin of the uptime has moved: a disk image or a virtual machine cannot be rolled back without a
 * restart or a step of the wall clock. Its chain is confirmed again by one of:
 *
 * <ul>
 *   <li>a majority of the voters, none of which has lost records itself, and likewise of the voters
 *       that an accepted but undecided entry names;
 *   <li>without voters, every depot, none of which is restored;
 *   <li>every site;
 *   <li>the operator.
 * </ul>
 */
public final class RollbackGuard {
  private static final String STATE_NAME = "rollback_guard";
  private static final long MAX_ORIGIN_DRIFT_MILLIS = 5_000;
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private final ControlStore store;
  private final Clock clock;
  private final RandomGenerator random;

  public RollbackGuard(ControlStore store, Clock clock, RandomGenerator random) {
    this.store = store;
    this.clock = clock;
    this.random = random;
  }

  /** Takes no write lock once the chain is confirmed, since every handshake asks. */
  public boolean isConfirmed() {
    return resetIfStale(readStoredState()).getIsConfirmed()
        || updateState((state, view) -> state).getIsConfirmed();
  }

  /** Returns whether this copy has proposed the head of {@code view} and not restarted since. */
  public boolean isOwnHead(FleetView view) {
    return updateState((state, latest) -> state.getOwnHeadHash().equals(encodeHeadHash(view)));
  }

  /** Fails, naming the sites that have not answered, unless the chain is confirmed. */
  public void checkConfirmed(Map<Address, String> depotFailures) {
    if (!isConfirmed()) {
      throw updateState((state, view) -> describeRefusal(state, view, depotFailures));
    }
  }

  /** Records that this copy has every record that {@code siteId} had. */
  public void recordAnswer(int siteId, RecordState peerState) {
    if (!isConfirmed()) {
      updateState((state, view) -> state.putAnswers(siteId, peerState));
    }
  }

  /** A site that this copy enrolls can have no lost entry, and is no evidence against one. */
  public void recordEnrollments(Collection<Integer> siteIds) {
    updateState((state, view) -> state.addAllNewSiteIds(siteIds));
  }

  /** Confirms the chain without evidence. The head counts as own if this incarnation signed it. */
  public void assumeConfirmed() {
    updateState(
        (state, view) ->
            view.getChainHead().getIncarnation() == state.getIncarnation()
                ? state.setIsConfirmed(true).setOwnHeadHash(encodeHeadHash(view))
                : state.setIsConfirmed(true));
  }

  public void recordOwnHead(ControlRecord entry) {
    updateState((state, view) -> state.setOwnHeadHash(ByteString.copyFrom(entry.hash().toBytes())));
  }

  /**
   * Passes the state of this incarnation and clock origin to {@code update}, confirms it if it now
   * has the evidence, and stores it.
   */
  private <T> T updateState(BiFunction<GuardState.Builder, FleetView, T> update) {
    return store.callInTransaction(
        view -> {
          GuardState stored = readStoredState();
          GuardState.Builder state = resetIfStale(stored);
          T result = update.apply(state, view);
          if (state.getIsConfirmed() || hasEvidence(state, view)) {
            state.setIsConfirmed(true);
            state.clearAnswers().clearNewSiteIds();
          }
          if (!state.build().equals(stored)) {
            store.writeLocalState(STATE_NAME, state.build().toByteArray());
          }
          return result;
        });
  }

  private GuardState readStoredState() {
    return Messages.parseMessage(GuardState.parser(), store.readLocalState(STATE_NAME));
  }

  private GuardState.Builder resetIfStale(GuardState stored) {
    long incarnation = Incarnation.readIncarnation(store, random);
    long originMillis = clock.getEpochMillis() - clock.getUptime().millis();
    boolean isCurrent =
        stored.getIncarnation() == incarnation
            && Math.abs(originMillis - stored.getClockOriginMillis()) <= MAX_ORIGIN_DRIFT_MILLIS;
    return isCurrent
        ? stored.toBuilder()
        : GuardState.newBuilder().setIncarnation(incarnation).setClockOriginMillis(originMillis);
  }

  private boolean hasEvidence(GuardState.Builder state, FleetView view) {
    List<Integer> confirmingIds =
        state.getAnswersMap().keySet().stream()
            .filter(id -> hasConfirmed(state, view, id))
            .toList();
    List<Integer> depotIds = listEarlierDepotIds(state, view);
    boolean hasDepotEvidence =
        view.getVoterIds().isEmpty()
            ? !depotIds.isEmpty() && confirmingIds.containsAll(depotIds)
            : listMajorities(view).stream()
                .allMatch(majority -> majority.isReachedBy(confirmingIds));
    return view.getChainLength() > 0 && (hasDepotEvidence || haveAllAnswered(state, view));
  }

  /**
   * Former voters can lack every later entry. One in each majority of them has then accepted the
   * entry that names their successors, and has passed that vote on.
   */
  private List<Quorum> listMajorities(FleetView view) {
    Signed accepted =
        Ballot.fromSigned(new Voter(store).readVote(view).getAccepted()).body().getEntry();
    return Stream.of(view.getChainHead(), ControlRecord.fromSigned(accepted).body().getChainEntry())
        .map(entry -> Quorum.fromEntry(entry, view, false))
        .toList();
  }

  /** A copy that knows no other site needs the operator: it may have lost their enrollments. */
  private boolean haveAllAnswered(GuardState.Builder state, FleetView view) {
    List<Integer> siteIds = listEarlierSiteIds(state, view);
    return siteIds.isEmpty()
        ? view.getChainHead().getIncarnation() == state.getIncarnation()
        : siteIds.stream().allMatch(state::containsAnswers);
  }

  /** Returns the unrevoked other sites that were enrolled before the state was reset. */
  private List<Integer> listEarlierSiteIds(GuardState.Builder state, FleetView view) {
    BitSet siteIds = store.callWithTable(RecordTable::readEnrolledSiteIds);
    siteIds.clear(SiteIdentity.HEADQUARTERS_SITE_ID);
    state.getNewSiteIdsList().forEach(siteIds::clear);
    return siteIds.stream().filter(siteId -> !view.isRevoked(siteId)).boxed().toList();
  }

  private static List<Integer> listEarlierDepotIds(GuardState.Builder state, FleetView view) {
    return view.getDepots().stream()
        .map(DepotInfo::identity)
        .filter(depot -> depot.role() == Role.DEPOT)
        .map(SiteIdentity::siteId)
        .filter(siteId -> !state.getNewSiteIdsList().contains(siteId))
        .toList();
  }

  /** Before there are voters, a depot that has only joined counts: that is how a fleet starts. */
  private static boolean hasConfirmed(GuardState.Builder state, FleetView view, int siteId) {
    RecordState answer = state.getAnswersOrDefault(siteId, RecordState.RESTORED);
    return answer == RecordState.CURRENT
        || (answer == RecordState.CREATED && view.getVoterIds().isEmpty());
  }

  private RuntimeException describeRefusal(
      GuardState.Builder state, FleetView view, Map<Address, String> depotFailures) {
    Set<Integer> answeringIds = state.getAnswersMap().keySet();
    for (Quorum majority : listMajorities(view)) {
      if (!majority.isReachedBy(answeringIds)) {
        return new NoQuorumException(majority, answeringIds, view, depotFailures);
      }
    }
    List<Integer> missingIds =
        listEarlierSiteIds(state, view).stream().filter(id -> !answeringIds.contains(id)).toList();
    return new SynclineException(
        Text.format(
            "cannot publish: this headquarters was restored or copied, or its machine has restarted, and"
                + " its depots cannot confirm that it has every publication. %s. If no site has a newer"
                + " publication, run 'syncline migrate' with --assume-current",
            describeMissingSites(missingIds)));
  }

  private String describeMissingSites(List<Integer> siteIds) {
    if (siteIds.isEmpty()) {
      return "It knows no site from before; run 'syncline serve' and sync one with it";
    }
    return Text.format(
        "Run 'syncline serve' and sync these sites with it, or revoke those that are lost: %s (%d in all)",
        siteIds.stream()
            .limit(MAX_LISTED_NAME_COUNT)
            .flatMap(siteId -> store.callWithTable(table -> table.findCertificate(siteId)).stream())
            .map(certificate -> certificate.identity().name())
            .collect(Collectors.joining(", ")),
        siteIds.size());
  }

  private static ByteString encodeHeadHash(FleetView view) {
    return ByteString.copyFrom(view.getChainHash().toBytes());
  }
}
