package io.syncline.core.time;

import com.sun.jna.Function;
import com.sun.jna.Memory;
import com.sun.jna.NativeLibrary;
import com.sun.jna.NativeLong;
import java.util.OptionalLong;

/** The clocks of {@code clock_gettime} that Java 17 cannot read, on Linux and macOS. */
final class PosixClocks {
  static final int LINUX_MONOTONIC_ID = 1;
  static final int MAC_MONOTONIC_ID = 6;
  private static final int MONOTONIC_RAW_ID = 4;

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

  private static long readMillis(Function function, int clockId) {
    try (Memory timespec = new Memory(2L * NativeLong.SIZE)) {
      function.invokeInt(new Object[] {clockId, timespec});
      return timespec.getNativeLong(0).longValue() * 1000
          + timespec.getNativeLong(NativeLong.SIZE).longValue() / 1_000_000;
    }
  }
}
