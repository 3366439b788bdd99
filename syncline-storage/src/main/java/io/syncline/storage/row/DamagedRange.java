package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose row clocks a corrupt block can have held.
 *
 * @param afterKey the exclusive lower bound
 * @param lastKey the inclusive upper bound, or null if there is none
 */
public record DamagedRange(int tableId, RowKey afterKey, @Nullable RowKey lastKey) {
  public boolean containsRow(int rowTableId, RowKey key) {
    return rowTableId == tableId
        && key.compareTo(afterKey) > 0
        && (lastKey == null || key.compareTo(lastKey) <= 0);
  }
}
