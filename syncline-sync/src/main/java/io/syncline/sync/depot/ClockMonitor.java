package io.syncline.sync.depot;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockStepDetector;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges this depot's clock by its uptime and by the clocks of the sites that it reaches.
 *
 * <p>The clock is <em>verified</em> from when a majority of depots, this one included, agrees with
 * it until it steps or is outvoted. It is <em>outvoted</em> while more peers agree with each other
 * on another time. Only a verified clock is evidence for restamping, and an outvoted depot does not
 * serve. A depot that is neither accepts pushes while its clock is <em>plausible</em>.
 *
 * <p>A clock that has stepped since its own last check has no vote, so that sites which take one
 * wrong time from a common source do not confirm each other. Machines can also boot with one wrong
 * time, so clocks that no uptime connects to a confirmed time need a quorum.
 */
final class ClockMonitor {
  /** Longer than the longest delay between two attempts to reach a neighbor. */
  private static final int DISAGREEMENT_LIFETIME_HEARTBEAT_COUNT = 30;

  private static final long MAX_UNVERIFIED_MILLIS = Duration.ofDays(35).toMillis();

  /** The weight of one steady clock, or of two whose machines have restarted. */
  private static final int SUFFICIENT_WEIGHT = 2;

  /** This many other sites that have rebooted form a quorum with a rebooted depot. */
  private static final int REBOOTED_QUORUM_COUNT = 3;

  private static final int MAX_CONFIRMING_PEER_COUNT = 32;

  private final Clock clock;
  private final AgreedClock agreedClock;
  private final Map<Integer, Disagreement> disagreements = new TreeMap<>();
  private final Map<Integer, Disagreement> deviceDisagreements = new TreeMap<>();
  private final Map<Integer, Integer> weightsByConfirmingPeer = new TreeMap<>();

  /** The other sites whose clocks agree. */
  private final Map<Integer, ClockContinuity> continuitiesBySite = new TreeMap<>();

  private Set<Integer> otherDepotIds = Set.of();
  private ClockStepDetector stepsSinceReset;

  /** The last check that another site took part in, or else the start of this process. */
  private ClockEvent reference;

  private long agreementMillis;
  private long heartbeatCount;
  private boolean isVerified;
  private boolean isOnlyDepot;
  private boolean hasConfirmingDevice;
  private boolean hasAgreeingNeighbor;
  private boolean hasEveryDepotConfirmed;

  /** False if {@link #reference} can be a check that an only depot made of itself. */
  private boolean isReferenceConfirmed;

  private @Nullable Disagreement majority;

  /** A site with another time. The offset is this depot's time minus that site's. */
  record Disagreement(long offsetMillis, boolean isPeerVerified, int weight, long heartbeatCount) {}

  /**
   * What earlier processes have stored.
   *
   * @param agreementMillis when the clock last agreed with the peers, or 0
   * @param isConfirmed whether the uptime connects the clock to a time that another site confirmed
   */
  record StoredState(long agreementMillis, @Nullable ClockEvent lastCheck, boolean isConfirmed) {}

  /**
   * The state of the links to other depots.
   *
   * @param leadsByDepot for each connected depot, its time minus this depot's
   * @param isComplete whether the first attempts to reach the neighbors have ended
   * @param hasFailure whether a neighbor cannot be reached
   * @param otherDepotIds all other depots, connected or not
   */
  record Neighbors(
      boolean isOnlyDepot,
      Map<Integer, Long> leadsByDepot,
      boolean isComplete,
      boolean hasFailure,
      Set<Integer> otherDepotIds) {}

  ClockMonitor(Clock clock, StoredState stored) {
    this.clock = clock;
    agreedClock = new AgreedClock(clock);
    agreementMillis = stored.agreementMillis();
    isReferenceConfirmed = stored.isConfirmed();
    stepsSinceReset = new ClockStepDetector(clock);
    ClockSample start = ClockSample.read(clock);
    ClockEvent check = stored.lastCheck();
    reference =
        check != null && check.predictOffset(start).isPresent()
            ? check
            : new ClockEvent(0, ClockEvent.Kind.READING, start, 0);
    followUptime();
  }

  void recordDisagreement(
      int depotId, long offsetMillis, boolean isPeerVerified, ClockContinuity continuity) {
    weightsByConfirmingPeer.remove(depotId);
    continuitiesBySite.remove(depotId);
    disagreements.put(
        depotId,
        new Disagreement(offsetMillis, isPeerVerified, getWeight(continuity), heartbeatCount));
  }

  void recordDeviceDisagreement(int siteId, long offsetMillis, ClockContinuity continuity) {
    if (deviceDisagreements.size() < MAX_CONFIRMING_PEER_COUNT) {
      deviceDisagreements.put(
          siteId, new Disagreement(offsetMillis, false, getWeight(continuity), heartbeatCount));
    }
  }

  /** Notes another site whose clock agrees. */
  void recordConfirmingPeer(int siteId, Role role, ClockContinuity continuity) {
    continuitiesBySite.put(siteId, continuity);
    recordAgreeingProcess(siteId, role, continuity);
  }

  /** Notes a process whose clock agrees. One of this site counts toward no quorum. */
  void recordAgreeingProcess(int siteId, Role role, ClockContinuity continuity) {
    disagreements.remove(siteId);
    deviceDisagreements.remove(siteId);
    hasConfirmingDevice |= !role.isDepot();
    boolean isSufficient = role.isDepot() && getContinuity() != ClockContinuity.STEPPED;
    if (role.isDepot()
        || sumConfirmingPeerWeights() < MAX_CONFIRMING_PEER_COUNT * SUFFICIENT_WEIGHT) {
      weightsByConfirmingPeer.put(
          siteId, getWeight(continuity) * (isSufficient ? SUFFICIENT_WEIGHT : 1));
    }
  }

  void runHeartbeat() {
    heartbeatCount++;
    disagreements
        .values()
        .removeIf(
            item -> heartbeatCount - item.heartbeatCount() > DISAGREEMENT_LIFETIME_HEARTBEAT_COUNT);
  }

  /** Forgets every comparison if the clock has stepped, and returns whether it has. */
  boolean resetIfStepped() {
    if (!stepsSinceReset.hasStepped()) {
      return false;
    }
    stepsSinceReset = new ClockStepDetector(clock);
    disagreements.clear();
    deviceDisagreements.clear();
    weightsByConfirmingPeer.clear();
    continuitiesBySite.clear();
    hasConfirmingDevice = false;
    hasEveryDepotConfirmed = false;
    heartbeatCount = 0;
    isVerified = false;
    majority = null;
    followUptime();
    return true;
  }

  void updateClockState(Neighbors neighbors) {
    isOnlyDepot = neighbors.isOnlyDepot();
    otherDepotIds = neighbors.otherDepotIds();
    if (isOnlyDepot && !isReferenceConfirmed) {
      reference =
          new ClockEvent(0, ClockEvent.Kind.READING, reference.sample(), reference.offsetMillis());
    }
    hasEveryDepotConfirmed =
        !neighbors.otherDepotIds().isEmpty()
            && weightsByConfirmingPeer.keySet().containsAll(neighbors.otherDepotIds());
    List<Disagreement> group = findLargestGroup(disagreements.values());
    Optional<Disagreement> verifiedPeer =
        group.stream().filter(Disagreement::isPeerVerified).findFirst();
    long ownVoteCount =
        1
            + neighbors.leadsByDepot().keySet().stream()
                .filter(depotId -> weightsByConfirmingPeer.getOrDefault(depotId, 0) > 0)
                .count();
    hasAgreeingNeighbor = ownVoteCount > 1;
    boolean losesTie = group.size() == ownVoteCount && !isVerified && verifiedPeer.isPresent();
    majority = group.size() > ownVoteCount || losesTie ? verifiedPeer.orElse(group.get(0)) : null;
    boolean isCompared = !neighbors.leadsByDepot().isEmpty() && neighbors.isComplete();

    boolean isConfirmed =
        isOnlyDepot
            ? isSupportedAsOnlyDepot()
            : isCompared
                && ownVoteCount > group.size()
                && (isVerified || isSupported() || (!neighbors.hasFailure() && isStepUnopposed()));
    isVerified = majority == null && (isConfirmed || (isVerified && !isOnlyDepot));
    if (isVerified && isConfirmed && !stepsSinceReset.hasStepped()) {
      agreedClock.adoptMedian(neighbors.leadsByDepot().values());
      recordAgreement();
    }
  }

  boolean isVerified() {
    return isVerified && !stepsSinceReset.hasStepped();
  }

  boolean isVerifiedByNeighbor() {
    return hasAgreeingNeighbor && isVerified();
  }

  /** Returns whether the clock is checked, and another site agrees with it. */
  boolean isConfirmed() {
    return !continuitiesBySite.isEmpty() && isChecked();
  }

  /**
   * Returns whether the clock is verified, continues a time that another site confirmed, and has
   * more agreeing sites than any group of disagreeing devices with {@link #SUFFICIENT_WEIGHT}.
   */
  boolean allowsRetention() {
    return isVerified()
        && getContinuity() == ClockContinuity.STEADY
        && (sumOpposingWeights() < SUFFICIENT_WEIGHT
            || continuitiesBySite.size() > findLargestGroup(deviceDisagreements.values()).size());
  }

  /**
   * Returns whether more than one rebooted device contradicts the clock, while no connected depot
   * verifies it. Its own uptime and {@link #agreementMillis} can contradict it too.
   */
  boolean isDisputed() {
    return !isVerifiedByNeighbor()
        && (getOwnWeight() == 0
            || !findLargestGroup(disagreements.values()).isEmpty()
            || sumOpposingWeights() >= SUFFICIENT_WEIGHT);
  }

  /** Returns a member of the majority that outvotes this depot, or null if there is none. */
  @Nullable Disagreement getMajority() {
    return majority;
  }

  long getAgreementMillis() {
    return agreementMillis;
  }

  AgreedClock getAgreedClock() {
    return agreedClock;
  }

  ClockStepDetector getStepDetector() {
    return stepsSinceReset;
  }

  ClockContinuity getContinuity() {
    return ClockComparison.classifyContinuity(reference, clock);
  }

  /**
   * Returns whether the clock is verified, or has enough witnesses for new batches. A depot that
   * waits for a snapshot is a witness, but cannot connect to verify the clock.
   */
  boolean isWithinBounds() {
    return isVerified()
        || (majority == null && (isSupported() || (hasEveryDepotConfirmed && isStepUnopposed())));
  }

  /** Returns whether another site has checked the clock, so the depot may seal its own edits. */
  boolean isChecked() {
    return isVerified()
        || (!weightsByConfirmingPeer.isEmpty() && disagreements.isEmpty() && isWithinBounds());
  }

  private boolean isSupported() {
    int ownWeight = getOwnWeight();
    int weight = ownWeight + sumConfirmingPeerWeights();
    return ownWeight >= SUFFICIENT_WEIGHT
        || (weight >= SUFFICIENT_WEIGHT && weight > sumOpposingWeights() && hasQuorum());
  }

  /** A quorum is one steady clock, several rebooted ones, or a majority of the depots. */
  private boolean hasQuorum() {
    return continuitiesBySite.containsValue(ClockContinuity.STEADY)
        || Collections.frequency(continuitiesBySite.values(), ClockContinuity.UNMEASURED)
            >= REBOOTED_QUORUM_COUNT
        || hasDepotQuorum();
  }

  private boolean hasDepotQuorum() {
    List<Integer> absentIds =
        otherDepotIds.stream().filter(depotId -> !continuitiesBySite.containsKey(depotId)).toList();
    return 2 * absentIds.size() <= otherDepotIds.size()
        && absentIds.stream().allMatch(this::canOverruleDepot);
  }

  /**
   * A majority never overrules a steady clock. If its own time is far from {@link
   * #agreementMillis}, it also overrules neither an unreachable depot nor a plausible earlier time.
   */
  private boolean canOverruleDepot(int depotId) {
    Disagreement other = disagreements.get(depotId);
    boolean isOwnTimePlausible = getOwnWeight() > 0;
    if (other == null) {
      return isOwnTimePlausible;
    }
    return other.weight() < SUFFICIENT_WEIGHT
        && (isOwnTimePlausible
            || other.weight() == 0
            || other.offsetMillis() < 0
            || clock.getEpochMillis() - other.offsetMillis()
                < agreementMillis - Clock.MAX_SKEW_MILLIS);
  }

  /** If every depot has stepped alike, the new time holds once a device shares it or it lasts. */
  private boolean isStepUnopposed() {
    return sumOpposingWeights() == 0
        && (hasConfirmingDevice || heartbeatCount > DISAGREEMENT_LIFETIME_HEARTBEAT_COUNT);
  }

  /** No other depot can ever confirm the clock, so any agreeing site does unless others oppose. */
  private boolean isSupportedAsOnlyDepot() {
    if (isVerified && deviceDisagreements.isEmpty()) {
      return true;
    }
    int ownWeight = getWeight(getContinuity());
    return isSupported()
        || ((ownWeight > 0 || !weightsByConfirmingPeer.isEmpty())
            && ownWeight + sumConfirmingPeerWeights() >= sumOpposingWeights());
  }

  /** After a restart of the machine, only a time near the last agreed one counts. */
  private int getOwnWeight() {
    ClockContinuity continuity = getContinuity();
    long elapsedMillis = clock.getEpochMillis() - agreementMillis;
    boolean isNear =
        agreementMillis == 0
            || (elapsedMillis >= -Clock.MAX_SKEW_MILLIS && elapsedMillis <= MAX_UNVERIFIED_MILLIS);
    return continuity == ClockContinuity.STEADY || isNear ? getWeight(continuity) : 0;
  }

  private int sumConfirmingPeerWeights() {
    return weightsByConfirmingPeer.values().stream().mapToInt(Integer::intValue).sum();
  }

  private int sumOpposingWeights() {
    return findLargestGroup(deviceDisagreements.values()).stream()
        .mapToInt(Disagreement::weight)
        .sum();
  }

  private void recordAgreement() {
    agreementMillis = clock.getEpochMillis();
    if (!continuitiesBySite.isEmpty()) {
      isReferenceConfirmed = true;
      reference =
          new ClockEvent(
              0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), agreedClock.getLeadMillis());
    }
  }

  /** Until the peers answer, the agreed time continues by the uptime. */
  private void followUptime() {
    agreedClock.setLeadMillis(reference.predictOffset(ClockSample.read(clock)).orElse(0));
  }

  private static int getWeight(ClockContinuity continuity) {
    return switch (continuity) {
      case STEADY -> SUFFICIENT_WEIGHT;
      case STEPPED -> 0;
      case UNMEASURED, UNRECOGNIZED -> 1;
    };
  }

  /** Returns the most sites with a vote that agree with each other. */
  private static List<Disagreement> findLargestGroup(Collection<Disagreement> candidates) {
    List<Disagreement> largest = List.of();
    for (Disagreement center : candidates) {
      List<Disagreement> group =
          candidates.stream()
              .filter(item -> item.weight() > 0)
              .filter(
                  item ->
                      Math.abs(item.offsetMillis() - center.offsetMillis())
                          <= Clock.MAX_SKEW_MILLIS)
              .toList();
      largest = group.size() > largest.size() ? group : largest;
    }
    return largest;
  }
}
