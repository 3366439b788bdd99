package io.syncline.sim.storm;

import io.syncline.sim.bench.Timer;
import io.syncline.sim.storm.StormRecords.UsageRecord;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Records each second what a Linux machine has used, from /proc and /sys. */
final class UsageRecorder {
  private static final List<String> CPU_STATES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");
  private static final int SECTOR_BYTE_COUNT = 512;

  private final String siteName;
  private final Path outputDirectory;

  /** Cumulative values, by the name of a counter or the path of a thread. */
  private final Map<String, Long> previousValues = new HashMap<>();

  UsageRecorder(String siteName, Path outputDirectory) {
    this.siteName = siteName;
    this.outputDirectory = outputDirectory;
  }

  void recordUntilExit() {
    readUsage();
    while (true) {
      Timer.sleepMillis(1000 - System.currentTimeMillis() % 1000);
      StormRecords.appendRecord(outputDirectory, readUsage());
    }
  }

  private UsageRecord readUsage() {
    long nowMillis = System.currentTimeMillis();
    String[] cpuFields = splitFields(readText(Path.of("/proc/stat")));
    Map<String, Long> cpuTicks = new TreeMap<>();
    for (int index = 0; index < CPU_STATES.size(); index++) {
      cpuTicks.put(
          CPU_STATES.get(index),
          computeIncrement(CPU_STATES.get(index), Long.parseLong(cpuFields[index + 1])));
    }
    List<String[]> disks =
        listDevices("/sys/block").map(disk -> splitFields(readText(disk.resolve("stat")))).toList();
    ToLongFunction<Integer> diskCounter =
        fieldIndex ->
            computeIncrement(
                "disk" + fieldIndex,
                disks.stream().mapToLong(fields -> Long.parseLong(fields[fieldIndex])).sum());
    long sentByteCount =
        listDevices("/sys/class/net")
            .mapToLong(
                device -> Long.parseLong(readText(device.resolve("statistics/tx_bytes")).strip()))
            .sum();
    return new UsageRecord(
        siteName,
        nowMillis,
        computeIncrement("time", nowMillis),
        cpuTicks,
        readThreadTicks(),
        diskCounter.applyAsLong(2) * SECTOR_BYTE_COUNT,
        diskCounter.applyAsLong(6) * SECTOR_BYTE_COUNT,
        diskCounter.applyAsLong(9),
        computeIncrement("sent", sentByteCount));
  }

  private Map<String, Long> readThreadTicks() {
    Map<String, Long> ticksByName = new TreeMap<>();
    ticksByName.put(
        MachineUsage.BENCHMARK_THREADS,
        computeIncrement("self", parseTicks(readText(Path.of("/proc/self/stat")))));
    ProcessHandle.current()
        .descendants()
        .flatMap(process -> listFiles("/proc/" + process.pid() + "/task"))
        .forEach(
            thread -> {
              String line = readText(thread.resolve("stat"));
              if (!line.isEmpty()) {
                String name =
                    line.substring(line.indexOf('(') + 1, line.lastIndexOf(')'))
                        .replaceFirst("[-#\\d ]+$", "");
                ticksByName.merge(
                    name, computeIncrement(thread.toString(), parseTicks(line)), Long::sum);
              }
            });
    ticksByName.values().removeIf(ticks -> ticks == 0);
    return ticksByName;
  }

  /** Returns the user and system time in a line of {@code /proc/PID/stat}. */
  private static long parseTicks(String line) {
    String[] fields = splitFields(line.substring(line.lastIndexOf(')') + 1));
    return Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
  }

  private long computeIncrement(String name, long value) {
    long increment = value - previousValues.getOrDefault(name, 0L);
    previousValues.put(name, value);
    return increment;
  }

  /** Omits virtual devices, whose traffic the real ones count again. */
  private static Stream<Path> listDevices(String directory) {
    return listFiles(directory).filter(path -> Files.exists(path.resolve("device")));
  }

  private static Stream<Path> listFiles(String directory) {
    return Stream.ofNullable(new File(directory).listFiles()).flatMap(Stream::of).map(File::toPath);
  }

  private static String[] splitFields(String text) {
    return text.strip().split("\\s+", -1);
  }

  /** Returns an empty string for the file of a thread that has exited. */
  private static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return "";
    }
  }
}
