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

  /** At least the size of {@code struct timex}, whose fourth word is {@code maxerror}. */
  private static final long TIMEX_BYTE_COUNT = 256;

  /** Linux sets {@code maxerror} to this value at each step, and only a time service lowers it. */
  private static final long UNSYNCHRONIZED_ERROR_MICROS = 16_000_000;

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

  /** Reads {@code adjtimex}. False if the call fails, or the native library cannot be loaded. */
  static boolean isLinuxClockSynchronized() {
    try (Memory timex = new Memory(TIMEX_BYTE_COUNT)) {
      timex.clear(); // With modes=0 the call changes nothing.
      return NativeLibrary.getProcess().getFunction("adjtimex").invokeInt(new Object[] {timex}) >= 0
          && timex.getNativeLong(3L * NativeLong.SIZE).longValue() < UNSYNCHRONIZED_ERROR_MICROS;
    } catch (LinkageError | RuntimeException e) {
      return false;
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
