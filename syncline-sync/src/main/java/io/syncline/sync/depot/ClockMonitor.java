package io.syncline.sync.depot;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.depot.PeerClocks.Agreement;
import io.syncline.sync.depot.PeerClocks.Disagreement;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether this depot has <em>trusted time</em>, without which it accepts no edit.
 *
 * <p>Trusted time begins at a {@link TimeAuthority}, or with an operator's confirmation. It passes
 * to each depot whose clock agrees with a site that has it, and lasts while the uptime shows no
 * step. Such a clock is {@code STEADY}. A depot is <em>contradicted</em>, and does not serve, while
 * more depots with trusted time disagree with it than agree.
 */
final class ClockMonitor {
  private static final long MAX_PLAUSIBLE_OUTAGE_MILLIS = Duration.ofDays(35).toMillis();

  private final Clock clock;
  private final Role role;
  private final AgreedClock agreedClock;

  /** The last reading with trusted time, or else the start of this process. */
  private ClockEvent reference;

  private long agreementMillis;
  private Period period;

  /**
   * What earlier processes have stored.
   *
   * @param agreementMillis when the clock last agreed with the peers, or 0
   * @param trustedCheck the last check against trusted time
   */
  record StoredState(long agreementMillis, @Nullable ClockEvent trustedCheck) {
    /** As the only depot, headquarters can have passed {@code lastCheck} against its own clock. */
    static StoredState readState(StreamLog log, Site site, @Nullable ClockEvent lastCheck) {
      ClockEvent check = lastCheck;
      if (check != null
          && site.getIdentity().role() == Role.HEADQUARTERS
          && !ConfirmedClockRecords.isConfirmed(
              log, site.getIdentity().siteId(), ClockSample.read(site.getClock()))) {
        check = new ClockEvent(0, ClockEvent.Kind.READING, check.sample(), check.offsetMillis());
      }
      return new StoredState(log.getClockAgreementMillis(), check);
    }
  }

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

  /** What is known about the clock since its last step. */
  private static final class Period {
    final ClockStepDetector steps;
    final PeerClocks peers = new PeerClocks();
    final TimeAuthority authority;
    boolean hasAgreeingClient;
    boolean hasAgreeingNeighbor;

    /** Whether a device had the new time as trusted time before this depot. */
    boolean isCorrectedByDevice;

    /** Whether only rebooted devices have witnessed the time of this isolated depot. */
    boolean hasOnlyDeviceWitnesses;

    /** The uptime since which devices with trusted time outweigh those witnesses. */
    long outweighedUptimeMillis = Long.MAX_VALUE;

    boolean isTrusted;
    boolean isVerified;
    @Nullable ClockSkewException contradiction;

    Period(Clock clock, Role role) {
      steps = new ClockStepDetector(clock);
      authority = new TimeAuthority(clock, role, peers);
    }
  }

  ClockMonitor(Clock clock, Role role, StoredState stored) {
    this.clock = clock;
    this.role = role;
    agreedClock = new AgreedClock(clock);
    agreementMillis = stored.agreementMillis();
    period = new Period(clock, role);
    ClockSample start = ClockSample.read(clock);
    ClockEvent check = stored.trustedCheck();
    reference =
        check != null && check.predictOffset(start).isPresent()
            ? check
            : new ClockEvent(0, ClockEvent.Kind.READING, start, 0);
    followUptime();
  }

  void recordRefusingDepot(int depotId, Role peerRole, ClockSkewException refusal) {
    period.peers.recordRefusingDepot(depotId, peerRole, refusal);
  }

  /** Takes this depot's time minus the device's, and the device's sleep since its last check. */
  void recordRefusedDevice(
      int siteId, long offsetMillis, ClockContinuity continuity, long sleepMillis) {
    period.peers.recordRefusedDevice(siteId, offsetMillis, continuity, sleepMillis);
  }

  /** Notes another site whose clock agrees. */
  void recordAgreeingSite(int siteId, Role peerRole, ClockContinuity continuity) {
    period.isCorrectedByDevice |=
        !peerRole.isDepot() && continuity == ClockContinuity.STEADY && hasLeftReference();
    period.peers.recordAgreement(new Agreement(siteId, peerRole, continuity));
  }

  /** Notes a device or a command whose clock agrees. It can run on this depot's own directory. */
  void recordAgreeingClient() {
    period.hasAgreeingClient = true;
  }

  /** Takes trusted time from an operator's confirmation, if the clock still agrees with it. */
  void recordTrustedCheck(ClockEvent check) {
    if (ClockComparison.classifyContinuity(check, clock) == ClockContinuity.STEADY) {
      period.hasOnlyDeviceWitnesses &=
          classifyContinuity() == ClockContinuity.STEADY
              && check.sample().uptime().millis() <= period.outweighedUptimeMillis;
      reference = check;
    }
  }

  void runHeartbeat() {
    period.peers.runHeartbeat();
  }

  /** Forgets every comparison if the clock has stepped, and returns whether it has. */
  boolean resetIfStepped() {
    if (!period.steps.hasStepped()) {
      return false;
    }
    period = new Period(clock, role);
    followUptime();
    return true;
  }

  void updateClockState(Neighbors neighbors) {
    PeerClocks peers = period.peers;
    Predicate<Agreement> isConnected = peer -> neighbors.leadsByDepot().containsKey(peer.siteId());
    boolean isSteady =
        classifyContinuity() == ClockContinuity.STEADY
            || peers.countAgreements(Agreement::isSteady) > 0;
    List<Disagreement> opponents = peers.findOpposingDepots(Disagreement::isSteady);
    boolean isContradicted =
        opponents.size()
            > (isSteady ? 1 : 0) + peers.countAgreements(isConnected.and(Agreement::isSteady));
    period.contradiction = isContradicted ? opponents.get(0).refusal() : null;
    period.hasAgreeingNeighbor = peers.countAgreements(isConnected.and(Agreement::isWitness)) > 0;
    period.isTrusted =
        !updateDeviceWitnesses(neighbors, isSteady)
            && !isContradicted
            && (isSteady
                || period.authority.establishesTime(
                    neighbors,
                    neighbors.isOnlyDepot() ? !hasLeftReference() : isPlausible(),
                    period.hasAgreeingClient));
    boolean isCompared =
        neighbors.isOnlyDepot() || (!neighbors.leadsByDepot().isEmpty() && neighbors.isComplete());
    period.isVerified = period.isTrusted && (period.isVerified || isCompared);
    if (isTrusted() && (isCompared || classifyContinuity() != ClockContinuity.STEADY)) {
      recordAgreement(neighbors);
    }
  }

  /** Returns whether only rebooted devices witness the time, and steady devices outweigh them. */
  private boolean updateDeviceWitnesses(Neighbors neighbors, boolean isSteady) {
    period.hasOnlyDeviceWitnesses =
        (period.hasOnlyDeviceWitnesses || !isSteady)
            && !neighbors.isOnlyDepot()
            && period.peers.hasAgreement()
            && period.peers.countAgreements(peer -> peer.role().isDepot()) == 0;
    boolean isOutweighed = period.hasOnlyDeviceWitnesses && period.peers.isOutweighedByDevices();
    period.outweighedUptimeMillis =
        isOutweighed
            ? Math.min(period.outweighedUptimeMillis, clock.getUptime().millis())
            : Long.MAX_VALUE;
    return isOutweighed;
  }

  /** Returns whether the depot may accept edits. */
  boolean isTrusted() {
    return period.isTrusted && !period.steps.hasStepped();
  }

  /**
   * Returns whether the clock is trusted, and was compared with the neighbors, if there are any.
   */
  boolean isVerified() {
    return period.isVerified && isTrusted();
  }

  boolean isVerifiedByNeighbor() {
    return period.hasAgreeingNeighbor && isVerified();
  }

  /**
   * Returns whether the depot may seal its own edits. A paused machine keeps its trusted time and
   * is slow, so another site must have checked the clock too.
   */
  boolean isChecked() {
    return isVerified()
        || (isTrusted()
            && (period.hasAgreeingClient || period.peers.hasAgreement())
            && period.peers.findOpposingDepots(Disagreement::isWitness).isEmpty());
  }

  /** Returns whether the clock is checked, and another site agrees with it. */
  boolean isConfirmed() {
    return period.peers.hasAgreement() && isChecked();
  }

  /** Returns whether the clock is trusted and steady, and more sites agree than oppose. */
  boolean allowsRetention() {
    int opposingCount = period.peers.countOpposingDevices();
    return isTrusted()
        && getContinuity() == ClockContinuity.STEADY
        && (opposingCount == 0 || period.peers.countAgreements(peer -> true) > opposingCount);
  }

  /** Returns whether there is evidence against the clock, and no connected depot agrees with it. */
  boolean isDisputed() {
    return !isVerifiedByNeighbor()
        && (!isPlausible()
            || !period.peers.findOpposingDepots(Disagreement::isWitness).isEmpty()
            || period.peers.hasDisputingDevice());
  }

  /** Returns whether the depot still lacks trusted time after it has tried every neighbor. */
  boolean needsOperator() {
    return !period.isTrusted && period.contradiction == null && period.peers.hasRetriedNeighbors();
  }

  /** Returns the refusal by one of the depots that contradict this one, or null if none do. */
  @Nullable ClockSkewException getContradiction() {
    return period.contradiction;
  }

  /** Returns a query, for any thread, of the last step that all depots have made. */
  Function<StreamLog, FleetStep> createFleetStepQuery(int depotId) {
    Set<Integer> steadyDepotIds = Set.copyOf(period.peers.getSteadyDepotIds());
    return period.isCorrectedByDevice
        ? log -> FleetStep.NONE
        : log -> FleetStepDetector.findStep(log, depotId, clock, steadyDepotIds);
  }

  long getAgreementMillis() {
    return agreementMillis;
  }

  AgreedClock getAgreedClock() {
    return agreedClock;
  }

  ClockStepDetector getStepDetector() {
    return period.steps;
  }

  /** Returns what this depot tells its peers. While contradicted, it passes no trusted time on. */
  ClockContinuity getContinuity() {
    return period.contradiction != null ? ClockContinuity.STEPPED : classifyContinuity();
  }

  private ClockContinuity classifyContinuity() {
    return ClockComparison.classifyContinuity(reference, clock);
  }

  private boolean hasLeftReference() {
    return classifyContinuity() == ClockContinuity.STEPPED;
  }

  /** After a reboot, only a time near the last agreed one is plausible. */
  private boolean isPlausible() {
    long outageMillis = clock.getEpochMillis() - agreementMillis;
    return switch (classifyContinuity()) {
      case STEADY -> true;
      case STEPPED -> false;
      case UNMEASURED, UNRECOGNIZED ->
          agreementMillis == 0
              || (outageMillis >= -Clock.MAX_SKEW_MILLIS
                  && outageMillis <= MAX_PLAUSIBLE_OUTAGE_MILLIS);
    };
  }

  /** An only depot's trust in itself lasts only once another site agrees. */
  private void recordAgreement(Neighbors neighbors) {
    agreedClock.adoptMedian(neighbors.leadsByDepot().values());
    agreementMillis = clock.getEpochMillis();
    if (period.peers.hasAgreement()) {
      reference =
          new ClockEvent(
              0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), agreedClock.getLeadMillis());
    }
  }

  /** Until the peers answer, the agreed time continues by the uptime. */
  private void followUptime() {
    agreedClock.setLeadMillis(reference.predictOffset(ClockSample.read(clock)).orElse(0));
  }
}
