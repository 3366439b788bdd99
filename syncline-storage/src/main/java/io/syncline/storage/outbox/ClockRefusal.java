package io.syncline.storage.outbox;

/**
 * A failed clock check that no passed one has followed.
 *
 * @param wallMillis the site's own wall time at the check
 * @param offsetMillis the site's clock minus the depot's
 */
public record ClockRefusal(long wallMillis, long offsetMillis) {}
