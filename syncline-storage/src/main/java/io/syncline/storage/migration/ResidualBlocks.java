package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A replica's copy of the blocks of each unapplied migration's residual batches. They share the
 * table of {@link StagedEdits}, and are deleted with them.
 */
public final class ResidualBlocks {
  private static final int BLOCKS_PER_TRANSACTION = 8;

  private final Database database;

  public ResidualBlocks(Database database) {
    this.database = database;
  }

  /** Adds the column that format version 2 lacks, unless it exists. */
  public static void extendTable(Database database) {
    if (database.queryLong(
            "SELECT 1 FROM pragma_table_info('_syncline_staged_edit') WHERE name = 'block_hash'")
        == 0) {
      database.executeScript(
          """
          ALTER TABLE _syncline_staged_edit ADD block_hash BLOB;
          CREATE UNIQUE INDEX _syncline_staged_block ON _syncline_staged_edit(migration_hash, block_hash)""");
    }
  }

  /** Stores {@code block} for {@code migration}, and returns its hash. */
  public Hash addBlock(Migration migration, byte[] block) {
    Hash hash = Hash.compute(block);
    database.execute(
        "INSERT OR IGNORE INTO _syncline_staged_edit VALUES (NULL, ?, ?, 0, ?, ?)",
        migration.getVersion(),
        migration.getHash(),
        block,
        hash);
    return hash;
  }

  public Optional<byte[]> findBlock(Migration migration, Hash blockHash) {
    return database.queryFirst(
        "SELECT content FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash = ?",
        row -> row.getBytes(0),
        migration.getHash(),
        blockHash);
  }

  /** Copies the missing blocks that {@code blockFinder} has, in short transactions. */
  public void copyMissingBlocks(Migration migration, Function<Hash, Optional<byte[]>> blockFinder) {
    List<Hash> hashes = listMissingHashes(migration);
    for (int index = 0; index < hashes.size(); index += BLOCKS_PER_TRANSACTION) {
      List<byte[]> blocks =
          hashes.stream()
              .skip(index)
              .limit(BLOCKS_PER_TRANSACTION)
              .flatMap(hash -> blockFinder.apply(hash).stream())
              .toList();
      if (!blocks.isEmpty()) {
        addBlocksUnlessApplied(migration, blocks);
      }
    }
  }

  private void addBlocksUnlessApplied(Migration migration, List<byte[]> blocks) {
    Runnable insertion =
        () -> {
          if (new MigrationStore(database).getAppliedVersion() < migration.getVersion()) {
            blocks.forEach(block -> addBlock(migration, block));
          }
        };
    database.runWithoutFsync(() -> database.runInTransaction(insertion));
  }

  /** Returns whether this replica has each block of {@code migration} that it needs. */
  public boolean hasAllBlocks(Migration migration) {
    return listAwaitedHashes(migration).isEmpty();
  }

  /** Fails unless every block is stored. Deletes damaged ones, so that they are copied again. */
  void checkBlocks(Migration migration) {
    for (Hash hash : migration.getResidualEffects().listBlockHashes(getSubscription())) {
      if (findBlock(migration, hash)
          .filter(block -> !Hash.compute(block).equals(hash))
          .isPresent()) {
        database.execute(
            "DELETE FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash = ?",
            migration.getHash(),
            hash);
      }
    }
    int missingCount = listAwaitedHashes(migration).size();
    // Another process deletes the blocks when it applies the migration.
    if (missingCount > 0
        && new MigrationStore(database).getAppliedVersion() < migration.getVersion()) {
      throw new MissingBlocksException(migration, missingCount, describeSkip(migration));
    }
    for (ResidualBatch batch : listLostBatches(migration)) {
      new AppliedBatches(database).recordSkipped(Migration.RESIDUAL_SITE_ID, batch.hash());
    }
  }

  /**
   * A restored headquarters can regain a migration from subscribed devices. They have no recipe,
   * and only the blocks of their own partitions.
   */
  private List<Hash> listAwaitedHashes(Migration migration) {
    List<Hash> hashes = new ArrayList<>(listMissingHashes(migration));
    if (migration.getCatalog().isPartitioned()) {
      hashes.removeAll(migration.getResidualEffects().recipeBlockHashes());
      listLostBatches(migration).forEach(batch -> hashes.removeAll(batch.blockHashes()));
    }
    return hashes;
  }

  /** Returns the incomplete batches whose partition an operator has skipped. */
  private List<ResidualBatch> listLostBatches(Migration migration) {
    return streamIncompleteBatches(migration)
        .filter(
            batch ->
                new AppliedBatches(database)
                    .isSkipped(
                        Migration.AUTHOR_SITE_ID,
                        computeSkipHash(migration, batch.getPartitionId())))
        .toList();
  }

  /** Returns none in a fleet without partitions. */
  private Stream<ResidualBatch> streamIncompleteBatches(Migration migration) {
    Set<Hash> missingHashes =
        migration.getCatalog().isPartitioned()
            ? Set.copyOf(listMissingHashes(migration))
            : Set.of();
    return migration.getResidualEffects().batches().stream()
        .filter(batch -> batch.blockHashes().stream().anyMatch(missingHashes::contains));
  }

  private static Hash computeSkipHash(Migration migration, int partitionId) {
    return new Hash(migration.getHash().high(), partitionId);
  }

  /** Returns the advice for one partition whose blocks are awaited, or an empty text. */
  private String describeSkip(Migration migration) {
    List<ResidualBatch> lostBatches = listLostBatches(migration);
    Set<Integer> partitionIds =
        streamIncompleteBatches(migration)
            .filter(batch -> !lostBatches.contains(batch))
            .map(ResidualBatch::getPartitionId)
            .collect(Collectors.toSet());
    return new PartitionStore(database)
        .listNames().stream()
            .filter(name -> partitionIds.contains(Partitions.computeId(name)))
            .findFirst()
            .map(
                name ->
                    Text.format(
                        ", or sync a device of the partition '%s'. If no site has those rows, abandon them with `syncline skip`, headquarters as --site, and --batch %s",
                        name, computeSkipHash(migration, Partitions.computeId(name))))
            .orElse("");
  }

  /** Returns the batches of each unapplied migration whose blocks are all stored. */
  public List<Batch> openPendingBatches(ReplicaSchema schema) {
    return IntStream.rangeClosed(schema.getVersion() + 1, schema.getLatestVersion())
        .mapToObj(version -> schema.findMigration(version).orElseThrow())
        .filter(this::hasAllBlocks)
        .flatMap(migration -> openBatches(migration).stream())
        .toList();
  }

  /** Returns the batches of {@code migration}, which are readable until its blocks are deleted. */
  List<Batch> openBatches(Migration migration) {
    return listBatches(migration).stream()
        .map(batch -> batch.openBatch(hash -> findBlock(migration, hash)))
        .toList();
  }

  /** Returns the batches of {@code migration} that this site merges. */
  List<ResidualBatch> listBatches(Migration migration) {
    List<ResidualBatch> lostBatches = listLostBatches(migration);
    return migration.getResidualEffects().listBatches(getSubscription()).stream()
        .filter(batch -> !lostBatches.contains(batch))
        .toList();
  }

  private Subscription getSubscription() {
    return new PartitionStore(database).getSubscription();
  }

  private List<Hash> listMissingHashes(Migration migration) {
    Set<Hash> storedHashes =
        Set.copyOf(
            database.queryList(
                "SELECT block_hash FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash NOT NULL",
                row -> row.getHash(0),
                migration.getHash()));
    return migration.getResidualEffects().listBlockHashes(getSubscription()).stream()
        .filter(hash -> !storedHashes.contains(hash))
        .toList();
  }

  /** A migration cannot be applied yet, because this site lacks some of its rows. */
  static final class MissingBlocksException extends SynclineException {
    private static final long serialVersionUID = 1;

    MissingBlocksException(Migration migration, int missingCount, String advice) {
      super(
          Text.format(
              "migration %s waits for %d blocks of its rows; sync with a depot that has applied it%s",
              migration, missingCount, advice));
    }
  }
}
