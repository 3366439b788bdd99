package io.syncline.core.time;

/**
 * A reading of a clock that cannot be set. It stands still while a virtual machine is paused, so a
 * difference is a lower bound on the elapsed time.
 *
 * @param originId equal for two readings, of any processes, that certainly count from one origin
 */
public record Uptime(long originId, long millis) {}
