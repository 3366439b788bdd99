package io.syncline.core.time;

import com.sun.jna.Function;
import com.sun.jna.Memory;
import com.sun.jna.NativeLibrary;
import com.sun.jna.NativeLong;
import java.util.OptionalLong;

/** The state of the clocks that Java 17 cannot read, on Linux and macOS. */
final class PosixClocks {
  static final int LINUX_MONOTONIC_ID = 1;
  static final int MAC_MONOTONIC_ID = 6;
  private static final int MONOTONIC_RAW_ID = 4;

  /**
   * At least the size of {@code struct timex}, whose fourth and fifth words are {@code maxerror}
   * and {@code esterror}.
   */
  private static final long TIMEX_BYTE_COUNT = 256;

  /** Linux sets {@code maxerror} to this value at each step, and only a time service lowers it. */
  private static final long UNSYNCHRONIZED_ERROR_MICROS = 16_000_000;

  /** Linux adds this to {@code maxerror} in each second, except during a sleep. */
  private static final long ERROR_MICROS_PER_SECOND = 500;

  /** At its start ntpd sets both errors to this value, before any server has answered. */
  private static final long NTPD_INITIAL_ERROR_MICROS = 16;

  private PosixClocks() {}

  /**
   * Returns the clock {@code monotonicId}, which is slewed, minus the raw one. Empty if the native
   * library cannot be loaded, because a save must not fail for that.
   */
  static OptionalLong measureSlewMillis(int monotonicId) {
    try {
      Function function =
          NativeLibrary.getProcess().getFunction("clock_gettime", Function.THROW_LAST_ERROR);
      return OptionalLong.of(
          readMillis(function, monotonicId) - readMillis(function, MONOTONIC_RAW_ID));
    } catch (LinkageError | RuntimeException e) {
      return OptionalLong.empty();
    }
  }

  /** Reads Linux's {@code adjtimex}. Empty also if the call or the native library fails. */
  static OptionalLong measureConfirmationAgeMillis() {
    try (Memory timex = new Memory(TIMEX_BYTE_COUNT)) {
      timex.clear(); // With modes=0 the call changes nothing.
      int state =
          NativeLibrary.getProcess().getFunction("adjtimex").invokeInt(new Object[] {timex});
      long maxErrorMicros = timex.getNativeLong(3L * NativeLong.SIZE).longValue();
      long estimatedErrorMicros = timex.getNativeLong(4L * NativeLong.SIZE).longValue();
      return state >= 0
              && maxErrorMicros < UNSYNCHRONIZED_ERROR_MICROS
              && estimatedErrorMicros != NTPD_INITIAL_ERROR_MICROS
          ? OptionalLong.of((maxErrorMicros / ERROR_MICROS_PER_SECOND + 1) * 1000)
          : OptionalLong.empty();
    } catch (LinkageError | RuntimeException e) {
      return OptionalLong.empty();
    }
  }

  private static long readMillis(Function function, int clockId) {
    try (Memory timespec = new Memory(2L * NativeLong.SIZE)) {
      function.invokeInt(new Object[] {clockId, timespec});
      return timespec.getNativeLong(0).longValue() * 1000
          + timespec.getNativeLong(NativeLong.SIZE).longValue() / 1_000_000;
    }
  }
}
