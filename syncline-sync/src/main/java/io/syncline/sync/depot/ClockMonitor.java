package io.syncline.sync.depot;

import io.syncline.core.Clock;
import io.syncline.sync.protocol.ClockStepDetector;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges this depot's clock by the clocks of the depots that it reaches.
 *
 * <p>The clock is <em>verified</em> from when a majority, this depot included, agrees with it until
 * it steps or is outvoted. It is <em>outvoted</em> while more peers agree with each other on
 * another time. Only a verified clock is evidence for restamping, and an outvoted depot does not
 * serve.
 */
final class ClockMonitor {
  /** Longer than the longest delay between two attempts to reach a neighbour. */
  private static final int DISAGREEMENT_LIFETIME_TICKS = 30;

  private static final long MAX_UNVERIFIED_MILLIS = Duration.ofDays(35).toMillis();

  private final Clock clock;
  private final Map<Integer, Disagreement> disagreements = new TreeMap<>();
  private ClockStepDetector stepsSinceReset;
  private ClockStepDetector stepsSinceAgreement;
  private long agreementMillis;
  private long tickCount;
  private boolean isVerified;
  private boolean hasWitness;
  private boolean hasDepotWitness;
  private @Nullable Disagreement majority;

  /** A peer's refusal. The offset is this depot's time minus the peer's. */
  record Disagreement(long offsetMillis, boolean isPeerVerified, long tickCount) {}

  /** Takes when the clock last agreed with the peers in an earlier process, or 0. */
  ClockMonitor(Clock clock, long agreementMillis) {
    this.clock = clock;
    this.agreementMillis = agreementMillis;
    stepsSinceReset = new ClockStepDetector(clock);
    stepsSinceAgreement = stepsSinceReset;
  }

  void recordDisagreement(int depotId, long offsetMillis, boolean isPeerVerified) {
    disagreements.put(depotId, new Disagreement(offsetMillis, isPeerVerified, tickCount));
  }

  void recordAgreement(int depotId) {
    disagreements.remove(depotId);
  }

  /** Notes a site, other than a neighbour, whose clock agrees. It may be the only outside check. */
  void recordWitness(Role role) {
    hasWitness = true;
    hasDepotWitness |= role.isDepot();
  }

  void runHeartbeat() {
    tickCount++;
    disagreements
        .values()
        .removeIf(item -> tickCount - item.tickCount() > DISAGREEMENT_LIFETIME_TICKS);
  }

  /** Forgets every comparison if the clock has stepped, and returns whether it has. */
  boolean resetIfStepped() {
    if (!stepsSinceReset.hasStepped()) {
      return false;
    }
    stepsSinceReset = new ClockStepDetector(clock);
    disagreements.clear();
    isVerified = false;
    hasWitness = false;
    hasDepotWitness = false;
    majority = null;
    return true;
  }

  /**
   * Updates the verdict.
   *
   * @param agreeingCount the connected depots, whose clocks agree
   * @param isComplete whether the attempts to reach the neighbours have ended
   */
  void updateVerdict(boolean isOnlyDepot, int agreeingCount, boolean isComplete) {
    List<Disagreement> group = findLargestGroup();
    Optional<Disagreement> verifiedPeer =
        group.stream().filter(Disagreement::isPeerVerified).findFirst();
    int ownVoteCount = agreeingCount + 1;
    boolean losesTie = group.size() == ownVoteCount && !isVerified && verifiedPeer.isPresent();
    majority = group.size() > ownVoteCount || losesTie ? verifiedPeer.orElse(group.get(0)) : null;
    boolean isConfirmed =
        isOnlyDepot
            ? hasWitness || !hasJumpedSinceAgreement()
            : agreeingCount > 0 && ownVoteCount > group.size() && isComplete;
    isVerified = majority == null && (isVerified || isConfirmed);
    if (isVerified && isConfirmed && !stepsSinceReset.hasStepped()) {
      agreementMillis = clock.getEpochMillis();
      stepsSinceAgreement = new ClockStepDetector(clock);
    }
  }

  boolean isVerified() {
    return isVerified && !stepsSinceReset.hasStepped();
  }

  /** Returns a member of the majority that outvotes this depot, or null if there is none. */
  @Nullable Disagreement getMajority() {
    return majority;
  }

  long getAgreementMillis() {
    return agreementMillis;
  }

  ClockStepDetector getStepDetector() {
    return stepsSinceReset;
  }

  /**
   * Returns whether the clock is verified, or near enough to the last agreed time for new batches.
   */
  boolean isPlausible() {
    long elapsedMillis = clock.getEpochMillis() - agreementMillis;
    boolean isNear =
        elapsedMillis >= -Clock.MAX_SKEW_MILLIS && elapsedMillis <= MAX_UNVERIFIED_MILLIS;
    return isVerified()
        || (majority == null && (agreementMillis == 0 || isNear) && !hasJumpedSinceAgreement());
  }

  /** Returns whether another site has checked the clock, so the depot may seal its own edits. */
  boolean isChecked() {
    return isVerified()
        || ((hasDepotWitness || (hasWitness && isPlausible())) && disagreements.isEmpty());
  }

  private boolean hasJumpedSinceAgreement() {
    return Math.abs(stepsSinceAgreement.getStepMillis()) > Clock.MAX_SKEW_MILLIS;
  }

  private List<Disagreement> findLargestGroup() {
    List<Disagreement> largest = List.of();
    for (Disagreement center : disagreements.values()) {
      List<Disagreement> group =
          disagreements.values().stream()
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
