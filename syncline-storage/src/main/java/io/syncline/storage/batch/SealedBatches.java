package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The site's own batches, kept until enough depots hold them. A batch's receipt is the stream
 * position at which a depot last confirmed it. Bodies are read lazily, on the owner's thread.
 */
public final class SealedBatches {
  private static final String SELECT = "SELECT header, hash FROM _syncline_sealed ";
  private static final int NO_RECEIPT = -1;
  private static final long MAX_UNSTAGED_BYTES = 32 << 20;
  private static final String REPLICATED_SEQUENCE = "replicated_sequence";
  private static final String DELETED_HEAD = "deleted_head_";
  private static final String PARTITION_HEADS = "head_partitions";
  private static final String BRANCH_HEADS = "head_branches";
  private static final String HEAD_PARTITION_ID = "head_partition_id";

  private final Database database;
  private final BodyStore bodies;
  private final Metadata metadata;

  public SealedBatches(Database database) {
    this.database = database;
    this.bodies = new BodyStore(database);
    this.metadata = new Metadata(database);
  }

  public static void createTables(Database database) {
    BodyStore.createTables(database);
    FoldedClockStore.createTable(database);
    database.executeScript(
        """
        CREATE TABLE _syncline_sealed(sequence INTEGER PRIMARY KEY, hash BLOB NOT NULL,
          header BLOB NOT NULL, body_id INTEGER NOT NULL, body_size INTEGER NOT NULL,
          edit_count INTEGER NOT NULL, sealed_at INTEGER NOT NULL,
          receipt_stream INTEGER NOT NULL DEFAULT 0, receipt_offset INTEGER NOT NULL DEFAULT -1);
        CREATE INDEX _syncline_sealed_receipt ON _syncline_sealed(receipt_stream, receipt_offset)""");
  }

  /**
   * Returns whether {@code other} has applied the batches that this file has sealed and deleted
   * since. The last of them counts as applied if it is outside {@code subscription}.
   */
  public boolean areDeletedBatchesApplied(
      AppliedBatches other, int siteId, Subscription subscription) {
    Optional<BatchHeader> first = listBatches(0, 1).stream().map(Batch::header).findFirst();
    return !subscription.contains(
            first.map(BatchHeader::getPredecessorPartitionId).orElseGet(this::getHeadPartitionId))
        || other.isChainApplied(
            siteId, first.map(BatchHeader::getPredecessorHead).orElseGet(this::getChainHead));
  }

  public ChainHead getChainHead() {
    return new ChainHead(
        metadata.getLong("head_sequence"),
        metadata.findHash("head_hash").orElse(Hash.ZERO),
        metadata.getLong("head_clock"));
  }

  /** Returns false if this file's chain ends before {@code head}, or has another batch there. */
  public boolean canContain(ChainHead head) {
    ChainHead ownHead = getChainHead();
    return (ownHead.sequence() > head.sequence() || ownHead.hash().equals(head.hash()))
        && database.queryLong(
                "SELECT hash != ? FROM _syncline_sealed WHERE sequence = ?",
                head.hash(),
                head.sequence())
            == 0;
  }

  /** Returns the link of a batch that starts a segment after the chain head. */
  public SegmentLink getHeadLink() {
    ChainHead head = getChainHead();
    Optional<SegmentLink> retained =
        database.queryFirst(
            "SELECT header, hash, receipt_stream, max(0, receipt_offset) FROM _syncline_sealed WHERE sequence = ? AND hash = ?",
            row ->
                new SegmentLink(
                    bodies.mapBatch(row).getSegmentId(), true, row.getLong(2), row.getLong(3)),
            head.sequence(),
            head.hash());
    return retained.orElseGet(
        () ->
            metadata.findHash(DELETED_HEAD + "hash").equals(Optional.of(head.hash()))
                ? new SegmentLink(
                    (int) metadata.getLong(DELETED_HEAD + "segment"),
                    true,
                    metadata.getLong(DELETED_HEAD + "stream"),
                    metadata.getLong(DELETED_HEAD + "offset"))
                : SegmentLink.DETACHED);
  }

  /**
   * Returns the linker of the batches that follow the chain head. They also follow what this file
   * has applied from other copies of its site, {@code ownSiteId}.
   */
  public GroupLinker createLinker(int ownSiteId) {
    PartitionHeads knownHeads = readPartitionHeads();
    AppliedChain chain = new AppliedBatches(database).readChain(ownSiteId);
    chain.getPartitionHeads().listHeads().forEach(knownHeads::addHead);
    PartitionHeads branchHeads = findBranchHeads(chain);
    PartitionHeads heads = new PartitionHeads(new byte[0]);
    for (PartitionGroup.Link head : knownHeads.listHeads()) {
      // Receivers have no record of a forgotten batch that a later one of its partition has passed,
      // such as a backup's head or a duplicate that was applied again. They would await it.
      if (head.maxClock() > chain.getFloorClock()
          || head.maxClock() == knownHeads.getMaxClock(head.partitionId())
          || branchHeads.containsHead(head)
          || isUndeliveredBranch(head, chain, ownSiteId)) {
        heads.addHead(head);
      }
    }
    return new GroupLinker(heads, (int) metadata.getLong(HEAD_PARTITION_ID));
  }

  /**
   * Returns the heads of {@code chain} that another copy of this site has sealed, and that arrived
   * above the floor. A duplicate would have been recognized there, so each ends a branch, and stays
   * one when the floor passes it.
   */
  private PartitionHeads findBranchHeads(AppliedChain chain) {
    PartitionHeads ownHeads = readPartitionHeads();
    PartitionHeads recordedHeads = readHeads(BRANCH_HEADS);
    PartitionHeads branchHeads = new PartitionHeads(new byte[0]);
    chain.getPartitionHeads().listHeads().stream()
        .filter(head -> head.maxClock() < chain.getPartitionHeads().getMaxClock(head.partitionId()))
        .filter(head -> !ownHeads.containsHead(head))
        .filter(head -> head.maxClock() > chain.getFloorClock() || recordedHeads.containsHead(head))
        .forEach(branchHeads::addHead);
    return branchHeads;
  }

  /** Call it before each sealed batch raises the floor. */
  private void recordBranchHeads(int ownSiteId) {
    byte[] encoded = findBranchHeads(new AppliedBatches(database).readChain(ownSiteId)).encode();
    if (encoded.length > 0) {
      metadata.setValue(BRANCH_HEADS, encoded);
    } else {
      database.execute("DELETE FROM _syncline_meta WHERE name = ?", BRANCH_HEADS);
    }
  }

  /** Returns whether {@code head} is held, or ends a branch that no depot has confirmed. */
  private boolean isUndeliveredBranch(PartitionGroup.Link head, AppliedChain chain, int ownSiteId) {
    return !new QuarantinedBatchStore(database)
            .listBatchesEndingAt(new Timestamp(head.maxClock(), ownSiteId))
            .isEmpty()
        || (chain.getPartitionHeads().containsHead(head)
            && readPartitionHeads().containsHead(head)
            && findFirstUnacknowledgedBatch()
                .filter(first -> first.header().minClock() <= head.maxClock())
                .isPresent());
  }

  /** Unlike those of the applied chain, these heads outlast a change of the subscription. */
  private PartitionHeads readPartitionHeads() {
    return readHeads(PARTITION_HEADS);
  }

  private PartitionHeads readHeads(String name) {
    return new PartitionHeads(
        database
            .queryFirst(
                "SELECT value FROM _syncline_meta WHERE name = ?", row -> row.getBytes(0), name)
            .orElse(new byte[0]));
  }

  /**
   * Appends an envelope or notice that follows the chain head, and records it as applied. Returns
   * it with its final header.
   */
  Batch appendCarrier(Batch carrier, Catalog catalog, int partitionId, long nowMillis) {
    Batch marked = carrier.withHeader(carrier.header().withLevel5Prefix());
    Batch linked =
        catalog.isPartitioned()
            ? createLinker(carrier.header().siteId()).linkBatch(marked, partitionId, getHeadLink())
            : marked;
    appendBatch(linked, nowMillis);
    new AppliedBatches(database).recordApplied(List.of(linked));
    return linked;
  }

  /** Keeps the result of {@link #getHeadLink} beyond the deletion of the head's batch. */
  private void storeHeadLink() {
    SegmentLink link = getHeadLink();
    metadata.setValue(DELETED_HEAD + "hash", getChainHead().hash());
    metadata.setValue(DELETED_HEAD + "segment", link.predecessorSegmentId());
    metadata.setValue(DELETED_HEAD + "stream", link.receiptStreamId());
    metadata.setValue(DELETED_HEAD + "offset", link.receiptOffset());
  }

  /** Returns the partition of the batch at {@link #getChainHead}. */
  public int getHeadPartitionId() {
    return (int) metadata.getLong(HEAD_PARTITION_ID);
  }

  public boolean containsBatch(Batch batch) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_sealed WHERE sequence = ? AND hash = ?",
            batch.header().sequence(),
            batch.hash())
        != 0;
  }

  /** Returns the number of sealed edits that no depot has confirmed. */
  public long getUnacknowledgedEditCount() {
    return database.queryLong(
        "SELECT sum(edit_count) FROM _syncline_sealed WHERE receipt_stream = 0 AND receipt_offset = ?",
        NO_RECEIPT);
  }

  /** Of the first group without a receipt, returns the batch with the oldest edit. */
  public Optional<Batch> findFirstUnacknowledgedBatch() {
    return listRange(0, NO_RECEIPT - 1, NO_RECEIPT, 0, 1).stream()
        .flatMap(
            first -> Stream.concat(Stream.of(first), listLaterSiblings(first.header()).stream()))
        .min(Comparator.comparingLong(batch -> batch.header().minClock()));
  }

  /** Returns the retained batches of the group of {@code header} that follow it. */
  public List<Batch> listLaterSiblings(BatchHeader header) {
    PartitionGroup group = header.group();
    return group == null || group.laterSiblings().isEmpty()
        ? List.of()
        : database.queryList(
            SELECT + "WHERE sequence > ?1 AND sequence <= ?1 + ?2 ORDER BY sequence",
            bodies::mapBatch,
            header.sequence(),
            group.laterSiblings().size());
  }

  /** Returns retained batches in sequence order. */
  public List<Batch> listBatches(long afterSequence, int limit) {
    return database.queryList(
        SELECT + "WHERE sequence > ? ORDER BY sequence LIMIT ?",
        bodies::mapBatch,
        afterSequence,
        limit);
  }

  /** Returns, in sequence order, the batches whose receipt {@code depotVector} does not cover. */
  public List<Batch> listMissing(Map<Long, Long> depotVector, long afterSequence, int limit) {
    return listMissing(depotVector, Subscription.ALL, afterSequence, limit);
  }

  /**
   * Like {@link #listMissing(Map, long, int)}, within {@code subscription}. Of each stream of
   * another partition it reads one batch.
   */
  public List<Batch> listMissing(
      Map<Long, Long> depotVector, Subscription subscription, long afterSequence, int limit) {
    Predicate<Batch> isSubscribed = batch -> subscription.contains(batch.header().getPartitionId());
    return database.callInSnapshot(
        () -> {
          List<Batch> batches =
              new ArrayList<>(listRange(0, NO_RECEIPT - 1, NO_RECEIPT, afterSequence, limit));
          for (long streamId : listReceiptStreams()) {
            long offset = depotVector.getOrDefault(streamId, 0L);
            if (subscription.isAll()
                || listRange(streamId, offset, Long.MAX_VALUE, afterSequence, 1).stream()
                    .anyMatch(isSubscribed)) {
              batches.addAll(listRange(streamId, offset, Long.MAX_VALUE, afterSequence, limit));
            }
          }
          return batches.stream()
              .filter(isSubscribed)
              .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
              .limit(limit)
              .toList();
        });
  }

  /** Records that the batches in a sequence range end at or before {@code offset} of a stream. */
  public void recordReceipt(long firstSequence, long lastSequence, long streamId, long offset) {
    database.runInTransaction(
        () ->
            database.execute(
                "UPDATE _syncline_sealed SET receipt_stream = ?, receipt_offset = ? WHERE sequence BETWEEN ? AND ?",
                streamId,
                offset,
                firstSequence,
                lastSequence));
  }

  /** Returns the stream in the receipt of the batch at {@code sequence}. */
  public long getReceiptStreamId(long sequence) {
    return database.queryLong(
        "SELECT receipt_stream FROM _syncline_sealed WHERE sequence = ?", sequence);
  }

  /** Returns the sequence up to which several depots are known to hold the batches. */
  public long getReplicatedSequence() {
    return metadata.getLong(REPLICATED_SEQUENCE);
  }

  /** Records that several depots hold {@code replicatedVector}. */
  public void recordReplicated(Map<Long, Long> replicatedVector) {
    long knownSequence = getReplicatedSequence();
    long headSequence = getChainHead().sequence();
    List<Batch> missing = listMissing(replicatedVector, knownSequence, 1);
    long sequence = missing.isEmpty() ? headSequence : missing.get(0).header().sequence() - 1;
    if (sequence > knownSequence) {
      metadata.setValue(REPLICATED_SEQUENCE, sequence);
    }
  }

  /** Passes, in order, each batch that has no receipt or follows {@code afterSequence}. */
  public void forEachUnconfirmedBatch(long afterSequence, Consumer<Batch> consumer) {
    database.forEachRow(
        "SELECT sequence FROM _syncline_sealed WHERE receipt_offset = ? OR sequence > ? ORDER BY 1",
        row -> listBatches(row.getLong(0) - 1, 1).forEach(consumer),
        NO_RECEIPT,
        afterSequence);
  }

  /** Makes a batch count as unsent, so that it is pushed again. */
  public void clearReceipt(long sequence) {
    recordReceipt(sequence, sequence, 0, NO_RECEIPT);
  }

  /**
   * Deletes the batches sealed before a time whose receipt {@code replicatedVector} covers. Those
   * from a recent fork of the chain on stay, because they identify this file's branch.
   */
  public void deleteReplicated(Map<Long, Long> replicatedVector, long sealedBeforeMillis) {
    bodies.finishDeletion();
    long forkSequence = findForkSequence();
    for (long streamId : listReceiptStreams()) {
      // The oldest batches that fit one short transaction.
      String sequencesSql =
          """
          SELECT sequence FROM (
            SELECT sequence, sum(body_size) OVER (ORDER BY sequence) - body_size AS byte_count FROM (
              SELECT sequence, body_size FROM _syncline_sealed
              WHERE receipt_stream = ? AND receipt_offset BETWEEN 0 AND ? AND sealed_at < ? AND +sequence < ?
              ORDER BY receipt_offset, sequence LIMIT 1000))
          WHERE byte_count < 16 << 20""";
      long offset = replicatedVector.getOrDefault(streamId, 0L);
      while (database.queryLong(sequencesSql, streamId, offset, sealedBeforeMillis, forkSequence)
          != 0) {
        database.runInTransaction(this::storeHeadLink);
        deleteBatches(
            " FROM _syncline_sealed WHERE sequence IN (" + sequencesSql + ")",
            streamId,
            offset,
            sealedBeforeMillis,
            forkSequence);
      }
    }
  }

  /** Returns the least sequence that two remembered batches of this site have. */
  private long findForkSequence() {
    Set<Long> sequences = new HashSet<>();
    return listBatches(0, 1).stream()
        .flatMap(
            batch ->
                new AppliedBatches(database)
                    .readChain(batch.header().siteId()).listEntries().stream())
        .mapToLong(ChainHead::sequence)
        .filter(sequence -> sequence > 0 && !sequences.add(sequence))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Deletes all batches and the chain, for a copy that becomes another site. */
  public void clear() {

    deleteBatches(" FROM _syncline_sealed");
    bodies.deleteUnusedBodies(database::runInTransaction);
    new FoldedClockStore(database).clear();
    setChainHead(ChainHead.EMPTY);
    database.execute(
        "DELETE FROM _syncline_meta WHERE name IN (?, ?, ?)",
        PARTITION_HEADS,
        BRANCH_HEADS,
        HEAD_PARTITION_ID);
    metadata.setValue(REPLICATED_SEQUENCE, 0);
  }

  /** Appends {@code batch}, which follows the chain head, inside the caller's transaction. */
  public void appendBatch(Batch batch, long nowMillis) {
    insertBatch(batch, bodies.copyBatch(batch), nowMillis);
  }

  /**
   * Stores a large body ahead of {@link #appendStagedBatch}, in short transactions. Call {@link
   * #deleteUnusedBodies} afterwards.
   */
  public void stageBatch(Batch batch, Consumer<Runnable> transactionRunner) {
    if (needsStaging(batch)) {
      bodies.stageBody(batch, transactionRunner);
    }
  }

  /** Like {@link #appendBatch}, for a new batch. Stores whatever {@link #stageBatch} has not. */
  public void appendStagedBatch(Batch batch, long nowMillis) {
    insertBatch(
        batch,
        needsStaging(batch) ? bodies.completeStagedBody(batch) : bodies.copyBatch(batch),
        nowMillis);
  }

  /** Deletes the staged bodies that no batch has, unless the {@link StagingLock} is held. */
  public void deleteUnusedBodies(Consumer<Runnable> transactionRunner) {
    if (bodies.findUnusedBodyId().isPresent()) {
      StagingLock.runExclusiveIfFree(database, () -> bodies.deleteUnusedBodies(transactionRunner));
    }
  }

  public static boolean needsStaging(Batch batch) {
    return batch.body().getSize() > MAX_UNSTAGED_BYTES;
  }

  private void insertBatch(Batch batch, BodyStore.Reference stored, long nowMillis) {
    database.execute(
        """
        INSERT INTO _syncline_sealed(sequence, hash, header, body_id, body_size, edit_count, sealed_at)
        VALUES (?, ?, ?, ?, ?, ?, ?)""",
        batch.header().sequence(),
        batch.hash(),
        stored.header(),
        stored.bodyId(),
        batch.body().getSize(),
        batch.header().editCount(),
        nowMillis);
    new FoldedClockStore(database).addSealedBatch(batch);
    setChainHead(batch.toChainHead());
    PartitionGroup group = batch.header().group();
    if (group != null) {
      recordBranchHeads(batch.header().siteId());
      PartitionHeads heads = readPartitionHeads();
      heads.addBatch(group, batch.header().maxClock());
      metadata.setValue(PARTITION_HEADS, heads.encode());
      metadata.setValue(HEAD_PARTITION_ID, group.partitionId());
    }
  }

  /** Replaces the batches after {@code head}, which stay readable while {@code appender} runs. */
  void replaceBatches(ChainHead head, Runnable appender) {
    database.execute(
        "UPDATE _syncline_sealed SET sequence = -sequence WHERE sequence > ?", head.sequence());
    setChainHead(head);
    appender.run();
    deleteBatches(" FROM _syncline_sealed WHERE sequence < 0");
  }

  private void deleteBatches(String fromClause, Object... parameters) {
    database.runInTransaction(
        () ->
            database
                .queryList(
                    "DELETE" + fromClause + " RETURNING body_id", row -> row.getLong(0), parameters)
                .forEach(bodies::startDeletion));
    bodies.finishDeletion();
  }

  private List<Batch> listRange(
      long streamId, long afterOffset, long lastOffset, long afterSequence, int limit) {
    return database.queryList(
        SELECT
            + "INDEXED BY _syncline_sealed_receipt WHERE receipt_stream = ? AND receipt_offset > ?"
            + " AND receipt_offset <= ? AND sequence > ? ORDER BY sequence LIMIT ?",
        bodies::mapBatch,
        streamId,
        afterOffset,
        lastOffset,
        afterSequence,
        limit);
  }

  /** Returns the last receipt in each stream, with the partition of its batch. */
  public List<StreamHead> listReceiptHeads() {
    return listReceiptStreams().stream()
        .flatMap(
            streamId ->
                database
                    .queryFirst(
                        "SELECT header, hash, receipt_offset FROM _syncline_sealed WHERE receipt_stream = ? AND receipt_offset > 0 ORDER BY receipt_offset DESC LIMIT 1",
                        row ->
                            new StreamHead(
                                bodies.mapBatch(row).header().getPartitionId(),
                                streamId,
                                row.getLong(2)),
                        streamId)
                    .stream())
        .toList();
  }

  /** Lists distinct streams with one index seek each. */
  public List<Long> listReceiptStreams() {
    return database.queryList(
        """
        WITH RECURSIVE stream(id) AS (
          SELECT min(receipt_stream) FROM _syncline_sealed UNION ALL
          SELECT (SELECT min(receipt_stream) FROM _syncline_sealed WHERE receipt_stream > id)
          FROM stream WHERE id NOT NULL)
        SELECT id FROM stream WHERE id NOT NULL""",
        row -> row.getLong(0));
  }

  private void setChainHead(ChainHead head) {
    metadata.setValue("head_sequence", head.sequence());
    metadata.setValue("head_hash", head.hash());
    metadata.setValue("head_clock", head.maxClock());
  }
}
