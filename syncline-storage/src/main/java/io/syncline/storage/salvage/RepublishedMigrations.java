package io.syncline.storage.salvage;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The migrations of a replaced file that a restored headquarters has published again. They have
 * other hashes and other residual edits, even if their files are the same.
 */
final class RepublishedMigrations {
  private final Replica replaced;
  private final Map<Long, Long> republishedHashes = new HashMap<>();
  private final Set<Integer> residualTableIds = new HashSet<>();

  private boolean hasSameDefinitions = true;

  /** Compares the chains up to {@code version}, which {@code schema} must know. */
  RepublishedMigrations(Replica replaced, ReplicaSchema schema, int version) {
    this.replaced = replaced;
    List<Migration> lostChain = replaced.getSchema().getMigrations();
    List<Migration> chain = schema.getMigrations();
    for (int index = 0; index < Math.min(version, lostChain.size()); index++) {
      Migration lost = lostChain.get(index);
      Migration republished = chain.get(index);
      if (!lost.getHash().equals(republished.getHash())) {
        hasSameDefinitions &=
            computeDefinitionHash(lost).equals(computeDefinitionHash(republished));
        republishedHashes.put(lost.getHash().high(), republished.getHash().high());
        for (Migration migration : List.of(lost, republished)) {
          migration
              .getResidualEffects()
              .tables()
              .forEach(use -> residualTableIds.add(use.tableId()));
          migration
              .getResidualEffects()
              .batches()
              .forEach(batch -> residualTableIds.add(batch.tableId()));
        }
      }
    }
  }

  private static Hash computeDefinitionHash(Migration migration) {
    Migration.Header header = new Migration.Header("", 0, false, Hash.ZERO, Hash.ZERO);
    return new Migration(header, migration.getSteps(), migration.getCatalog(), ResidualEffects.NONE)
        .getHash();
  }

  /** Returns whether the sealed edits of the replaced file mean the same in both chains. */
  boolean canTransferEdits() {
    return hasSameDefinitions && !hasEditOfResidualTable();
  }

  /** Returns the schema hash of each republished migration, by that of the lost one. */
  Map<Long, Long> getRepublishedHashes() {
    return republishedHashes;
  }

  /**
   * Returns whether a sealed batch of a lost version writes a table that residual statements use.
   * It followed their first run, but is dated before the second, which can also assign other keys.
   */
  private boolean hasEditOfResidualTable() {
    return !residualTableIds.isEmpty()
        && replaced
            .getDatabase()
            .queryList("SELECT sequence FROM _syncline_sealed", row -> row.getLong(0))
            .stream()
            .map(sequence -> replaced.getSealedBatches().listBatches(sequence - 1, 1).get(0))
            .filter(batch -> republishedHashes.containsKey(batch.header().schemaHash()))
            .flatMap(batch -> batch.readSectionSizes().stream())
            .anyMatch(section -> residualTableIds.contains(section.tableId()));
  }
}
