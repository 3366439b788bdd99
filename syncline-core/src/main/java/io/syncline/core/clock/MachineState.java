package io.syncline.core.clock;

import io.syncline.core.time.Clock;
import java.util.OptionalLong;

/**
 * The facts of a machine that say how far its uptime can be trusted; see {@link Clock}.
 *
 * @param slewMillis empty unless a clock error had been seen, because it is slow to read
 * @param isPhysical likewise false unless a clock error had been seen
 * @param isSynchronized whether a time service has confirmed the last step; likewise
 * @param isConfirmed whether it has done so after the last boot and resume too
 */
public record MachineState(
    long sleepMillis,
    OptionalLong slewMillis,
    boolean isPhysical,
    boolean isSynchronized,
    boolean isConfirmed) {
  public static final MachineState UNKNOWN =
      new MachineState(0, OptionalLong.empty(), false, false, false);

  public static MachineState read(Clock clock, boolean hasSeenError) {
    return hasSeenError
        ? new MachineState(
            clock.getSleepMillis(),
            clock.measureSlewMillis(),
            clock.isPhysicalMachine(),
            clock.measureConfirmationAgeMillis().isPresent(),
            false)
        : new MachineState(clock.getSleepMillis(), OptionalLong.empty(), false, false, false);
  }

  public MachineState withConfirmation() {
    return new MachineState(sleepMillis, slewMillis, isPhysical, true, true);
  }

  /**
   * Returns whether a clock can have gained the refused {@code offsetMillis} in {@code sleepMillis}
   * of sleep. Its uptime then has the error too, and is no evidence against the refusal.
   */
  public static boolean canGainInSleep(long offsetMillis, long sleepMillis) {
    return offsetMillis > Clock.MAX_SKEW_MILLIS
        && sleepMillis >= offsetMillis - Clock.MAX_SKEW_MILLIS;
  }
}
