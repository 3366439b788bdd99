package io.syncline.sim.storm;

import io.syncline.sim.bench.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The measurements that the machines of a storm append to files of JSON lines, one per type. */
final class StormRecords {
  private StormRecords() {}

  /**
   * The times of plain SQLite on a measured laptop's machine, with a warm and a cold page cache.
   */
  record BaselineRecord(String siteName, int processorCount, double seconds, double coldSeconds) {}

  /** What a site has reached. */
  enum Milestone {
    /** A laptop's watcher process is started. */
    CONNECT,
    /** A query shows the last edit of every writer of the backlog. */
    BACKLOG,
    /** A query shows the last offline edit of every author. */
    CONVERGENCE
  }

  record MilestoneRecord(String siteName, Milestone milestone, long epochMillis) {}

  /** The first round that a laptop's watcher printed. */
  record RoundRecord(
      String siteName,
      long epochMillis,
      String depotName,
      boolean isSnapshotLoaded,
      long receivedByteCount) {}

  /** A laptop's applied vector after a merge of its first round. */
  record AppliedRecord(String siteName, long epochMillis, Map<Long, Long> offsets) {}

  /** The heads of a depot's log at the time when the laptop {@code siteName} was due to connect. */
  record HeadsRecord(String siteName, String depotName, Map<Long, Long> offsets) {}

  /** A laptop's batch, when it was first seen committed in a depot's own stream. */
  record PushRecord(int siteId, long sequence, long editCount, long epochMillis) {}

  /** The quarantine of the pinned laptop when it was unpinned. */
  record QuarantineRecord(long heldEditCount) {}

  /**
   * The latencies and commit times of an application's saves, without the final one, and how many
   * attempts failed.
   */
  record SaveRecord(
      String siteName, List<Double> seconds, List<Long> commitMillis, long failureCount) {}

  /** The laptop {@code observerIndex} shows an author's offline edits and its first saves. */
  record VisibilityRecord(int observerIndex, int authorIndex, int saveCount, long epochMillis) {}

  /**
   * What a machine has used since its previous record, about a second earlier.
   *
   * @param cpuTicks the machine's time in each state of /proc/stat, by its name
   * @param threadTicks the CPU time of the site's threads by name, and that of the benchmark
   */
  record UsageRecord(
      String siteName,
      long epochMillis,
      long durationMillis,
      Map<String, Long> cpuTicks,
      Map<String, Long> threadTicks,
      long diskReadByteCount,
      long diskWrittenByteCount,
      long diskBusyMillis,
      long sentByteCount) {}

  /**
   * A simulated client whose push is acknowledged and, if it pulls, that has every offline edit.
   */
  record ClientRecord(
      int laptopIndex, long epochMillis, long receivedByteCount, int failureCount) {}

  /** A site's state after the last save of the fleet. */
  record DigestRecord(String siteName, String digest, long savedRowCount) {}

  /** The comparison of one row in {@code samplingInterval} with the reference model. */
  record CheckRecord(String siteName, int samplingInterval, List<String> differences) {}

  /**
   * The resources of a {@code serve} or {@code sync --watch} process.
   *
   * @param cpuSeconds the CPU time since the previous sample
   * @param maxWalByteCount the largest size of the WAL since the previous sample
   */
  record SampleRecord(
      String siteName,
      long epochMillis,
      double cpuSeconds,
      long memoryByteCount,
      long maxWalByteCount,
      long databaseByteCount,
      long logByteCount,
      long unappliedByteCount) {}

  static synchronized void appendRecord(Path directory, Record record) {
    try {
      Files.writeString(
          Files.createDirectories(directory).resolve(getFileName(record.getClass())),
          Json.format(record) + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean hasRecords(Path directory, Class<? extends Record> type) {
    return directory.resolve(getFileName(type)).toFile().length() > 0;
  }

  /** Reads the records of one type from all subdirectories. */
  static <T extends Record> List<T> readRecords(Path root, Class<T> type) {
    List<T> records = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.endsWith(getFileName(type))).sorted().toList()) {
        String text = Files.readString(file);
        // A running or killed process can leave a partial line.
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
          records.add(Json.parse(line, type));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }

  private static String getFileName(Class<?> type) {
    return type.getSimpleName() + ".jsonl";
  }
}
