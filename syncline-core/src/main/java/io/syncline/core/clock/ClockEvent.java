package io.syncline.core.clock;

/**
 * One observation of a site's wall clock, positioned among its unsealed edits.
 *
 * @param sequence edits up to this outbox sequence precede the event
 * @param wallMillis the site's wall time; for a step, a time after it
 * @param amountMillis the size of a step, positive if forward; for a check, the site's clock minus
 *     the depot's; for a reading, 0, or the size of a preceding forward step that was no sleep and
 *     may have been undone while no process sampled the clock
 */
public record ClockEvent(long sequence, Kind kind, long wallMillis, long amountMillis) {
  /** The sources of evidence. The names are stored. */
  public enum Kind {
    /** The wall time alone. */
    READING,
    /** A change of the wall clock against the monotonic clock. A forward step can be a sleep. */
    STEP,
    /** A failed clock check against a depot whose own clock is trusted. */
    REFUSAL,
    /** A passed clock check. */
    ACCEPTANCE
  }
}
