package io.syncline.core.migration;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the statements that only headquarters ran have used. Headquarters corrects the late edits
 * that those statements missed, or sites list them.
 *
 * @param clock at least the clock of the statements' edits and of every correction; a site's clock
 *     passes it on migrating
 * @param appliedClocks by site id, the clock of the last edit that headquarters had when they ran
 * @param batches the statements' edits, which every site merges in the migration's transaction;
 *     empty before format version 3, where they are ordinary edits of headquarters
 * @param keyStates what later migrations need to assign keys in the tables that the file changed
 * @param recipeBlockHashes the blocks of the {@link CorrectionRecipe}; empty if there is none
 * @param partitionClocks by partition id, the {@code appliedClocks} within it; empty unless the
 *     migration drops or replaces a table of a partitioned fleet
 * @param isConfirmed whether headquarters confirms the late edits that it has processed; needs
 *     feature level 5
 */
public record ResidualEffects(
    List<TableUse> tables,
    long clock,
    Map<Integer, Long> appliedClocks,
    List<ResidualBatch> batches,
    List<KeyState> keyStates,
    List<Hash> recipeBlockHashes,
    Map<Integer, Map<Integer, Long>> partitionClocks,
    boolean isConfirmed) {
  /** The number of clocks up to {@link #clock} that are reserved, one for each correction. */
  public static final long CORRECTION_CLOCK_COUNT = 1 << 22;

  public static final ResidualEffects NONE = new ResidualEffects(List.of(), 0, Map.of(), List.of());

  /** Creates effects without {@link #keyStates} and corrections. */
  public ResidualEffects(
      List<TableUse> tables,
      long clock,
      Map<Integer, Long> appliedClocks,
      List<ResidualBatch> batches) {
    this(tables, clock, appliedClocks, batches, List.of(), List.of(), Map.of(), false);
  }

  /** Returns the hashes of the blocks of all {@link #batches} and of the recipe. */
  public List<Hash> listBlockHashes() {
    return Stream.concat(
            batches.stream().flatMap(batch -> batch.blockHashes().stream()),
            recipeBlockHashes.stream())
        .toList();
  }

  /**
   * Returns the blocks that a site needs. The recipe has values of any partition, and only
   * headquarters reads it.
   */
  public List<Hash> listBlockHashes(Subscription subscription) {
    return subscription.isAll()
        ? listBlockHashes()
        : listBatches(subscription).stream()
            .flatMap(batch -> batch.blockHashes().stream())
            .toList();
  }

  public List<ResidualBatch> listBatches(Subscription subscription) {
    return batches.stream().filter(batch -> subscription.contains(batch.getPartitionId())).toList();
  }

  /**
   * Returns {@link #appliedClocks}, or the greatest {@link #partitionClocks} within {@code
   * subscription}.
   */
  public Map<Integer, Long> selectAppliedClocks(Subscription subscription) {
    if (subscription.isAll()) {
      return appliedClocks;
    }
    Map<Integer, Long> clocks = new TreeMap<>();
    for (int partitionId : subscription.getPartitionIds()) {
      partitionClocks
          .getOrDefault(partitionId, Map.of())
          .forEach((siteId, maxClock) -> clocks.merge(siteId, maxClock, Math::max));
    }
    return clocks;
  }

  public boolean isCorrectable() {
    return !recipeBlockHashes.isEmpty();
  }

  public Optional<TableUse> findTableUse(int tableId) {
    return tables.stream().filter(use -> use.tableId() == tableId).findFirst();
  }

  /** Returns whether {@code batch} edits one of the {@link #tables}. */
  public boolean usesTableOf(Batch batch) {
    return batch.readSectionSizes().stream()
        .anyMatch(section -> findTableUse(section.tableId()).isPresent());
  }

  /** Returns whether the statements ran without the edit at {@code editClock} of {@code siteId}. */
  public boolean isLate(int siteId, long editClock) {
    return siteId != Migration.RESIDUAL_SITE_ID
        && editClock > appliedClocks.getOrDefault(siteId, 0L);
  }

  /**
   * A table that the statements read or wrote. They miss every late INSERT and DELETE in it.
   *
   * @param columnIds the columns that they read or wrote; the sources of these are implied
   * @param keys the rows that they inserted or deleted
   * @param hasUnlistedKeys whether those rows were too many for {@code keys}, so every row counts
   */
  public record TableUse(
      int tableId, Set<Integer> columnIds, Set<RowKey> keys, boolean hasUnlistedKeys) {
    /**
     * Returns whether the statements miss a late UPDATE of {@code columnId} in the row {@code key}.
     *
     * @param table the table in the catalog of the migration
     */
    public boolean usesCell(Table table, RowKey key, int columnId) {
      return hasUnlistedKeys
          || keys.contains(key)
          || columnIds.stream()
              .anyMatch(
                  usedId -> usedId == columnId || table.getLineage().dependsOn(usedId, columnId));
    }
  }

  /**
   * The value that the file left in a declared AUTOINCREMENT counter.
   *
   * @param isCounterLowered whether the table has had a greater key
   */
  public record KeyState(int tableId, long counter, boolean isCounterLowered) {}
}
