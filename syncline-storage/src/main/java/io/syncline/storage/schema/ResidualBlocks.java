package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A replica's copy of the blocks of each unapplied migration's residual batches. They share the
 * table of {@link StagedEdits}, and are deleted with them.
 */
public final class ResidualBlocks {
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

  /** Copies the missing blocks that {@code blockFinder} has, each in a short transaction. */
  public void copyMissingBlocks(Migration migration, Function<Hash, Optional<byte[]>> blockFinder) {
    for (Hash hash : listMissingHashes(migration)) {
      blockFinder.apply(hash).ifPresent(block -> addBlockUnlessApplied(migration, block));
    }
  }

  private void addBlockUnlessApplied(Migration migration, byte[] block) {
    Runnable insertion =
        () -> {
          if (new MigrationStore(database).getAppliedVersion() < migration.getVersion()) {
            addBlock(migration, block);
          }
        };
    database.runWithoutFsync(() -> database.runInTransaction(insertion));
  }

  /** Fails unless every block is stored. Deletes damaged ones, so that they are copied again. */
  void checkBlocks(Migration migration) {
    for (Hash hash : migration.getResidualEffects().listBlockHashes()) {
      if (findBlock(migration, hash)
          .filter(block -> !Hash.compute(block).equals(hash))
          .isPresent()) {
        database.execute(
            "DELETE FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash = ?",
            migration.getHash(),
            hash);
      }
    }
    int missingCount = listMissingHashes(migration).size();
    // Another process deletes the blocks when it applies the migration.
    if (missingCount > 0
        && new MigrationStore(database).getAppliedVersion() < migration.getVersion()) {
      throw new MissingBlocksException(migration, missingCount);
    }
  }

  /** Returns the batches of each unapplied migration whose blocks are all stored. */
  public List<Batch> openPendingBatches(ReplicaSchema schema) {
    return IntStream.rangeClosed(schema.getVersion() + 1, schema.getLatestVersion())
        .mapToObj(version -> schema.findMigration(version).orElseThrow())
        .filter(migration -> listMissingHashes(migration).isEmpty())
        .flatMap(migration -> openBatches(migration).stream())
        .toList();
  }

  /** Returns the batches of {@code migration}, which are readable until its blocks are deleted. */
  List<Batch> openBatches(Migration migration) {
    return migration.getResidualEffects().batches().stream()
        .map(batch -> batch.openBatch(hash -> findBlock(migration, hash)))
        .toList();
  }

  private List<Hash> listMissingHashes(Migration migration) {
    Set<Hash> storedHashes =
        Set.copyOf(
            database.queryList(
                "SELECT block_hash FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash NOT NULL",
                row -> row.getHash(0),
                migration.getHash()));
    return migration.getResidualEffects().listBlockHashes().stream()
        .filter(hash -> !storedHashes.contains(hash))
        .toList();
  }

  /** A migration cannot be applied yet, because this site lacks some of its rows. */
  static final class MissingBlocksException extends SynclineException {
    private static final long serialVersionUID = 1;

    MissingBlocksException(Migration migration, int missingCount) {
      super(
          Text.format(
              "migration %s waits for %d blocks of its rows; sync with a depot that has applied it",
              migration, missingCount));
    }
  }
}
