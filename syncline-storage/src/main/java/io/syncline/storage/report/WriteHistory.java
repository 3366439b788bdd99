package io.syncline.storage.report;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Section;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.IgnoredWrites;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.Edit;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains what became of the writes in retained batches. Call it on one read snapshot. A returned
 * list is not held in memory, and is valid until the next call on the same connection.
 */
public final class WriteHistory {
  private final Database database;
  private final Catalog catalog;
  private final Map<Integer, Long> collectedClocksBySiteId = new HashMap<>();
  private final Map<Integer, Long> appliedClocksBySiteId = new HashMap<>();

  public WriteHistory(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /** What became of a write. */
  public enum Outcome {
    /** The table shows it. */
    CURRENT,
    /** A later write to the column, or a later INSERT after this DELETE, replaced it. */
    SUPERSEDED,
    /** The row was deleted, before or after the write. */
    DELETED,
    /** The column or table was dropped, or a transform ignores the value. */
    DROPPED,
    /**
     * This replica has applied the write, but has collected the timestamps that tell its outcome.
     */
    APPLIED,
    /** This replica has not applied the write, or the row's INSERT. */
    PENDING
  }

  /**
   * One column of an edit, or the INSERT or DELETE itself if the edit has no values.
   *
   * @param winnerTimestamp the write or DELETE that replaced this one
   * @param winnerValue the value that the table shows instead
   */
  public record Write(
      String table,
      List<Value> key,
      Edit.Operation operation,
      Timestamp timestamp,
      @Nullable String column,
      @Nullable Value value,
      Outcome outcome,
      @Nullable Timestamp winnerTimestamp,
      @Nullable Value winnerValue) {}

  /** Returns the writes to one row, oldest first. {@code batches} passes each retained batch. */
  public List<Write> listRowWrites(Table table, RowKey key, Consumer<Consumer<Batch>> batches) {
    RowState current = table.isDropped() ? null : readCurrentRow(table, key);
    return SortedWrites.collectWrites(
        database,
        consumer -> {
          try (SqliteEvaluator evaluator = new SqliteEvaluator(table)) {
            IgnoredWrites ignored = new IgnoredWrites(table, evaluator);
            RowSearch search =
                new RowSearch(
                    table.getId(), key, row -> explainRow(table, row, current, ignored, consumer));
            batches.accept(batch -> batch.forEachChunk(search::addChunk));
            search.finishSearch();
          }
        });
  }

  /** Returns a site's writes that another site's edit, or a drop, has replaced, oldest first. */
  public List<Write> listLostWrites(int siteId, Consumer<Consumer<Batch>> batches) {
    return listLostWrites(List.of(siteId), batches);
  }

  /** Returns the lost writes of all {@code siteIds} in one list, oldest first. */
  public List<Write> listLostWrites(List<Integer> siteIds, Consumer<Consumer<Batch>> batches) {
    return SortedWrites.collectWrites(
        database,
        consumer -> siteIds.forEach(siteId -> forEachLostWrite(siteId, batches, consumer)));
  }

  private void forEachLostWrite(
      int siteId, Consumer<Consumer<Batch>> batches, Consumer<Write> consumer) {
    int authorSiteId = Migration.getReportedSiteId(siteId);
    Consumer<Write> collector =
        write -> {
          Timestamp winner = write.winnerTimestamp();
          if (write.outcome() == Outcome.DROPPED
              || (winner != null && winner.siteId() != siteId && winner.siteId() != authorSiteId)) {
            consumer.accept(write);
          }
        };
    batches.accept(
        batch -> {
          if (batch.header().siteId() == siteId
              && batch.header().requiredVersion() <= catalog.getVersion()) {
            batch.forEachChunk(
                chunk ->
                    chunk.decodeSections().forEach(section -> explainSection(section, collector)));
          }
        });
  }

  /** The keys of a section ascend, so one statement and one clock cursor serve all its rows. */
  private void explainSection(Section section, Consumer<Write> consumer) {
    Table table = catalog.getTable(section.getTableId());

    RowClocks.Cursor clocks = new RowClocks(database).openCursor(table);
    try (TableRows rows = new TableRows(database, table);
        SqliteEvaluator evaluator = new SqliteEvaluator(table)) {
      IgnoredWrites ignored = new IgnoredWrites(table, evaluator);
      section.forEachRow(
          row -> {
            RowState current =
                table.isDropped() ? null : rows.loadValues(row.key(), clocks.findClock(row.key()));
            explainRow(table, row, current, ignored, consumer);
          });
    }
  }

  /** {@code current} is null if the table was dropped. */
  private void explainRow(
      Table table,
      RowState row,
      @Nullable RowState current,
      IgnoredWrites ignored,
      Consumer<Write> consumer) {
    for (Edit edit : Edit.unfoldRow(catalog, table.getId(), row)) {
      if (edit.values().isEmpty()) {
        consumer.accept(explainWrite(table, edit, null, current, ignored));
      }
      for (Cell cell : row.cells()) {
        if (cell.timestamp().equals(edit.timestamp())) {
          consumer.accept(explainWrite(table, edit, cell, current, ignored));
        }
      }
    }
  }

  public RowState readCurrentRow(Table table, RowKey key) {
    try (TableRows rows = new TableRows(database, table)) {
      return rows.loadValues(key, new RowClocks(database).findClock(table, key));
    }
  }

  /** Returns whether the write at {@code time} is applied and precedes the horizon. */
  private boolean isCollected(Timestamp time) {
    return time.clock()
        <= collectedClocksBySiteId.computeIfAbsent(
            time.siteId(),
            siteId ->
                Math.min(
                    GarbageCollectionHorizon.readHorizon(database).clock() - 1,
                    siteId == Migration.RESIDUAL_SITE_ID
                        ? Long.MAX_VALUE
                        : getMaxAppliedClock(siteId)));
  }

  private long getMaxAppliedClock(int siteId) {
    return appliedClocksBySiteId.computeIfAbsent(siteId, new AppliedBatches(database)::getMaxClock);
  }

  /** Returns the latest cell of the column, its predecessors and its successors in transforms. */
  private static @Nullable Cell findWinningCell(Table table, RowState row, int columnId) {
    ColumnLineage lineage = table.getLineage();
    return row.cells().stream()
        .filter(
            cell ->
                cell.columnId() == columnId
                    || lineage.replaces(cell.columnId(), columnId)
                    || lineage.replaces(columnId, cell.columnId()))
        .max(Comparator.comparing(Cell::timestamp).thenComparingInt(Cell::columnId))
        .orElse(null);
  }

  /**
   * Returns the live column that has the values of {@code column} in the rows that a corrected
   * UPDATE has left unchanged; null if no such statement has ended {@code column}.
   */
  private static @Nullable Column findCorrectedSuccessor(Table table, Column column) {
    if (table.isDropped()
        || table.getLineage().isContinued(column.id())
        || !table.isConsumed(column.id())) {
      return null;
    }
    return table.getLiveColumns().stream()
        .filter(live -> table.getLineage().dependsOn(live.id(), column.id()))
        .filter(live -> SqlText.isSameName(live.name(), column.name()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a DELETE that no correction has undone hides the applied {@code edit}. */
  private boolean isDeleted(Table table, Edit edit, @Nullable Cell cell, RowState current) {
    Timestamp deleteTime = current.deleteTime();
    Timestamp insertTime = current.insertTime();
    Timestamp time = edit.timestamp();
    if (deleteTime == null) {
      return false;
    } else if (time.isAfter(deleteTime)) {
      return !current.isVisible()
          && (Migration.isReservedSiteId(time.siteId())
              || time.clock() <= getMaxAppliedClock(time.siteId()));
    }
    return insertTime == null
        || !current.isVisible()
        || !Migration.isReservedSiteId(deleteTime.siteId())
        || !CorrectionConfirmations.isCorrection(insertTime.siteId())
        || (cell != null && findWinningCell(table, current, cell.columnId()) == null);
  }

  /**
   * Returns whether {@code shown} is a correction that has sent the value of {@code cell} again.
   */
  private static boolean isRestoredByCorrection(Cell cell, Cell shown) {
    return CorrectionConfirmations.isCorrection(shown.timestamp().siteId())
        && shown.timestamp().isAfter(cell.timestamp())
        && cell.requireValue().equals(shown.value());
  }

  private Write explainWrite(
      Table table,
      Edit edit,
      @Nullable Cell cell,
      @Nullable RowState current,
      IgnoredWrites ignored) {
    Column column = cell == null ? null : table.findColumn(cell.columnId());
    Outcome outcome = Outcome.PENDING;
    Timestamp winnerTimestamp = null;
    Value winnerValue = null;
    Column successor = column == null ? null : findCorrectedSuccessor(table, column);
    if (current == null
        || (column != null && successor == null && !table.getLineage().isContinued(column.id()))) {
      outcome = Outcome.DROPPED;
    } else if (edit.operation() == Edit.Operation.DELETE) {
      if (!edit.timestamp().isAfter(current.deleteTime())) {
        outcome = current.isVisible() ? Outcome.SUPERSEDED : Outcome.CURRENT;
        winnerTimestamp = current.isVisible() ? current.insertTime() : null;
      }
    } else if (isDeleted(table, edit, cell, current)) {
      outcome = Outcome.DELETED;
      winnerTimestamp = current.deleteTime();
    } else if (current.isVisible() && cell != null && successor != null) {
      Cell shown = current.findCell(successor.id());
      Cell winner =
          Stream.of(findWinningCell(table, current, cell.columnId()), shown)
              .filter(Objects::nonNull)
              .filter(
                  other ->
                      other.timestamp().siteId() != 0
                          && !Migration.isReservedSiteId(other.timestamp().siteId()))
              .filter(
                  other ->
                      other.columnId() == successor.id()
                          || other.timestamp().isAfter(cell.timestamp()))
              .reduce((earlier, later) -> later)
              .orElse(null);
      if (winner != null) {
        outcome = Outcome.SUPERSEDED;
        winnerTimestamp = winner.timestamp();
        winnerValue = shown == null ? null : shown.value();
      } else {
        outcome =
            shown != null && cell.requireValue().equals(shown.value())
                ? Outcome.CURRENT
                : Outcome.DROPPED;
      }
    } else if (current.isVisible()) {
      Cell shown = cell == null ? null : findWinningCell(table, current, cell.columnId());
      if (cell == null
          || (shown != null && cell.withReplacedTime(shown.replacedTime()).equals(shown))
          || (shown != null && isRestoredByCorrection(cell, shown))) {
        outcome =
            cell != null && ignored.isIgnored(current, cell) ? Outcome.DROPPED : Outcome.CURRENT;
      } else if (shown != null && !cell.timestamp().isAfter(shown.timestamp())) {
        outcome = Outcome.SUPERSEDED;
        winnerTimestamp = shown.timestamp();
        winnerValue = shown.value();
      }
    }
    if (outcome == Outcome.PENDING && isCollected(edit.timestamp())) {
      outcome = Outcome.APPLIED;
    }
    String columnName =
        cell == null ? null : column == null ? "#" + cell.columnId() : column.name();
    return new Write(
        edit.table(),
        edit.key(),
        edit.operation(),
        edit.timestamp(),
        columnName,
        cell == null ? null : cell.value(),
        outcome,
        winnerTimestamp,
        winnerValue);
  }
}
