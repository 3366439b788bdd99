package io.syncline.core.migration;

import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the statements that only headquarters ran have used. Sites list the late edits that those
 * statements missed.
 *
 * @param clock at least the clock of the statements' edits; a site's clock passes it on migrating
 * @param appliedClocks by site id, the clock of the last edit that headquarters had when they ran
 * @param batches the statements' edits, which every site merges in the migration's transaction;
 *     empty before format version 3, where they are ordinary edits of headquarters
 * @param keyStates what later migrations need to assign keys in the tables that the file changed
 */
public record ResidualEffects(
    List<TableUse> tables,
    long clock,
    Map<Integer, Long> appliedClocks,
    List<ResidualBatch> batches,
    List<KeyState> keyStates) {
  public static final ResidualEffects NONE = new ResidualEffects(List.of(), 0, Map.of(), List.of());

  /** Creates effects without {@link #keyStates}. */
  public ResidualEffects(
      List<TableUse> tables,
      long clock,
      Map<Integer, Long> appliedClocks,
      List<ResidualBatch> batches) {
    this(tables, clock, appliedClocks, batches, List.of());
  }

  /** Returns the hashes of the blocks of all {@link #batches}. */
  public List<Hash> listBlockHashes() {
    return batches.stream().flatMap(batch -> batch.blockHashes().stream()).toList();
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
      int tableId, Set<Integer> columnIds, Set<RowKey> keys, boolean hasUnlistedKeys) {}

  /**
   * How the file left a table with an INTEGER PRIMARY KEY.
   *
   * @param isCleared whether it ran a DELETE without a condition, and left no row
   * @param counter the declared AUTOINCREMENT counter, or 0
   * @param isCounterLowered whether {@code counter} was greater before the file, or continues a
   *     lowered one
   */
  public record KeyState(int tableId, boolean isCleared, long counter, boolean isCounterLowered) {}
}
