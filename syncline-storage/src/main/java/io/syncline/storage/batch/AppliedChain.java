package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.AppliedBatches.ClockRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replica remembers of one site's applied batches: the latest {@link #MAX_ENTRY_COUNT} by
 * hash, and of the earlier ones only the greatest sequence and clock.
 *
 * <p>Layout, in varints: {@code floorSequence}, {@code floorClock}, {@code version1FloorClock};
 * then per entry, oldest first, the sequence, the 16 bytes of the hash, and the signed difference
 * from the previous clock. {@link #SECTION_MARKER} and pairs of a schema version and its first
 * clock can follow, and then a second marker and the {@link AppliedSegments}. In a partitioned
 * fleet, a marker and the sized {@link PartitionHeads} precede all of that, and each entry ends
 * with 0 if it is outside the subscription, or else with its number of clocks and its partition id
 * XORed with the previous one.
 */
final class AppliedChain {
  static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_VERSION_COUNT = 8;

  /** A padded varint 0, which no sequence or schema version is encoded as. */
  private static final byte[] SECTION_MARKER = {(byte) 0x80, 0};

  private final Map<Hash, ChainHead> entries = new LinkedHashMap<>();

  /** The clock of the site's first applied batch of each of its latest schema versions. */
  private final NavigableMap<Integer, Long> firstClocksByVersion = new TreeMap<>();

  private long floorSequence;
  private long floorClock;

  /** The floor of the entries of format version 1, whose sequence is unknown and stored as 0. */
  private long version1FloorClock;

  /** Empty if no segment is known. Most readers of a chain do not need them decoded. */
  private byte[] encodedSegments = {};

  private @Nullable AppliedSegments segments;

  /** Null in a fleet without partitions. */
  private @Nullable PartitionHeads partitionHeads;

  /** In a partitioned fleet, it has the entries within the replica's subscription. */
  private final Map<Hash, EntryScope> scopes = new HashMap<>();

  /** The clock ranges of a group's batches overlap, so the previous entry does not bound one. */
  private record EntryScope(int partitionId, long minClock) {}

  static AppliedChain decode(byte[] record) {
    ByteReader reader = new ByteReader(record);
    AppliedChain chain = new AppliedChain();
    if (record.length > 1 && record[0] == SECTION_MARKER[0] && record[1] == SECTION_MARKER[1]) {
      reader.readVarint();
      chain.partitionHeads = new PartitionHeads(reader.readSizedBytes());
    }
    chain.floorSequence = reader.readVarint();
    chain.floorClock = reader.readVarint();
    chain.version1FloorClock = reader.readVarint();
    int partitionId = 0;
    for (long clock = 0; reader.hasRemaining(); ) {
      int firstByte = reader.peekByte();
      long sequence = reader.readVarint();
      if (sequence == 0 && firstByte != 0) {
        break;
      }
      ChainHead entry =
          new ChainHead(sequence, Hash.read(reader), clock + reader.readSignedVarint());
      chain.entries.put(entry.hash(), entry);
      clock = entry.maxClock();
      long clockCount = chain.partitionHeads == null ? 0 : reader.readVarint();
      if (clockCount != 0) {
        partitionId ^= reader.readInt("partitionId");
        chain.scopes.put(entry.hash(), new EntryScope(partitionId, clock - clockCount + 1));
      }
    }
    while (reader.hasRemaining()) {
      int firstByte = reader.peekByte();
      int schemaVersion = reader.readInt("schemaVersion");
      if (schemaVersion == 0 && firstByte != 0) {
        break;
      }
      chain.recordVersion(schemaVersion, reader.readVarint());
    }
    chain.encodedSegments = reader.readBytes(reader.getRemaining());
    return chain;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    if (partitionHeads != null) {
      writer.writeBytes(SECTION_MARKER);
      writer.writeSizedBytes(partitionHeads.encode());
    }
    writer.writeVarint(floorSequence);
    writer.writeVarint(floorClock);
    writer.writeVarint(version1FloorClock);
    long clock = 0;
    int partitionId = 0;
    for (ChainHead entry : entries.values()) {
      writer.writeVarint(entry.sequence());
      writer.writeFixed(entry.hash().high(), Long.BYTES);
      writer.writeFixed(entry.hash().low(), Long.BYTES);
      writer.writeSignedVarint(entry.maxClock() - clock);
      clock = entry.maxClock();
      if (partitionHeads != null) {
        EntryScope scope = scopes.get(entry.hash());
        writer.writeVarint(scope == null ? 0 : clock - scope.minClock + 1);
        if (scope != null) {
          writer.writeVarint(scope.partitionId ^ partitionId);
          partitionId = scope.partitionId;
        }
      }
    }
    if (!firstClocksByVersion.isEmpty() || hasSegments()) {
      writer.writeBytes(SECTION_MARKER);
      firstClocksByVersion.forEach(
          (version, firstClock) -> {
            writer.writeVarint(version);
            writer.writeVarint(firstClock);
          });
    }
    if (hasSegments()) {
      writer.writeBytes(SECTION_MARKER);
      getSegments().writeSegments(writer);
    }
    return writer.toByteArray();
  }

  boolean isPartitioned() {
    return partitionHeads != null;
  }

  PartitionHeads getPartitionHeads() {
    if (partitionHeads == null) {
      partitionHeads = new PartitionHeads(new byte[0]);
    }
    return partitionHeads;
  }

  /** Returns whether the site has a batch in {@code subscription}. */
  boolean retainPartitions(Subscription subscription) {
    scopes.values().removeIf(scope -> !subscription.contains(scope.partitionId));
    return getPartitionHeads().retainHeads(subscription);
  }

  /** Returns the partition of the entry with {@code hash}, or 0. */
  int getPartitionId(Hash hash) {
    EntryScope scope = scopes.get(hash);
    return scope == null ? Partitions.SHARED_ID : scope.partitionId;
  }

  /** Returns whether {@code link} is a head or an entry. */
  boolean containsLink(Link link) {
    return getPartitionHeads().containsHead(link)
        || entries.values().stream()
            .anyMatch(
                entry ->
                    entry.maxClock() == link.maxClock()
                        && isSubscribed(entry)
                        && getPartitionId(entry.hash()) == link.partitionId());
  }

  /** Returns false if {@code link} is certainly not applied, even if a later branch is. */
  boolean mayContainLink(Link link) {
    return containsLink(link)
        || link.maxClock()
            <= Math.min(floorClock, getPartitionHeads().getMaxClock(link.partitionId()));
  }

  boolean containsSegmentOf(Batch batch) {
    return hasSegments()
        && getSegments().containsBatch(batch.getSegmentId(), batch.header().sequence());
  }

  /**
   * Returns whether {@code batch} is below the floor, and its segment and its partition are applied
   * at least as far.
   */
  boolean hasPassedInSegment(Batch batch) {
    BatchHeader header = batch.header();
    return header.sequence() <= floorSequence
        && header.maxClock() <= floorClock
        && hasSegments()
        && getSegments().containsHead(batch.getSegmentId(), batch.toChainHead())
        && (header.group() == null
            || getPartitionHeads().getMaxClock(header.getPartitionId()) >= header.maxClock());
  }

  /** Removes each record that would make a batch outside {@code subscription} count as applied. */
  void removeOtherPartitions(Subscription subscription) {
    retainPartitions(subscription);
    entries.keySet().retainAll(scopes.keySet());
  }

  /** A snapshot keeps the entries of other partitions, which show how far the chain is applied. */
  boolean isSubscribed(ChainHead entry) {
    return partitionHeads == null || scopes.containsKey(entry.hash());
  }

  private boolean hasSegments() {
    return segments != null || encodedSegments.length > 0;
  }

  private AppliedSegments getSegments() {
    if (segments == null) {
      segments = new AppliedSegments(new ByteReader(encodedSegments));
    }
    return segments;
  }

  void recordVersion(int schemaVersion, long clock) {
    firstClocksByVersion.merge(schemaVersion, clock, Math::min);
    if (firstClocksByVersion.size() > MAX_VERSION_COUNT) {
      firstClocksByVersion.pollFirstEntry();
    }
  }

  /** Returns the schema version of the site's write at {@code clock}, if that is recorded. */
  OptionalInt findVersion(long clock) {
    return firstClocksByVersion.entrySet().stream()
        .filter(entry -> entry.getValue() <= clock)
        .mapToInt(Map.Entry::getKey)
        .max();
  }

  OptionalInt findOldestVersion() {
    return firstClocksByVersion.keySet().stream().mapToInt(version -> version).findFirst();
  }

  /** Returns whether a batch can end after {@code clock} and precede {@code schemaVersion}. */
  boolean mayHaveOlderBatch(long clock, int schemaVersion) {
    LongPredicate isOlder = batchClock -> findVersion(batchClock).orElse(0) < schemaVersion;
    boolean hasOlderVersion =
        firstClocksByVersion.size() == MAX_VERSION_COUNT
            || findOldestVersion().orElse(0) < schemaVersion;
    return (floorClock > clock && hasOlderVersion && isOlder.test(clock + 1))
        || entries.values().stream()
            .anyMatch(entry -> entry.maxClock() > clock && isOlder.test(entry.maxClock()));
  }

  /** Returns whether the entries have consecutive sequences, as they do without a fork. */
  boolean isLinear() {
    List<ChainHead> heads = listEntries();
    return IntStream.range(1, heads.size())
        .allMatch(index -> heads.get(index).sequence() == heads.get(index - 1).sequence() + 1);
  }

  int getEntryCount() {
    return entries.size();
  }

  /** A floor of format version 1 makes it an upper bound. */
  long getMaxClock() {
    return Math.max(getMaxBatchClock(), version1FloorClock);
  }

  long getMaxBatchClock() {
    return entries.values().stream().mapToLong(ChainHead::maxClock).reduce(floorClock, Math::max);
  }

  boolean containsHash(Hash hash) {
    return entries.containsKey(hash);
  }

  /**
   * Returns whether a batch other than {@code excludedHashes} can have a write at {@code clock}.
   */
  boolean mayContainClock(long clock, Set<Hash> excludedHashes) {
    return clock <= getFloorClock()
        || entries.values().stream()
            .anyMatch(entry -> clock <= entry.maxClock() && !excludedHashes.contains(entry.hash()));
  }

  long getFloorClock() {
    return Math.max(floorClock, version1FloorClock);
  }

  /** Returns whether {@code head} is the latest forgotten batch, and not merely below the floor. */
  boolean isFloorHead(ChainHead head) {
    return (head.sequence() == floorSequence && head.maxClock() == floorClock)
        || head.maxClock() == version1FloorClock;
  }

  /** Returns whether {@code head} is an entry, or follows no forgotten one in sequence or clock. */
  boolean coversHead(ChainHead head) {
    return containsHash(head.hash())
        || (head.sequence() <= floorSequence && head.getClockLowerBound() <= floorClock)
        || head.getClockLowerBound() <= version1FloorClock;
  }

  /** Returns whether the predecessor is in the applied part of a remembered segment. */
  boolean containsPredecessorSegment(BatchHeader header) {
    return hasSegments()
        && getSegments()
            .containsBatch(header.segmentLink().predecessorSegmentId(), header.sequence() - 1);
  }

  /**
   * Returns whether only the periods of format version 1, which have no hashes, can cover {@code
   * head}.
   */
  boolean isBelowVersion1Floor(ChainHead head) {
    return head.getClockLowerBound() <= version1FloorClock;
  }

  /** Takes a {@link ChainHead#getForkClock}. */
  boolean coversFork(long forkClock) {
    return forkClock <= Math.max(floorClock, version1FloorClock)
        || entries.values().stream()
            .anyMatch(entry -> (entry.maxClock() & ~Timestamp.MAX_COUNTER) == forkClock);
  }

  List<ChainHead> listEntries() {
    return List.copyOf(entries.values());
  }

  /**
   * Returns whether {@code other} has every batch of this chain, by hash unless {@code
   * isFloorTrusted}.
   */
  boolean isContainedIn(AppliedChain other, boolean isFloorTrusted) {
    return entries.values().stream()
            .filter(this::isSubscribed)
            .allMatch(
                entry ->
                    isFloorTrusted ? other.coversHead(entry) : other.containsHash(entry.hash()))
        && (isFloorTrusted || (floorClock == 0 && version1FloorClock == 0));
  }

  /** Returns whether this chain has the write at a given clock that {@code source} has applied. */
  LongFunction<Delivery> compareWith(AppliedChain source) {
    Map<Long, Long> minClocksBySequence = new HashMap<>();
    Stream.concat(entries.values().stream(), source.entries.values().stream())
        .forEach(entry -> minClocksBySequence.merge(entry.sequence(), entry.maxClock(), Math::min));
    minClocksBySequence.putIfAbsent(0L, 0L);
    List<ChainHead> missingEntries = new ArrayList<>();
    long previousClock = source.floorClock;
    for (ChainHead entry : source.entries.values()) {
      // A floor also covers a fork, which shows as an entry that is older than an earlier one.
      if (!(entry.maxClock() > previousClock ? coversHead(entry) : containsHash(entry.hash()))) {
        missingEntries.add(entry);
      }
      previousClock = Math.max(previousClock, entry.maxClock());
    }
    // The batches that source applied before a missing one may be missing too.
    boolean isFloorUnknown =
        source.entries.values().stream()
                .filter(source::isSubscribed)
                .limit(1)
                .anyMatch(missingEntries::contains)
            || lacksForgottenHead(source);
    missingEntries.removeIf(entry -> !source.isSubscribed(entry));
    return clock -> {
      boolean isUnknown = isFloorUnknown && clock <= source.floorClock;
      for (ChainHead entry : missingEntries) {
        EntryScope scope = source.scopes.get(entry.hash());
        Long predecessorClock =
            scope != null
                ? Long.valueOf(scope.minClock - 1)
                : minClocksBySequence.get(entry.sequence() - 1);
        if (clock <= entry.maxClock() && predecessorClock != null && clock > predecessorClock) {
          return Delivery.MISSING;
        }
        isUnknown |= clock <= entry.maxClock() && predecessorClock == null;
      }
      return isUnknown ? Delivery.UNKNOWN : Delivery.COMMON;
    };
  }

  /** Returns whether a partition of {@code source} is ahead of this chain's, below its floor. */
  private boolean lacksForgottenHead(AppliedChain source) {
    return source.isPartitioned()
        && source.getPartitionHeads().listHeads().stream()
            .anyMatch(
                head ->
                    head.maxClock() <= source.floorClock
                        && head.maxClock() > getPartitionHeads().getMaxClock(head.partitionId()));
  }

  /** Returns a range that contains the clocks of the batches that only {@code source} has. */
  Optional<ClockRange> findMissingClocks(AppliedChain source, Predicate<ChainHead> isExcluded) {
    List<ChainHead> missingEntries =
        source.entries.values().stream()
            .filter(source::isSubscribed)
            .filter(entry -> !coversHead(entry) && !isExcluded.test(entry))
            .toList();
    if (missingEntries.isEmpty()) {
      return Optional.empty();
    }
    LongSummaryStatistics clocks =
        missingEntries.stream().mapToLong(ChainHead::maxClock).summaryStatistics();
    // The batches that source applied before a missing one may be missing too.
    boolean isFloorMissing =
        source.floorClock > 0 && missingEntries.get(0).equals(source.listEntries().get(0));
    long firstClock =
        isFloorMissing ? Math.min(source.floorClock, clocks.getMin()) : clocks.getMin();
    long afterClock =
        entries.values().stream()
            .mapToLong(ChainHead::maxClock)
            .filter(clock -> clock < firstClock)
            .max()
            .orElse(0);
    return Optional.of(new ClockRange(afterClock, clocks.getMax()));
  }

  void removeEntry(Hash hash) {
    entries.remove(hash);
  }

  void addBatch(Batch batch) {
    PartitionGroup group = batch.header().group();
    if (group != null) {
      getPartitionHeads().addBatch(group, batch.header().maxClock());
      scopes.put(
          batch.hash(),
          new EntryScope(
              group.partitionId(), Math.min(batch.header().minClock(), batch.header().maxClock())));
      // The predecessor's segment can be entirely outside the subscription.
      int predecessorSegmentId = batch.header().segmentLink().predecessorSegmentId();
      if (predecessorSegmentId != SegmentLink.UNKNOWN_ID
          && group.predecessorPartitionId() != group.partitionId()) {
        getSegments().addBatch(predecessorSegmentId, batch.header().getPredecessorHead());
      }
    }
    if (batch.getSegmentId() != SegmentLink.UNKNOWN_ID) {
      getSegments().addBatch(batch.getSegmentId(), batch.toChainHead());
    }
    addEntry(batch.toChainHead());
  }

  /** Moves all entries but the latest into the floor. A restored site can continue any segment. */
  void retainLatestEntry() {
    retainEntries(1);
  }

  void addEntry(ChainHead entry) {
    entries.put(entry.hash(), entry);
    retainEntries(MAX_ENTRY_COUNT);
  }

  /** Moves all but the latest {@code entryCount} entries into the floor. */
  private void retainEntries(int entryCount) {
    while (entries.size() > entryCount) {
      ChainHead oldest = entries.values().iterator().next();
      entries.remove(oldest.hash());
      scopes.remove(oldest.hash());
      if (oldest.sequence() == 0) {
        raiseVersion1Floor(oldest.maxClock());
      } else {
        floorSequence = Math.max(floorSequence, oldest.sequence());
        floorClock = Math.max(floorClock, oldest.maxClock());
      }
    }
  }

  void raiseVersion1Floor(long clock) {
    version1FloorClock = Math.max(version1FloorClock, clock);
  }

  void addChain(AppliedChain other) {
    if (other.partitionHeads != null) {
      other.partitionHeads.listHeads().forEach(getPartitionHeads()::addHead);
      scopes.putAll(other.scopes);
    }
    if (hasSegments() || other.hasSegments()) {
      getSegments().addSegments(other.getSegments());
    }
    floorSequence = Math.max(floorSequence, other.floorSequence);
    floorClock = Math.max(floorClock, other.floorClock);
    raiseVersion1Floor(other.version1FloorClock);
    other.firstClocksByVersion.forEach(this::recordVersion);
    entries.putAll(other.entries);
    List<ChainHead> union =
        entries.values().stream().sorted(Comparator.comparingLong(ChainHead::maxClock)).toList();
    entries.clear();
    union.forEach(this::addEntry);
  }
}
