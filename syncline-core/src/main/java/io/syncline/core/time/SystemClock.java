package io.syncline.core.time;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The operating system's clocks. Thread-safe. */
final class SystemClock implements Clock {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private static final boolean IS_MAC = System.getProperty("os.name").startsWith("Mac");
  private static final boolean IS_WINDOWS = System.getProperty("os.name").startsWith("Windows");
  private static final String WINDOWS_BOOT_KEY =
      "HKLM\\SYSTEM\\CurrentControlSet\\Control\\Session Manager\\Memory Management\\PrefetchParameters";

  private static final String WINDOWS_FIRMWARE_KEY = "HKLM\\HARDWARE\\DESCRIPTION\\System\\BIOS";

  private final @Nullable MacUptime macUptime =
      IS_MAC ? new MacUptime(this, () -> readSysctl("kern.boottime")) : null;
  private final long originId = readOriginId();
  private final TimeService timeService = new TimeService();

  /** The largest observed value of the uptime minus the monotonic time. Only a sleep raises it. */
  private final AtomicLong uptimeOffsetNanos = new AtomicLong(NO_OFFSET);

  private volatile @Nullable Boolean isPhysical;

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public boolean isSynchronized() {
    return timeService.isSynchronized();
  }

  /**
   * On Linux this is CLOCK_BOOTTIME. On Windows it is the machine-wide counter that HotSpot returns
   * from {@link System#nanoTime}, which includes sleep there.
   */
  @Override
  public Uptime getUptime() {
    if (macUptime != null) {
      return new Uptime(originId, macUptime.getUptimeMillis());
    }
    long offsetNanos = uptimeOffsetNanos.accumulateAndGet(measureUptimeOffset(), Math::max);
    long uptimeNanos = getMonotonicNanos() + (offsetNanos == NO_OFFSET ? 0 : offsetNanos);
    return new Uptime(originId, TimeUnit.NANOSECONDS.toMillis(uptimeNanos));
  }

  /** Windows has no clock without sleep that Java can read, so its whole uptime counts. */
  @Override
  public long getSleepMillis() {
    return getUptime().millis()
        - (IS_WINDOWS ? 0 : TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos()));
  }

  /** Windows does not slew its uptime, so slewing reads like a series of steps there. */
  @Override
  public OptionalLong measureSlewMillis() {
    return IS_WINDOWS
        ? OptionalLong.of(0)
        : PosixClocks.measureSlewMillis(
            IS_MAC ? PosixClocks.MAC_MONOTONIC_ID : PosixClocks.LINUX_MONOTONIC_ID);
  }

  @Override
  public OptionalLong measureConfirmationAgeMillis() {
    return IS_WINDOWS || IS_MAC || hasSystemCallFilter()
        ? OptionalLong.empty()
        : PosixClocks.measureConfirmationAgeMillis();
  }

  /** Such a filter can answer {@code adjtimex} with SIGSYS, which ends the process. */
  private static boolean hasSystemCallFilter() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1).stream()
          .anyMatch(line -> line.matches("Seccomp:\\s*[1-9]"));
    } catch (IOException e) {
      return true;
    }
  }

  @Override
  public boolean isPhysicalMachine() {
    Boolean result = isPhysical;
    if (result == null) {
      result = detectPhysicalMachine();
      isPhysical = result;
    }
    return result;
  }

  private static boolean detectPhysicalMachine() {
    if (IS_WINDOWS) {
      return Hypervisors.isPhysicalFirmware(
          SystemCommand.readOutput(getRegistryProgram(), "query", WINDOWS_FIRMWARE_KEY));
    }
    return IS_MAC
        ? readSysctl("kern.hv_vmm_present").equals("0")
        : Hypervisors.isPhysicalLinuxMachine(Path.of("/"));
  }

  private static String getRegistryProgram() {
    return System.getenv("SystemRoot") + "\\System32\\reg.exe";
  }

  /** The file is read first and rounds down, so a delay can only make the result too small. */
  private long measureUptimeOffset() {
    try {
      String text = Files.readString(Path.of("/proc/uptime"));
      long monotonicNanos = getMonotonicNanos();
      return (long) (Double.parseDouble(text.split(" ", 2)[0]) * 1e9) - monotonicNanos;
    } catch (IOException | NumberFormatException e) {
      return NO_OFFSET;
    }
  }

  private static String readSysctl(String name) {
    return SystemCommand.readOutput("/usr/sbin/sysctl", "-n", name);
  }

  /** Returns the id of this boot. If the system has none, each process has its own id. */
  private static long readOriginId() {
    if (IS_MAC || IS_WINDOWS) {
      String bootId =
          IS_MAC
              ? readSysctl("kern.bootsessionuuid")
              : SystemCommand.readOutput(
                  getRegistryProgram(), "query", WINDOWS_BOOT_KEY, "/v", "BootId");
      // Windows only counts its boots, so the computer's name makes the id unique.
      byte[] name = (System.getenv("COMPUTERNAME") + bootId).getBytes(StandardCharsets.UTF_8);
      return bootId.isEmpty()
          ? ThreadLocalRandom.current().nextLong()
          : UUID.nameUUIDFromBytes(name).getLeastSignificantBits();
    }
    try {
      String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.fromString(bootId.strip()).getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException e) {
      return ThreadLocalRandom.current().nextLong();
    }
  }
}
