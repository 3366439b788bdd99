package io.syncline.sync.control;

import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What the records of partitions and subscriptions say. Immutable once constructed. */
public final class PartitionRecords {
  /** A partition id that only {@link Subscription#ALL} contains. */
  public static final int FULL_COPY_ID = -1;

  static final PartitionRecords EMPTY = new PartitionRecords();

  private static final DeviceRecords UNKNOWN_DEVICE =
      new DeviceRecords(
          Long.MIN_VALUE, 0, Subscription.of(List.of()), Subscription.of(List.of()), 0);

  private final SortedSet<String> names = new TreeSet<>();
  private final Set<String> announcedNames = new HashSet<>();
  private final Map<Integer, DeviceRecords> recordsByDeviceId = new HashMap<>();
  private final Map<Integer, Long> digestsByPartitionId = new HashMap<>();
  private long totalDigest;

  /**
   * The subscription records of one device.
   *
   * @param union covers each of them
   * @param digest the XOR of their ids
   */
  private record DeviceRecords(
      long latestMillis, long latestId, Subscription latest, Subscription union, long digest) {
    DeviceRecords addRecord(ControlRecord record) {
      Subscription added =
          decodeSubscription(record.body().getSubscription().getPartitionNamesList());
      Subscription newUnion = union.unionWith(added);
      long issueMillis = record.body().getIssueMillis();
      return issueMillis > latestMillis
              || (issueMillis == latestMillis && record.getId() > latestId)
          ? new DeviceRecords(issueMillis, record.getId(), added, newUnion, digest ^ record.getId())
          : new DeviceRecords(latestMillis, latestId, latest, newUnion, digest ^ record.getId());
    }
  }

  private PartitionRecords() {}

  /** Reads the names in a message or record, where none stands for all partitions. */
  public static Subscription decodeSubscription(List<String> names) {
    return names.isEmpty() ? Subscription.ALL : Subscription.of(names);
  }

  /** Names the shared tables alone by the empty string, which is the name of no partition. */
  public static List<String> encodeSubscription(Subscription subscription) {
    return subscription.isAll() || !subscription.getNames().isEmpty()
        ? subscription.getNames()
        : List.of("");
  }

  /**
   * Takes the XOR of the ids of each partition's new blocks, which are not among {@code records}.
   */
  PartitionRecords addRecords(List<ControlRecord> records, Map<Integer, Long> blockDigests) {
    if (blockDigests.isEmpty()
        && records.stream()
            .noneMatch(
                record -> record.body().hasSubscription() || record.body().hasPartitionNames())) {
      return this;
    }
    PartitionRecords next = new PartitionRecords();
    next.names.addAll(names);
    next.announcedNames.addAll(announcedNames);
    next.recordsByDeviceId.putAll(recordsByDeviceId);
    next.digestsByPartitionId.putAll(digestsByPartitionId);
    next.totalDigest = totalDigest;
    blockDigests.forEach(next::addDigest);
    for (ControlRecord record : records) {
      if (record.body().hasSubscription()) {
        next.recordsByDeviceId.put(
            record.getSubject(), next.getDeviceRecords(record.getSubject()).addRecord(record));
        next.totalDigest ^= record.getId();
        // A restored headquarters can regain this record without the one that added its partitions.
        next.names.addAll(record.body().getSubscription().getPartitionNamesList());
      } else if (record.body().hasPartitionNames()) {
        next.names.addAll(record.body().getPartitionNames().getNamesList());
        next.announcedNames.addAll(record.body().getPartitionNames().getNamesList());
        next.addDigest(FULL_COPY_ID, record.getId());
      }
    }
    return next;
  }

  /** Returns the fleet's partitions. A subscribed device knows only those that it has had. */
  public SortedSet<String> getNames() {
    return Collections.unmodifiableSortedSet(names);
  }

  /**
   * Returns whether a record that full copies store has {@code name}, and not only a subscription.
   */
  public boolean isAnnounced(String name) {
    return announcedNames.contains(name);
  }

  /**
   * Without a record it has only the shared partition, so withholding one gains a device nothing.
   */
  Subscription getSubscription(int deviceId) {
    return getDeviceRecords(deviceId).latest;
  }

  Subscription getWritablePartitions(int deviceId) {
    return getDeviceRecords(deviceId).union;
  }

  /**
   * Returns false if {@code record} is about a partition or subscription that {@code deviceId} does
   * not have.
   */
  public boolean isStoredByDevice(ControlRecord record, int deviceId) {
    return switch (record.getKind()) {
      case SUBSCRIPTION -> record.getSubject() == deviceId;
      case PARTITION_NAMES, PARTITION_BLOCK ->
          getSubscription(deviceId).contains(record.getSubject());
      default -> true;
    };
  }

  /** Returns {@link #isStoredByDevice} as a condition on the table {@code records}. */
  String formatCondition(int deviceId) {
    Subscription subscription = getSubscription(deviceId);
    return Text.format(
        "(kind <> 'SUBSCRIPTION' OR subject = %d) AND (%b OR kind NOT IN ('PARTITION_NAMES', 'PARTITION_BLOCK') OR subject IN (%s))",
        deviceId,
        subscription.isAll(),
        subscription.getPartitionIds().stream()
            .map(String::valueOf)
            .collect(Collectors.joining(", ")));
  }

  /** Returns the XOR of the ids of the records that {@link #isStoredByDevice} excludes. */
  public long computeOmittedDigest(int deviceId) {
    Subscription subscription = getSubscription(deviceId);
    long digest = totalDigest ^ getDeviceRecords(deviceId).digest;
    for (int partitionId :
        subscription.isAll() ? digestsByPartitionId.keySet() : subscription.getPartitionIds()) {
      digest ^= digestsByPartitionId.getOrDefault(partitionId, 0L);
    }
    return digest;
  }

  private void addDigest(int partitionId, long digest) {
    CertificateDigests.addDigest(digestsByPartitionId, partitionId, digest);
    totalDigest ^= digest;
  }

  private DeviceRecords getDeviceRecords(int deviceId) {
    return recordsByDeviceId.getOrDefault(deviceId, UNKNOWN_DEVICE);
  }
}
