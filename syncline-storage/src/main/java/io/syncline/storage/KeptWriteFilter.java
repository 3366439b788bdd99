package io.syncline.storage;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes from the export of an abandoned branch the writes that would replace a later one of the
 * kept branch, since the script gives them new timestamps. A value whose timestamp the kept site
 * has collected counts as written at its horizon. {@link ExportReplay} orders the script against
 * earlier replays.
 */
final class KeptWriteFilter {
  private final Catalog catalog;
  private final SqlLiterals literals;
  private final long horizonClock;
  private final int commonVersion;
  private final CurrentRows rows;
  private final Consumer<String> listener;

  /** {@code listener} receives a description of each removed write, with both values. */
  KeptWriteFilter(Replica abandoned, Replica kept, Consumer<String> listener) {
    this.listener = listener;
    catalog = kept.getSchema().getCatalog();
    literals = new SqlLiterals(kept.getDatabase());
    horizonClock = GarbageCollectionHorizon.readHorizon(kept.getDatabase()).clock();
    commonVersion = ForkedKeys.findCommonVersion(abandoned, kept);
    rows =
        kept.getDatabase()
            .callInTransaction(
                () -> {
                  kept.getOutbox().reconcileRows(catalog);
                  return new CurrentRows(kept);
                });
  }

  /** Returns the rest of {@code change}, whose greatest clock is 0 if no write remains. */
  RowState selectWrites(Table table, RowState change) {
    Table keptTable =
        table.getCreatedVersion() <= commonVersion
            ? catalog.getTable(table.getId())
            : catalog.findLiveTable(table.getName()).orElse(null);
    if (keptTable == null || keptTable.isDropped()) {
      return change;
    }
    RowState row = rows.readRow(keptTable, change.key());
    String rowName = table.getName() + " " + change.key();
    RowState emptyChange = RowState.ofUpdate(change.key(), List.of());
    Timestamp deleteTime = row.deleteTime();
    if (!row.isVisible()) {
      Timestamp insertTime = change.insertTime();
      if (insertTime == null
          || !change.isVisible()
          || findWriteClock(deleteTime) <= insertTime.clock()) {
        return change;
      }
      listener.accept(
          Text.format(
              "the INSERT of %s with the values %s; the other site has deleted it",
              rowName,
              change.cells().stream()
                  .map(cell -> literals.formatValue(cell.requireValue()))
                  .toList()));
      return emptyChange;
    }
    Timestamp changeDeleteTime = change.deleteTime();
    // As in a merge, a DELETE loses only to a later INSERT. It can be half of a key change.
    if (changeDeleteTime != null && findWriteClock(row.insertTime()) > changeDeleteTime.clock()) {
      listener.accept("the DELETE of " + rowName + "; the other site has inserted it later");
      changeDeleteTime = null;
    }
    List<Cell> cells = new ArrayList<>();
    for (Cell cell : change.cells()) {
      Column column = table.getColumn(cell.columnId());
      Optional<Cell> winner =
          row.cells().stream()
              .filter(
                  other ->
                      Math.max(findWriteClock(other.timestamp()), horizonClock)
                          > cell.timestamp().clock())
              .filter(
                  other ->
                      isAffected(keptTable, other.columnId(), column)
                          && !cell.requireValue().equals(other.value()))
              .findFirst();
      winner.ifPresent(
          other ->
              listener.accept(
                  Text.format(
                      "%s = %s in %s; the other site has %s",
                      column.name(),
                      literals.formatValue(cell.requireValue()),
                      rowName,
                      literals.formatValue(other.requireValue()))));
      if (winner.isEmpty() || change.isVisible()) { // An INSERT needs every column.
        cells.add(cell.withValue(winner.orElse(cell).value()));
      }
    }
    return new RowState(
        change.key(), change.isVisible() ? change.insertTime() : null, changeDeleteTime, cells);
  }

  private static long findWriteClock(@Nullable Timestamp time) {
    return time == null || Timestamp.isReplayClock(time.clock()) ? 0 : time.clock();
  }

  /** After the fork the branches assign ids independently, and the script uses names. */
  private boolean isAffected(Table keptTable, int keptColumnId, Column column) {
    return column.addedVersion() <= commonVersion
        ? keptColumnId == column.id() || keptTable.getLineage().replaces(keptColumnId, column.id())
        : SqlText.isSameName(keptTable.getColumn(keptColumnId).name(), column.name());
  }
}
