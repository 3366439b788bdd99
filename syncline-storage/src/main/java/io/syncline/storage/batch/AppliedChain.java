package io.syncline.storage.batch;

import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What a replica remembers of one site's applied batches: the latest {@link #MAX_ENTRY_COUNT} by
 * hash, and of the earlier ones only the greatest sequence and clock.
 *
 * <p>Layout, in varints: {@code floorSequence}, {@code floorClock}, {@code version1FloorClock};
 * then per entry, oldest first, the sequence, the 16 bytes of the hash, and the signed difference
 * from the previous clock. {@link #VERSIONS_MARKER} and pairs of a schema version and its first
 * clock can follow.
 */
final class AppliedChain {
  static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_VERSION_COUNT = 8;

  /** A padded varint 0, which no sequence is encoded as. */
  private static final byte[] VERSIONS_MARKER = {(byte) 0x80, 0};

  private final Map<Hash, ChainHead> entries = new LinkedHashMap<>();

  /** The clock of the site's first applied batch of each of its latest schema versions. */
  private final NavigableMap<Integer, Long> firstClocksByVersion = new TreeMap<>();

  private long floorSequence;
  private long floorClock;

  /** The floor of the entries of format version 1, whose sequence is unknown and stored as 0. */
  private long version1FloorClock;

  static AppliedChain decode(byte[] record) {
    ByteReader reader = new ByteReader(record);
    AppliedChain chain = new AppliedChain();
    chain.floorSequence = reader.readVarint();
    chain.floorClock = reader.readVarint();
    chain.version1FloorClock = reader.readVarint();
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
    }
    while (reader.hasRemaining()) {
      chain.recordVersion(reader.readInt("schemaVersion"), reader.readVarint());
    }
    return chain;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(floorSequence);
    writer.writeVarint(floorClock);
    writer.writeVarint(version1FloorClock);
    long clock = 0;
    for (ChainHead entry : entries.values()) {
      writer.writeVarint(entry.sequence());
      writer.writeFixed(entry.hash().high(), Long.BYTES);
      writer.writeFixed(entry.hash().low(), Long.BYTES);
      writer.writeSignedVarint(entry.maxClock() - clock);
      clock = entry.maxClock();
    }
    if (!firstClocksByVersion.isEmpty()) {
      writer.writeBytes(VERSIONS_MARKER);
      firstClocksByVersion.forEach(
          (version, firstClock) -> {
            writer.writeVarint(version);
            writer.writeVarint(firstClock);
          });
    }
    return writer.toByteArray();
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

  int getEntryCount() {
    return entries.size();
  }

  /** A floor of format version 1 makes it an upper bound. */
  long getMaxClock() {
    return entries.values().stream()
        .mapToLong(ChainHead::maxClock)
        .reduce(Math.max(floorClock, version1FloorClock), Math::max);
  }

  boolean containsHash(Hash hash) {
    return entries.containsKey(hash);
  }

  /**
   * Returns whether a batch other than {@code excludedHashes} can have a write at {@code clock}.
   */
  boolean mayContainClock(long clock, Set<Hash> excludedHashes) {
    return clock <= Math.max(floorClock, version1FloorClock)
        || entries.values().stream()
            .anyMatch(entry -> clock <= entry.maxClock() && !excludedHashes.contains(entry.hash()));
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
        source.entries.values().stream().limit(1).anyMatch(missingEntries::contains);
    return clock -> {
      boolean isUnknown = isFloorUnknown && clock <= source.floorClock;
      for (ChainHead entry : missingEntries) {
        Long predecessorClock = minClocksBySequence.get(entry.sequence() - 1);
        if (clock <= entry.maxClock() && predecessorClock != null && clock > predecessorClock) {
          return Delivery.MISSING;
        }
        isUnknown |= clock <= entry.maxClock() && predecessorClock == null;
      }
      return isUnknown ? Delivery.UNKNOWN : Delivery.COMMON;
    };
  }

  void removeEntry(Hash hash) {
    entries.remove(hash);
  }

  void addEntry(ChainHead entry) {
    entries.put(entry.hash(), entry);
    retainEntries(MAX_ENTRY_COUNT);
  }

  /** Moves all but the latest {@code entryCount} entries into the floor. */
  void retainEntries(int entryCount) {
    while (entries.size() > entryCount) {
      ChainHead oldest = entries.values().iterator().next();
      entries.remove(oldest.hash());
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
