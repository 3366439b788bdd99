package io.syncline.core.clock;

import java.util.OptionalLong;

/**
 * One observation of a site's wall clock, positioned among its unsealed edits.
 *
 * @param sequence edits up to this outbox sequence precede the event
 * @param offsetMillis for a check, the site's clock minus the depot's; otherwise 0
 */
public record ClockEvent(long sequence, Kind kind, ClockSample sample, long offsetMillis) {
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

  /** Returns the offset that this check implies at {@code later}, if the uptime connects them. */
  public OptionalLong predictOffset(ClockSample later) {
    return sample.measureStep(later).stream().map(step -> offsetMillis + step).findFirst();
  }

  /** Returns the depot's time at a check. */
  long getDepotMillis() {
    return sample.wallMillis() - offsetMillis;
  }

  /** Returns the error that a check attributes to the clock. An accepted clock counts as right. */
  long getErrorMillis() {
    return isRefusal() ? offsetMillis : 0;
  }

  /** Returns whether this is a refusal that counts as a measurement of the clock's error. */
  boolean isRefusal() {
    return kind == Kind.REFUSAL || kind.isUndisputed();
  }
}
