package io.syncline.storage.merge;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.row.StoredRows;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a change does to one row and to its row clock. It writes nothing: each result is a
 * function of the arguments and of the stored row, which it reads only if the clock is not enough.
 *
 * <p>A row is in one of three forms. Visible: the table holds the values and the clock only their
 * timestamps. Invisible: the clock holds the values that a later INSERT could reveal. Shadowed: a
 * merge met the row while it had unsealed edits, whose timestamps can still move back. The clock
 * then holds the whole merged row without those edits, and the table shows its join with them. In
 * every form the clock holds the values of hidden columns, from which {@link RowDeriver} derives.
 */
final class RowResolver {
  private final Table table;
  private final StoredRows storedRows;
  private final RowDeriver deriver;

  /**
   * The writes that one change requires.
   *
   * @param operation the write to the application's table, or null if the table stays as it is
   * @param clock the row's new clock
   * @param isShadowed whether the row has unsealed edits that {@code clock} excludes
   */
  record Resolution(@Nullable RowOperation operation, RowState clock, boolean isShadowed) {
    /** Returns whether {@code clock} must be stored with its values. */
    boolean hasValues() {
      return isShadowed || !clock.isVisible();
    }
  }

  RowResolver(Table table, StoredRows storedRows, RowDeriver deriver) {
    this.deriver = deriver;
    this.table = table;
    this.storedRows = storedRows;
  }

  /**
   * Resolves a change that the table does not show yet.
   *
   * @param clock the stored clock, or null if the row was never edited
   * @param unsealedEdits the join of the row's unsealed local edits, or null if it has none
   */
  Resolution resolveReceivedRow(
      RowState change, @Nullable RowState clock, @Nullable RowState unsealedEdits) {
    if (unsealedEdits != null) {
      RowState merged = loadValues(change.key(), clock).join(change);
      return new Resolution(diffRow(merged.join(unsealedEdits)), merged, true);
    }
    return clock == null ? resolveUneditedRow(change) : resolveEditedRow(change, clock);
  }

  /** Resolves this site's edits, which the table already shows, as they are sealed. */
  Resolution resolveSealedRow(RowState change, @Nullable RowState clock, boolean isShadowed) {
    // A local UPDATE proves that the row existed.
    RowState adopted = change.insertTime() == null ? change.withInsertTime(Timestamp.ZERO) : change;
    RowState merged = clock != null ? clock.join(change) : adopted;
    // Both calls report the expressions that fail on these edits; only an INSERT writes the key.
    if (merged.isVisible() && change.isVisible() && table.getLineage().hasDerivedColumns()) {
      deriver.deriveRow(merged);
    } else if (merged.isVisible()) {
      deriver.deriveUpdate(merged, change);
    }
    return new Resolution(null, merged, isShadowed);
  }

  /** Resolves a shadowed row under the current timestamps of its {@code unsealedEdits}. */
  Resolution resolveShadowedRow(RowState clock, @Nullable RowState unsealedEdits) {
    RowState shown = unsealedEdits != null ? clock.join(unsealedEdits) : clock;
    return new Resolution(diffRow(shown), clock, unsealedEdits != null);
  }

  /** A row without a clock was adopted at time zero if it is stored, and else never inserted. */
  private Resolution resolveUneditedRow(RowState change) {
    RowKey key = change.key();
    if (change.isVisible()) {
      return new Resolution(RowOperation.ofUpsert(key, deriveInsertedCells(change)), change, false);
    } else if (change.deleteTime() != null) {
      return new Resolution(RowOperation.ofDelete(key), change, false);
    }
    boolean needsWrite = !change.cells().isEmpty() && !table.getLineage().hasDerivedColumns();
    if (needsWrite ? storedRows.mayContainUpdatedRow(key) : storedRows.containsRow(key)) {
      return new Resolution(
          createUpdate(key, deriver.deriveUpdate(change, change)),
          change.withInsertTime(Timestamp.ZERO),
          false);
    }
    return new Resolution(null, change, false);
  }

  /** An adopted row keeps the columns that the INSERT's version lacks, unless it was deleted. */
  private List<Cell> deriveInsertedCells(RowState change) {
    if (change.deleteTime() != null) {
      return deriver.deriveRow(change);
    }
    List<Cell> cells = deriver.deriveUpdate(change, change);
    boolean mayLackDerivedCells =
        table.getLineage().hasDerivedColumns() && cells.size() < table.getCellColumns().size();
    return mayLackDerivedCells && !storedRows.containsRow(change.key())
        ? deriver.deriveRow(change)
        : cells;
  }

  private Resolution resolveEditedRow(RowState change, RowState clock) {
    RowKey key = change.key();
    if (!clock.isVisible()) {
      RowState merged = clock.join(change);
      return new Resolution(merged.isVisible() ? diffRow(merged) : null, merged, false);
    }
    if (!hasEqualTimestamp(clock, change)) {
      RowState merged = clock.join(change);
      if (Objects.equals(merged.deleteTime(), clock.deleteTime())) {
        return new Resolution(
            createUpdate(key, deriver.deriveUpdate(merged, change)), merged, false);
      } else if (!merged.isVisible() && merged.cells().isEmpty()) {
        return new Resolution(RowOperation.ofDelete(key), merged, false);
      }
    }
    // A tie is decided by value, and a write that outlives a DELETE needs its value kept.
    RowState merged = loadValues(key, clock).join(change);
    return new Resolution(diffRow(merged), merged, false);
  }

  /** Returns the smallest write that makes the table show {@code row}, whose cells have values. */
  private @Nullable RowOperation diffRow(RowState row) {
    List<Value> storedValues = storedRows.findValues(row.key());
    if (!row.isVisible()) {
      return storedValues == null ? null : RowOperation.ofDelete(row.key());
    }
    List<Cell> cells = deriver.deriveRow(row);
    if (storedValues == null) {
      return RowOperation.ofUpsert(row.key(), cells);
    }
    return createUpdate(
        row.key(),
        IntStream.range(0, cells.size())
            .filter(index -> !storedValues.get(index).equals(cells.get(index).value()))
            .mapToObj(cells::get)
            .toList());
  }

  private RowState loadValues(RowKey key, @Nullable RowState clock) {
    return RowValues.completeClock(table, key, clock, storedRows.findValues(key));
  }

  /** Returns null if none of {@code cells} has a value. */
  private static @Nullable RowOperation createUpdate(RowKey key, List<Cell> cells) {
    for (Cell cell : cells) {
      if (cell.value() != null) {
        return RowOperation.ofUpdate(key, cells);
      }
    }
    return null;
  }

  private static boolean hasEqualTimestamp(RowState clock, RowState change) {
    for (Cell cell : change.cells()) {
      Cell storedCell = clock.findCell(cell.columnId());
      if (storedCell != null && storedCell.timestamp().equals(cell.timestamp())) {
        return true;
      }
    }
    return false;
  }
}
