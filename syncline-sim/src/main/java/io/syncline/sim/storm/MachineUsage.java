package io.syncline.sim.storm;

import io.syncline.core.util.Text;
import io.syncline.sim.storm.StormRecords.UsageRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The sum of {@link UsageRecord}s, of one machine or several. */
final class MachineUsage {
  static final String BENCHMARK_THREADS = "benchmark";

  private static final int TICKS_PER_SECOND = 100;
  private static final int LISTED_THREAD_COUNT = 8;

  private final Map<String, Long> cpuTicks = new HashMap<>();
  private final Map<String, Long> threadTicks = new HashMap<>();
  private long durationMillis;
  private long diskBusyMillis;
  private long readByteCount;
  private long writtenByteCount;
  private long sentByteCount;

  private MachineUsage() {}

  static MachineUsage sumRecords(Stream<UsageRecord> records) {
    MachineUsage usage = new MachineUsage();
    records.forEach(usage::addRecord);
    return usage;
  }

  private void addRecord(UsageRecord record) {
    record.cpuTicks().forEach((state, ticks) -> cpuTicks.merge(state, ticks, Long::sum));
    record.threadTicks().forEach((name, ticks) -> threadTicks.merge(name, ticks, Long::sum));
    durationMillis += record.durationMillis();
    diskBusyMillis += record.diskBusyMillis();
    readByteCount += record.diskReadByteCount();
    writtenByteCount += record.diskWrittenByteCount();
    sentByteCount += record.sentByteCount();
  }

  long getWrittenByteCount() {
    return writtenByteCount;
  }

  double getSiteCpuSeconds() {
    return (sumTicks(threadTicks) - threadTicks.getOrDefault(BENCHMARK_THREADS, 0L))
        / (double) TICKS_PER_SECOND;
  }

  /** Returns the percentage of all cores' time that was spent in {@code states}. */
  double getCpuPercent(String... states) {
    return toCpuPercent(
        Stream.of(states).mapToLong(state -> cpuTicks.getOrDefault(state, 0L)).sum());
  }

  String formatCpuStates() {
    return Text.format(
        "%.0f%% computing, %.0f%% network, %.0f%% waiting for the disk, %.0f%% stolen, %.0f%% idle",
        getCpuPercent("user", "nice", "system"),
        getCpuPercent("irq", "softirq"),
        getCpuPercent("iowait"),
        getCpuPercent("steal"),
        getCpuPercent("idle"));
  }

  /** The bytes are means over {@code machineCount} machines. */
  String formatTraffic(int machineCount) {
    return Text.format(
        "%.0f%% busy; %.1f GB read, %.1f written, %.1f sent",
        100.0 * diskBusyMillis / Math.max(1, durationMillis),
        readByteCount / 1e9 / machineCount,
        writtenByteCount / 1e9 / machineCount,
        sentByteCount / 1e9 / machineCount);
  }

  String formatBusiestThreads() {
    return threadTicks.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(LISTED_THREAD_COUNT)
        .map(entry -> Text.format("%s %.0f%%", entry.getKey(), toCpuPercent(entry.getValue())))
        .collect(Collectors.joining(", "));
  }

  private double toCpuPercent(long ticks) {
    return 100.0 * ticks / Math.max(1, sumTicks(cpuTicks));
  }

  private static long sumTicks(Map<String, Long> ticksByName) {
    return ticksByName.values().stream().mapToLong(Long::longValue).sum();
  }
}
