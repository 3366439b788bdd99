package io.syncline.core.clock;

import io.syncline.core.time.Clock;
import java.util.OptionalLong;

/**
 * One observation of a site's wall clock, positioned among its unsealed edits.
 *
 * @param sequence edits up to this outbox sequence precede the event
 * @param offsetMillis for a check, the site's clock minus the depot's; otherwise 0
 */
public record ClockEvent(
    long sequence, Kind kind, ClockSample sample, long offsetMillis, MachineState machine) {
  /** The sources of evidence. The names are stored. */
  public enum Kind {
    /** The sample alone. */
    READING,
    /** A failed clock check against a depot whose own clock is verified. */
    REFUSAL,
    /** A refusal by a depot whose clock is confirmed and undisputed. */
    CONFIRMED_REFUSAL,
    /** A fast clock's refusal by a depot whose clock is neither confirmed nor disputed. */
    UNDISPUTED_REFUSAL,
    /** A failed clock check that counts as a reading until the depot's clock is confirmed. */
    UNCONFIRMED_REFUSAL,
    /** A passed clock check. */
    ACCEPTANCE;

    /** Returns whether this is a refusal by a depot with no evidence against its clock. */
    public boolean isUndisputed() {
      return this == CONFIRMED_REFUSAL || this == UNDISPUTED_REFUSAL;
    }

    /** Returns whether this is a refusal by a depot whose clock no other site has confirmed. */
    public boolean isUnconfirmed() {
      return this == UNCONFIRMED_REFUSAL || this == UNDISPUTED_REFUSAL;
    }
  }

  public ClockEvent(long sequence, Kind kind, ClockSample sample, long offsetMillis) {
    this(sequence, kind, sample, offsetMillis, MachineState.UNKNOWN);
  }

  public ClockEvent withSequence(long newSequence) {
    return new ClockEvent(newSequence, kind, sample, offsetMillis, machine);
  }

  ClockEvent withResult(Kind newKind, long newOffsetMillis) {
    return new ClockEvent(sequence, newKind, sample, newOffsetMillis, machine);
  }

  /** Returns the sleep until {@code later}, which is of the same boot. */
  public long measureSleep(ClockEvent later) {
    return later.machine.sleepMillis() - machine.sleepMillis();
  }

  /**
   * Returns whether a sleep until {@code later} was measured. A system that cannot measure one
   * reports its whole uptime.
   */
  public boolean hasSleptUntil(ClockEvent later) {
    return measureSleep(later) >= ClockSample.ANCHOR_INTERVAL_MILLIS
        && later.sample.uptime().millis() - later.machine.sleepMillis()
            >= ClockSample.MIN_STEP_MILLIS;
  }

  /** Returns whether a sleep, and certainly no slewing, can have ended this refusal's error. */
  boolean canSleepEndError(ClockEvent later) {
    return isRefusal()
        && sample.uptime().originId() == later.sample.uptime().originId()
        && hasSleptUntil(later)
        && machine.slewMillis().isPresent()
        && later.machine.slewMillis().isPresent()
        && measureSlew(later) == 0;
  }

  /**
   * Returns how far slewing has moved the clock until {@code later}, or 0 if that is unknown or
   * only compensates drift. A passed check without a measurement counts from the boot.
   */
  public long measureSlew(ClockEvent later) {
    OptionalLong startMillis = machine.slewMillis();
    if (later.machine.slewMillis().isEmpty()
        || (startMillis.isEmpty() && kind != Kind.ACCEPTANCE)
        || sample.uptime().originId() != later.sample.uptime().originId()) {
      return 0;
    }
    long slewMillis = later.machine.slewMillis().getAsLong() - startMillis.orElse(0);
    long elapsedMillis =
        later.sample.uptime().millis() - (startMillis.isPresent() ? sample.uptime().millis() : 0);
    return ClockSample.isDrift(slewMillis, elapsedMillis) ? 0 : slewMillis;
  }

  /** Returns the offset that this check implies at {@code later}, if the uptime connects them. */
  public OptionalLong predictOffset(ClockSample later) {
    return sample.measureStep(later).stream().map(step -> offsetMillis + step).findFirst();
  }

  /** Returns whether the uptime connects this check to {@code later}, and shows a right clock. */
  public boolean predictsNoError(ClockSample later) {
    return predictOffset(later).stream()
        .anyMatch(millis -> Math.abs(millis) <= Clock.MAX_SKEW_MILLIS);
  }

  /** Returns the depot's time at a check. */
  long getDepotMillis() {
    return sample.wallMillis() - offsetMillis;
  }

  /** Returns the error that a check attributes to the clock. An accepted clock counts as right. */
  long getErrorMillis() {
    return isRefusal() ? offsetMillis : 0;
  }

  /** Returns whether this is an acceptance, or a refusal that counts. */
  boolean isCheck() {
    return kind == Kind.ACCEPTANCE || isRefusal();
  }

  /** Returns whether this is a refusal that counts as a measurement of the clock's error. */
  boolean isRefusal() {
    return kind == Kind.REFUSAL || kind.isUndisputed();
  }
}
