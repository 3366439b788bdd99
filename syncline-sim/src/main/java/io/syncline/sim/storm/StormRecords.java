package io.syncline.sim.storm;

import io.syncline.core.codec.Hash;
import io.syncline.sim.bench.Json;
import io.syncline.sim.storm.StormPlan.LaptopKind;
import io.syncline.storage.Replica;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The measurements that the machines of a storm append to files of JSON lines, one per type. */
final class StormRecords {
  private StormRecords() {}

  /** A machine's reference times, measured before the storm. */
  record MachineRecord(
      int machineIndex, int processorCount, double baselineSeconds, double uncontendedSeconds) {}

  /**
   * A laptop's reconnect sync.
   *
   * @param pushedMillis when its offline edits were acknowledged
   * @param backlogSeconds until its edits were acknowledged and a query returned the backlog
   * @param mergedEditCounts the size of each merge transaction up to the one that ended the backlog
   * @param failureCount the connections and rounds that failed
   */
  record SyncRecord(
      int laptopIndex,
      LaptopKind kind,
      int machineIndex,
      long connectMillis,
      long pushedMillis,
      double backlogSeconds,
      List<Long> mergedEditCounts,
      int failureCount) {}

  /**
   * The comparison of a laptop's rows with the reference model.
   *
   * @param authorHash the sites whose edits the laptop shows, from {@link #hashSiteIds}
   */
  record CheckRecord(
      int laptopIndex,
      Map<Long, Long> appliedVector,
      String authorHash,
      int samplingInterval,
      List<String> differences) {
    static String hashSiteIds(Stream<Integer> siteIds) {
      BitSet bits = new BitSet();
      siteIds.forEach(bits::set);
      return Hash.compute(bits.toByteArray()).toString();
    }
  }

  /**
   * The latencies of an application's saves, without the final one, and how many attempts failed.
   */
  record SaveRecord(int laptopIndex, List<Double> seconds, long failureCount) {}

  /** The position in the log of headquarters of the batch with an author's last offline edit. */
  record BatchRecord(long streamId, long endOffset, int siteId) {}

  /** A depot or a connected laptop whose tables have every edit of the storm. */
  record ConvergenceRecord(
      Role role, int index, long convergedMillis, String digest, long savedRowCount) {
    static ConvergenceRecord create(Site site, int index, long convergedMillis) {
      try (Replica replica = site.openReplica()) {
        Role role = site.getIdentity().role().isDepot() ? Role.DEPOT : Role.DEVICE;
        return new ConvergenceRecord(
            role,
            index,
            convergedMillis,
            replica.computeDigest().hash().toString(),
            replica.getDatabase().queryLong("SELECT count(*) FROM latency_probe"));
      }
    }
  }

  /**
   * A depot's state. The CPU time, the traffic and the edits count from the start of its process.
   */
  record DepotRecord(
      int depotIndex,
      long epochMillis,
      double cpuSeconds,
      long memoryBytes,
      long sentByteCount,
      long receivedByteCount,
      long logByteCount,
      long unappliedByteCount,
      long appliedEditCount) {}

  static synchronized void appendRecord(Path directory, Record record) throws IOException {
    Files.writeString(
        Files.createDirectories(directory).resolve(getFileName(record.getClass())),
        Json.format(record) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  static boolean hasRecords(Path directory, Class<? extends Record> type) {
    return directory.resolve(getFileName(type)).toFile().length() > 0;
  }

  /** Reads the records of one type from all subdirectories. */
  static <T extends Record> List<T> readRecords(Path root, Class<T> type) throws IOException {
    List<T> records = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.endsWith(getFileName(type))).sorted().toList()) {
        for (String line : Files.readAllLines(file)) {
          if (line.endsWith("}")) { // A running or killed process can leave a partial line.
            records.add(Json.parse(line, type));
          }
        }
      }
    }
    return records;
  }

  private static String getFileName(Class<?> type) {
    return type.getSimpleName() + ".jsonl";
  }
}
