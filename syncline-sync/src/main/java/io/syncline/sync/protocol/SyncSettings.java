package io.syncline.sync.protocol;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.time.Duration;

/**
 * The tunable values of a node. Start from {@link #DEFAULT} and change single values with {@link
 * #toBuilder}.
 *
 * @param heartbeatMillis the period of heartbeats and of all other periodic work; a device abandons
 *     a depot after 4 silent periods, a depot abandons a peer after 15
 * @param localPollMillis how often a watching device or a depot looks for local commits
 * @param statusIntervalMillis how often a site that stays connected repeats an unchanged status
 * @param retentionMillis how long a depot keeps a range at least
 * @param ownBatchRetentionMillis how long a site keeps its own batches at least
 * @param deviceHistoryMillis how long a device keeps row clocks and tombstones
 * @param depotHistoryMillis how long a depot other than headquarters keeps them
 * @param ringCount the number of gossip rings; a depot has about twice as many neighbors, and a
 *     fleet of at most {@code 2 * ringCount + 1} depots is a full mesh
 * @param maxRangeBytes the size at which a range or a fragment of a batch ends
 * @param firstPartEditCount the edits that a device downloads and merges before the rest of a
 *     longer backlog
 * @param maxDeviceCount the number of devices whose rounds a depot serves at once
 * @param logReaderCount the most threads and connections that read the log
 * @param minSnapshotBacklogBytes the smallest backlog for which a snapshot can replace the log
 * @param mergeNanosPerEdit the time that a depot expects a device to take per edit of a long log,
 *     when it compares the log with a snapshot
 */
public record SyncSettings(
    long heartbeatMillis,
    long localPollMillis,
    long statusIntervalMillis,
    long retentionMillis,
    long ownBatchRetentionMillis,
    long deviceHistoryMillis,
    long depotHistoryMillis,
    int ringCount,
    int maxRangeBytes,
    long firstPartEditCount,
    int maxDeviceCount,
    int logReaderCount,
    long minSnapshotBacklogBytes,
    long mergeNanosPerEdit) {
  private static final int MAX_RANGE_BYTES = 256 << 10;
  private static final long MAX_HISTORY_MILLIS = Duration.ofDays(36_500).toMillis();

  public static final SyncSettings DEFAULT =
      new SyncSettings(
          1_000,
          10,
          300_000,
          Duration.ofDays(35).toMillis(),
          Duration.ofDays(30).toMillis(),
          Long.getLong("syncline.history.deviceMillis", Duration.ofDays(10).toMillis()),
          Long.getLong("syncline.history.depotMillis", Duration.ofDays(400).toMillis()),
          3,
          MAX_RANGE_BYTES,
          500_000,
          1_000,
          4,
          16 << 20,
          4_000);

  public SyncSettings {
    checkBounds("heartbeatMillis", heartbeatMillis, 1, Integer.MAX_VALUE);
    checkBounds("localPollMillis", localPollMillis, 1, Integer.MAX_VALUE);
    checkBounds("statusIntervalMillis", statusIntervalMillis, 1, Long.MAX_VALUE);
    checkBounds("retentionMillis", retentionMillis, 0, Long.MAX_VALUE);
    checkBounds("ownBatchRetentionMillis", ownBatchRetentionMillis, 0, Long.MAX_VALUE);
    checkBounds("deviceHistoryMillis", deviceHistoryMillis, 0, MAX_HISTORY_MILLIS);
    checkBounds("depotHistoryMillis", depotHistoryMillis, 0, MAX_HISTORY_MILLIS);
    checkBounds("ringCount", ringCount, 1, 1 << 20);
    checkBounds("maxRangeBytes", maxRangeBytes, 16, MAX_RANGE_BYTES);
    checkBounds("firstPartEditCount", firstPartEditCount, 1, Integer.MAX_VALUE);
    checkBounds("maxDeviceCount", maxDeviceCount, 1, Integer.MAX_VALUE);
    checkBounds("logReaderCount", logReaderCount, 1, 64);
    checkBounds("minSnapshotBacklogBytes", minSnapshotBacklogBytes, 0, Long.MAX_VALUE);
    checkBounds("mergeNanosPerEdit", mergeNanosPerEdit, 0, Long.MAX_VALUE);
  }

  public Builder toBuilder() {
    return new Builder(this);
  }

  private static void checkBounds(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new SynclineException(Text.format("%s=%d is outside %d..%d", name, value, min, max));
    }
  }

  /** A mutable copy of the settings. */
  public static final class Builder {
    private long heartbeatMillis;
    private long localPollMillis;
    private long statusIntervalMillis;
    private long retentionMillis;
    private long ownBatchRetentionMillis;
    private long deviceHistoryMillis;
    private long depotHistoryMillis;
    private int ringCount;
    private int maxRangeBytes;
    private long firstPartEditCount;
    private int maxDeviceCount;
    private int logReaderCount;
    private long minSnapshotBacklogBytes;
    private long mergeNanosPerEdit;

    private Builder(SyncSettings settings) {
      heartbeatMillis = settings.heartbeatMillis;
      localPollMillis = settings.localPollMillis;
      statusIntervalMillis = settings.statusIntervalMillis;
      retentionMillis = settings.retentionMillis;
      ownBatchRetentionMillis = settings.ownBatchRetentionMillis;
      deviceHistoryMillis = settings.deviceHistoryMillis;
      depotHistoryMillis = settings.depotHistoryMillis;
      ringCount = settings.ringCount;
      maxRangeBytes = settings.maxRangeBytes;
      firstPartEditCount = settings.firstPartEditCount;
      maxDeviceCount = settings.maxDeviceCount;
      logReaderCount = settings.logReaderCount;
      minSnapshotBacklogBytes = settings.minSnapshotBacklogBytes;
      mergeNanosPerEdit = settings.mergeNanosPerEdit;
    }

    public Builder setHeartbeatMillis(long value) {
      heartbeatMillis = value;
      return this;
    }

    public Builder setLocalPollMillis(long value) {
      localPollMillis = value;
      return this;
    }

    public Builder setStatusIntervalMillis(long value) {
      statusIntervalMillis = value;
      return this;
    }

    public Builder setRetentionMillis(long value) {
      retentionMillis = value;
      return this;
    }

    public Builder setOwnBatchRetentionMillis(long value) {
      ownBatchRetentionMillis = value;
      return this;
    }

    public Builder setDeviceHistoryMillis(long value) {
      deviceHistoryMillis = value;
      return this;
    }

    public Builder setDepotHistoryMillis(long value) {
      depotHistoryMillis = value;
      return this;
    }

    public Builder setRingCount(int value) {
      ringCount = value;
      return this;
    }

    public Builder setMaxRangeBytes(int value) {
      maxRangeBytes = value;
      return this;
    }

    public Builder setFirstPartEditCount(long value) {
      firstPartEditCount = value;
      return this;
    }

    public Builder setMaxDeviceCount(int value) {
      maxDeviceCount = value;
      return this;
    }

    public Builder setLogReaderCount(int value) {
      logReaderCount = value;
      return this;
    }

    public Builder setMinSnapshotBacklogBytes(long value) {
      minSnapshotBacklogBytes = value;
      return this;
    }

    public Builder setMergeNanosPerEdit(long value) {
      mergeNanosPerEdit = value;
      return this;
    }

    public SyncSettings build() {
      return new SyncSettings(
          heartbeatMillis,
          localPollMillis,
          statusIntervalMillis,
          retentionMillis,
          ownBatchRetentionMillis,
          deviceHistoryMillis,
          depotHistoryMillis,
          ringCount,
          maxRangeBytes,
          firstPartEditCount,
          maxDeviceCount,
          logReaderCount,
          minSnapshotBacklogBytes,
          mergeNanosPerEdit);
    }
  }
}
