package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.log.AppliedVectorStore;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Records which batches were applied, to skip duplicates and to apply each chain in order. Batches
 * are identified by hash because a restored site forks its chain.
 *
 * <p>Each site has one {@link AppliedChain} of bounded size. A batch that it has forgotten is
 * discarded only if its segment proves that it is a duplicate. Without that proof it applies again,
 * which changes no row.
 */
public final class AppliedBatches {
  /** A period of format version 1 is the clock without these low bits: about 70 minutes. */
  private static final int PERIOD_BITS = Timestamp.COUNTER_BITS + 22;

  private static final long IDLE_MILLIS = Duration.ofDays(35).toMillis();
  private static final int CHAINS_PER_TRANSACTION = 100;

  /**
   * The greatest clock of a merged snapshot that lacked a partition of this replica. Up to it, a
   * segment can have unapplied batches before applied ones.
   */
  private static final String PARTIAL_SNAPSHOT_CLOCK = "partial_snapshot_clock";

  private static final String CREATE_CHAIN_TABLE =
      "CREATE TABLE _syncline_chain(site_id INTEGER PRIMARY KEY, record BLOB NOT NULL)";

  private final Database database;

  /** The clocks above {@code afterClock}, up to {@code lastClock}. */
  public record ClockRange(long afterClock, long lastClock) {}

  public AppliedBatches(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(CREATE_CHAIN_TABLE);
    database.executeScript(
        "CREATE TABLE _syncline_skipped(site_id INTEGER, hash BLOB, PRIMARY KEY(site_id, hash)) WITHOUT ROWID");
    new AppliedVectorStore(database).createTables();
  }

  /** Converts the stored batches of format version 1, and its record of each applied batch. */
  public static void upgradeTables(Database database) {
    UnverifiedBatches.createTables(database);
    BodyStore.upgradeBatches(database, "_syncline_held");
    BodyStore.upgradeBatches(database, "_syncline_sealed");
    database.executeScript(CREATE_CHAIN_TABLE);
    Map<Integer, AppliedChain> chains = new TreeMap<>();
    database.forEachRow(
        "SELECT site_id, max(period) FROM _syncline_pruned GROUP BY 1",
        row ->
            chains
                .computeIfAbsent(row.getInt(0), siteId -> new AppliedChain())
                .raiseVersion1Floor(((row.getLong(1) + 1) << PERIOD_BITS) - 1));
    database.forEachRow(
        "SELECT site_id, hash, max_clock FROM _syncline_applied ORDER BY site_id, max_clock",
        row ->
            chains
                .computeIfAbsent(row.getInt(0), siteId -> new AppliedChain())
                .addEntry(new ChainHead(0, row.getHash(1), row.getLong(2))));
    chains.forEach(new AppliedBatches(database)::writeChain);
    database.executeScript("DROP TABLE _syncline_applied; DROP TABLE _syncline_pruned");
  }

  /** Returns whether {@code batch} is certainly applied. */
  public boolean isApplied(Batch batch) {
    return isApplied(batch, readChain(batch.header().siteId()));
  }

  private boolean isApplied(Batch batch, AppliedChain chain) {
    return chain.containsHash(batch.hash())
        || (chain.hasPassedInSegment(batch) && !mayBeInSegmentGap(batch));
  }

  /**
   * A segment applies in order, except after a skip, after a snapshot of fewer partitions, and for
   * the own batches that a restore carries over.
   */
  private boolean mayBeInSegmentGap(Batch batch) {
    int authorId = batch.header().siteId();
    Metadata metadata = new Metadata(database);
    return new AwaitedWrites(database).hasSkippedBatch(authorId)
        || batch.header().maxClock() <= metadata.getLong(PARTIAL_SNAPSHOT_CLOCK)
        || (authorId == metadata.getLong("site_id")
            && !new SealedBatches(database).containsBatch(batch));
  }

  /**
   * Returns {@code batches} without those that are applied, or precede an applied one in the list.
   *
   * @param batches each site's in chain order
   */
  public List<Batch> selectUnapplied(List<Batch> batches) {
    Map<Integer, AppliedChain> chains = new HashMap<>();
    Set<Hash> appliedPredecessors = new HashSet<>();
    Deque<Batch> unapplied = new ArrayDeque<>();
    for (int index = batches.size() - 1; index >= 0; index--) {
      Batch batch = batches.get(index);
      BatchHeader header = batch.header();
      AppliedChain chain = chains.computeIfAbsent(header.siteId(), this::readChain);
      boolean isForgotten = appliedPredecessors.contains(batch.hash());
      if (!isForgotten && !isApplied(batch, chain)) {
        unapplied.addFirst(batch);
      } else if (index > 0
          // The floor can have let a fork's batch apply without its predecessor.
          && (isForgotten || chain.isFloorHead(header.getPredecessorHead()))
          && batches.get(index - 1).header().siteId() == header.siteId()
          && batches.get(index - 1).hash().equals(header.predecessor())
          && !isSkipped(header.siteId(), header.predecessor())) {
        appliedPredecessors.add(header.predecessor());
      }
    }
    return List.copyOf(unapplied);
  }

  /**
   * Returns whether the predecessor is known to be applied, is skipped, does not exist or is
   * outside the subscription.
   */
  public boolean isPredecessorApplied(BatchHeader header) {
    if (header.sequence() == 1 || !isPredecessorSubscribed(header)) {
      return true;
    }
    AppliedChain chain = readChain(header.siteId());
    return chain.containsHash(header.predecessor())
        || (chain.coversHead(header.getPredecessorHead())
            && isOnAppliedBranch(header, chain)
            && !new QuarantinedBatchStore(database).contains(header.predecessor()))
        || isSkipped(header.siteId(), header.predecessor());
  }

  private boolean isPredecessorSubscribed(BatchHeader header) {
    PartitionGroup group = header.group();
    return group == null
        || new PartitionStore(database).getSubscription().contains(group.predecessorPartitionId());
  }

  /**
   * Returns whether a predecessor below the floor of {@code chain} is forgotten, and not a fork's
   * batch in transit. The chain of the residual batches has no forks.
   */
  private boolean isOnAppliedBranch(BatchHeader header, AppliedChain chain) {
    SegmentLink link = header.segmentLink();
    return header.siteId() == Migration.RESIDUAL_SITE_ID
        || chain.containsPredecessorSegment(header)
        || chain.isBelowVersion1Floor(header.getPredecessorHead())
        || (link.receiptOffset() > 0
            && getVector().getOffset(link.receiptStreamId()) >= link.receiptOffset())
        || new SealedBatches(database)
            .listBatches(header.sequence() - 1, 1).stream()
                .anyMatch(own -> own.header().equals(header));
  }

  /** Returns whether the batch at a {@link ChainHead#getForkClock} is applied. */
  public boolean isForkApplied(int siteId, long forkClock) {
    return readChain(siteId).coversFork(forkClock);
  }

  /**
   * Returns the greatest clock of the recent batches on other branches of this site's chain, or 0.
   * Another copy of the site sealed them, or this file did before a batch of its previous file
   * became the head.
   */
  public long findForkClock(int ownSiteId) {
    SealedBatches sealed = new SealedBatches(database);
    ChainHead head = sealed.getChainHead();
    AppliedChain chain = readChain(ownSiteId);
    if (chain.getMaxBatchClock() > head.maxClock()) {
      return chain.getMaxBatchClock();
    }
    List<ChainHead> entries = chain.listEntries();
    Map<Long, Long> countsBySequence =
        entries.stream().collect(Collectors.groupingBy(ChainHead::sequence, Collectors.counting()));
    return entries.stream()
        .filter(
            entry ->
                entry.sequence() > head.sequence()
                    || (countsBySequence.getOrDefault(entry.sequence(), 0L) > 1
                        && !sealed.canContain(entry)))
        .mapToLong(ChainHead::maxClock)
        .max()
        .orElse(0);
  }

  /** Returns whether the batch at {@code head} is applied, skipped or does not exist. */
  public boolean isChainApplied(int siteId, ChainHead head) {
    return head.sequence() == 0
        || readChain(siteId).coversHead(head)
        || isSkipped(siteId, head.hash());
  }

  /** Deletes the vector and the records of applied batches. Skip records stay. */
  public void clear() {
    database.executeScript("DELETE FROM _syncline_chain");
    new AppliedVectorStore(database).clearVector();
  }

  /** Records {@code batches}, each site's in chain order, with one write per site. */
  public void recordApplied(List<Batch> batches) {
    Map<Integer, AppliedChain> chains = new TreeMap<>();
    for (Batch batch : batches) {
      BatchHeader header = batch.header();
      AppliedChain chain = chains.computeIfAbsent(header.siteId(), this::readChain);
      chain.addBatch(batch);
      if (!batch.isEnvelope()) {
        chain.recordVersion(header.schemaVersion(), header.minClock());
      }
    }
    chains.forEach(this::writeChain);
  }

  /**
   * Keeps only the latest batch and the segments of each site other than {@code ownSiteId} that has
   * not written for 35 days. A forked chain stays, because any of its branches can continue. So
   * does a partitioned one, whose segments identify a repeated part of a group. Runs short
   * transactions, so call it outside one.
   */
  public void trimIdleChains(int ownSiteId, long nowMillis) {
    trimIdleChains(Set.of(ownSiteId), nowMillis);
  }

  /** Like {@link #trimIdleChains(int, long)}, but keeps the chains of all {@code keptSiteIds}. */
  public void trimIdleChains(Set<Integer> keptSiteIds, long nowMillis) {
    long maxClock = Timestamp.toClock(nowMillis - IDLE_MILLIS);
    List<Integer> siteIds = new ArrayList<>();
    forEachChain(
        (siteId, chain) -> {
          if (!keptSiteIds.contains(siteId)
              && chain.getEntryCount() > 1
              && chain.getMaxClock() < maxClock
              && chain.isLinear()
              && !chain.isPartitioned()) {
            siteIds.add(siteId);
          }
        });
    for (int index = 0; index < siteIds.size(); index += CHAINS_PER_TRANSACTION) {
      List<Integer> part =
          siteIds.subList(index, Math.min(siteIds.size(), index + CHAINS_PER_TRANSACTION));
      database.runInTransaction(() -> trimChains(part));
    }
  }

  /** Deletes from a snapshot the chains of the sites that have no batch in {@code subscription}. */
  public void retainChains(Subscription subscription) {
    Map<Integer, AppliedChain> chains = new TreeMap<>();
    forEachChain(
        (siteId, chain) -> {
          if (chain.retainPartitions(subscription)) {
            chains.put(siteId, chain);
          }
        });
    database.execute("DELETE FROM _syncline_chain");
    chains.forEach(this::writeChain);
  }

  /** Removes the record of an own batch that no other site has received. */
  void forgetBatch(Batch batch) {
    AppliedChain chain = readChain(batch.header().siteId());
    chain.removeEntry(batch.hash());
    writeChain(batch.header().siteId(), chain);
  }

  /** Returns whether the record is new. */
  public boolean recordSkipped(int siteId, Hash hash) {
    return database.execute("INSERT OR IGNORE INTO _syncline_skipped VALUES (?, ?)", siteId, hash)
        > 0;
  }

  /** Returns the record of the applied batches of {@code siteId}, for {@link #containsChain}. */
  public byte[] encodeChain(int siteId) {
    return readChain(siteId).encode();
  }

  /** Like {@link #encodeChain(int)}, for a replica with {@code subscription}. */
  public byte[] encodeChain(int siteId, Subscription subscription) {
    return readChain(siteId, subscription).encode();
  }

  private AppliedChain readChain(int siteId, Subscription subscription) {
    AppliedChain chain = readChain(siteId);
    if (!subscription.isAll()) {
      chain.retainPartitions(subscription);
    }
    return chain;
  }

  /** Returns whether every batch in another replica's {@code encodedChain} is applied here. */
  public boolean containsChain(int siteId, byte[] encodedChain) {
    return AppliedChain.decode(encodedChain).isContainedIn(readChain(siteId), true);
  }

  /**
   * Returns whether hashes prove that {@code other} has applied this file's batches of {@code
   * siteId}. The latest batch of each branch implies its predecessors.
   */
  public boolean isChainProvenIn(AppliedBatches other, int siteId) {
    AppliedChain otherChain = other.readChain(siteId);
    List<ChainHead> entries = readChain(siteId).listEntries();
    boolean isLinear = readChain(siteId).isLinear();

    return entries.stream().allMatch(otherChain::coversHead)
        && entries.stream()
            .skip(isLinear ? Math.max(0, entries.size() - 1) : 0)
            .allMatch(entry -> otherChain.containsHash(entry.hash()));
  }

  /**
   * Covers the batches of {@code ownSiteId} that {@code source} has applied, and that this file has
   * neither applied nor sealed. A batch that a restore has copied counts as missing while it is
   * held.
   */
  public Optional<ClockRange> findMissingClocks(Database source, int ownSiteId) {
    return readChain(ownSiteId)
        .findMissingClocks(
            new AppliedBatches(source).readChain(ownSiteId),
            entry ->
                database.queryLong(
                            "SELECT 1 FROM _syncline_sealed WHERE sequence = ? AND hash = ?",
                            entry.sequence(),
                            entry.hash())
                        != 0
                    && !new QuarantinedBatchStore(database).contains(entry.hash()));
  }

  /** Returns whether a batch of {@code schemaVersion} or a later one is applied. */
  public boolean hasBatchOfVersion(int schemaVersion) {
    return !findAuthorsOfVersion(schemaVersion).isEmpty();
  }

  /** Returns the ids of the sites with an applied batch of {@code schemaVersion} or a later one. */
  public Set<Integer> findAuthorsOfVersion(int schemaVersion) {
    Set<Integer> siteIds = new HashSet<>();
    forEachChain(
        (siteId, chain) ->
            chain
                .findVersion(Long.MAX_VALUE)
                .ifPresent(
                    version -> {
                      if (version >= schemaVersion) {
                        siteIds.add(siteId);
                      }
                    }));
    return siteIds;
  }

  /** Returns whether every edit is applied that headquarters had when it ran {@code migration}. */
  public boolean hasEarlierEdits(Migration migration) {
    return migration
        .getResidualEffects()
        .selectAppliedClocks(new PartitionStore(database).getSubscription())
        .entrySet()
        .stream()
        .allMatch(
            entry ->
                entry.getKey() == Migration.RESIDUAL_SITE_ID
                    || getMaxClock(entry.getKey()) >= entry.getValue());
  }

  public long getMaxClock(int siteId) {
    return readChain(siteId).getMaxClock();
  }

  /** Returns whether a batch other than {@code excludedHashes} can have a write at {@code time}. */
  public boolean mayContainWrite(Timestamp time, Set<Hash> excludedHashes) {
    return readChain(time.siteId()).mayContainClock(time.clock(), excludedHashes);
  }

  /** Returns, per partition id, the {@link #getMaxClocks} of that partition's batches. */
  public Map<Integer, Map<Integer, Long>> getMaxClocksByPartition() {
    Map<Integer, Map<Integer, Long>> clocks = new TreeMap<>();
    forEachChain(
        (siteId, chain) ->
            chain
                .getPartitionHeads()
                .listHeads()
                .forEach(
                    head ->
                        clocks
                            .computeIfAbsent(head.partitionId(), unused -> new TreeMap<>())
                            .merge(siteId, head.maxClock(), Math::max)));
    return clocks;
  }

  /** Like {@link #getMaxClocks()}, for the batches within {@code subscription}. */
  public Map<Integer, Long> getMaxClocks(Subscription subscription) {
    if (subscription.isAll()) {
      return getMaxClocks();
    }
    Map<Integer, Long> clocks = new TreeMap<>();
    getMaxClocksByPartition()
        .forEach(
            (partitionId, partitionClocks) -> {
              if (subscription.contains(partitionId)) {
                partitionClocks.forEach((siteId, clock) -> clocks.merge(siteId, clock, Math::max));
              }
            });
    return clocks;
  }

  /** Returns, per site id, the greatest clock of its applied batches. */
  public Map<Integer, Long> getMaxClocks() {
    Map<Integer, Long> clocks = new TreeMap<>();
    forEachChain((siteId, chain) -> clocks.merge(siteId, chain.getMaxClock(), Math::max));
    return clocks;
  }

  /**
   * Returns whether this file has merged a write that {@code source} has merged. The answer is
   * {@link Delivery#DATED} for a write after all applied batches of its author.
   */
  public Function<Timestamp, Delivery> compareWith(Database source) {
    Map<Integer, Long> maxClocks = getMaxClocks();
    Map<Integer, LongFunction<Delivery>> comparisons = new HashMap<>();
    return time -> {
      if (time.siteId() == 0) {
        return Delivery.COMMON;
      } else if (time.clock() > maxClocks.getOrDefault(time.siteId(), 0L)) {
        return Delivery.DATED;
      }
      return comparisons
          .computeIfAbsent(
              time.siteId(),
              siteId ->
                  readChain(siteId)
                      .compareWith(
                          new AppliedBatches(source)
                              .readChain(siteId, new PartitionStore(database).getSubscription())))
          .apply(time.clock());
    };
  }

  /** Returns, per stream, the offset up to which every batch is applied or held. */
  public VersionVector getVector() {
    return new AppliedVectorStore(database).readVector();
  }

  /** Raises the given streams' offsets. */
  public void advanceVector(Map<Long, Long> offsets) {
    new AppliedVectorStore(database).advanceVector(new VersionVector(offsets).listHeads());
  }

  /** Adds everything that another replica's file has recorded of the partitions that it holds. */
  public void copyFrom(Database source) {
    Subscription subscription = new PartitionStore(source).getSubscription();
    boolean isPartial = !subscription.covers(new PartitionStore(database).getSubscription());
    raisePartialSnapshotClock(new Metadata(source).getLong(PARTIAL_SNAPSHOT_CLOCK));
    new AppliedBatches(source)
        .forEachChain(
            (siteId, chain) -> {
              if (isPartial) {
                raisePartialSnapshotClock(chain.getMaxClock());
                chain.removeOtherPartitions(subscription);
              }
              chain.addChain(readChain(siteId));
              writeChain(siteId, chain);
            });
    source.forEachRow(
        "SELECT site_id, hash FROM _syncline_skipped",
        row -> recordSkipped(row.getInt(0), row.getHash(1)));
    new AppliedVectorStore(database)
        .advanceVector(new AppliedBatches(source).getVector().listHeadsAhead(getVector()));
    new AnnouncedCuts(database).copyFrom(source);
  }

  private void raisePartialSnapshotClock(long clock) {
    Metadata metadata = new Metadata(database);
    if (clock > metadata.getLong(PARTIAL_SNAPSHOT_CLOCK)) {
      metadata.setValue(PARTIAL_SNAPSHOT_CLOCK, clock);
    }
  }

  /** Returns the sites of which this file has applied a batch that {@code other} may lack. */
  public Set<Integer> findSitesMissingFrom(Database other) {
    AppliedBatches otherBatches = new AppliedBatches(other);
    // A floor also covers the batches of a fork, so it only confirms what the vectors imply.
    boolean isCovered = otherBatches.getVector().covers(getVector());

    Set<Integer> heldSiteIds =
        Set.copyOf(
            other.queryList("SELECT DISTINCT site_id FROM _syncline_held", row -> row.getInt(0)));
    Set<Integer> siteIds = new HashSet<>();
    forEachChain(
        (siteId, chain) -> {
          if (!chain.isContainedIn(
              otherBatches.readChain(siteId), isCovered && !heldSiteIds.contains(siteId))) {
            siteIds.add(siteId);
          }
        });
    return siteIds;
  }

  /** SQLite merges underfull pages after a DELETE, but not after an UPDATE. */
  private void trimChains(List<Integer> siteIds) {
    Map<Integer, AppliedChain> chains = new TreeMap<>();
    for (int siteId : siteIds) {
      chains.computeIfAbsent(siteId, this::readChain).retainLatestEntry();
      database.execute("DELETE FROM _syncline_chain WHERE site_id = ?", siteId);
    }
    chains.forEach(this::writeChain);
  }

  public boolean isSkipped(int siteId, Hash hash) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_skipped WHERE site_id = ? AND hash = ?", siteId, hash)
        != 0;
  }

  void forEachChain(BiConsumer<Integer, AppliedChain> consumer) {
    database.forEachRow(
        "SELECT site_id, record FROM _syncline_chain",
        row -> consumer.accept(row.getInt(0), AppliedChain.decode(row.getBytes(1))));
  }

  AppliedChain readChain(int siteId) {
    return database
        .queryFirst(
            "SELECT record FROM _syncline_chain WHERE site_id = ?",
            row -> AppliedChain.decode(row.getBytes(0)),
            siteId)
        .orElseGet(AppliedChain::new);
  }

  private void writeChain(int siteId, AppliedChain chain) {
    database.execute(
        "INSERT INTO _syncline_chain VALUES (?1, ?2) ON CONFLICT DO UPDATE SET record = ?2",
        siteId,
        chain.encode());
  }

  /**
   * Returns the greatest clock of each unreserved site id that can have a batch which follows
   * {@code knownClocks} and precedes {@code schemaVersion}.
   */
  public Map<Integer, Long> findOlderAuthors(Map<Integer, Long> knownClocks, int schemaVersion) {
    Map<Integer, Long> clocks = new HashMap<>();
    forEachChain(
        (siteId, chain) -> {
          if (!Migration.isReservedSiteId(siteId)
              && chain.mayHaveOlderBatch(knownClocks.getOrDefault(siteId, 0L), schemaVersion)) {
            clocks.put(siteId, chain.getMaxClock());
          }
        });
    return clocks;
  }

  /** Returns a test of whether an applied write is known to precede {@code schemaVersion}. */
  public Predicate<Timestamp> createOlderWriteTest(int schemaVersion) {
    Map<Integer, AppliedChain> chains = new HashMap<>();
    return time ->
        chains
                .computeIfAbsent(time.siteId(), this::readChain)
                .findVersion(time.clock())
                .orElse(schemaVersion)
            < schemaVersion;
  }
}
