package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.outbox.OutboxEditor.Operation;
import io.syncline.storage.outbox.OutboxEditor.Write;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Finds the unsealed edits that a DROP TABLE caused through a foreign key's ON DELETE action. A
 * tool that rebuilds a table with foreign keys enabled causes them, and nobody intends them.
 *
 * <p>DROP TABLE fires no trigger of the parent, so capture records its cascade as a statement on
 * the child table. That statement is recognized by its result: no row refers to the parent after
 * it.
 */
final class DropCascades {
  private static final long NOT_REFERRING = Long.MAX_VALUE;

  private final ReplicaSchema schema;
  private final Database database;
  private final ReferenceReplica reference;

  /** The outbox records of one cascade, including the writes that it caused in turn. */
  record Cascade(
      ForeignKey foreignKey,
      long afterSequence,
      long lastSequence,
      long wallMillis,
      long rowCount) {
    @Override
    public String toString() {
      return Text.format(
          "dropping table %s %s %,d rows of %s",
          foreignKey.parentName,
          foreignKey.deletesRows ? "deleted" : "changed",
          rowCount,
          foreignKey.child.getName());
    }
  }

  /** A foreign key of {@code child} whose parent was dropped or changed. */
  record ForeignKey(Table child, String parentName, boolean deletesRows, List<Column> columns) {}

  /** Without a row in {@code reference}, a row that was deleted counts as not referring. */
  DropCascades(ReplicaSchema schema, ReferenceReplica reference) {
    this.schema = schema;
    this.reference = reference;
    database = schema.getDatabase();
  }

  List<Cascade> findCascades() {
    if (schema.findDrift().isEmpty()) {
      return List.of();
    }
    return schema.getCatalog().getLiveTables().stream()
        .flatMap(table -> listForeignKeys(table).stream())
        .flatMap(foreignKey -> database.callInSnapshot(() -> findCascade(foreignKey)).stream())
        .toList();
  }

  private List<ForeignKey> listForeignKeys(Table child) {
    Map<Long, ForeignKey> foreignKeys = new LinkedHashMap<>();
    database.forEachRow(
        """
        SELECT id, "table", on_delete = 'CASCADE', "from" FROM pragma_foreign_key_list(?)
        WHERE on_delete IN ('CASCADE', 'SET NULL', 'SET DEFAULT')""",
        row -> {
          ForeignKey created =
              new ForeignKey(child, row.getString(1), row.getBoolean(2), new ArrayList<>());
          child.getColumns().stream()
              .filter(
                  column ->
                      !column.isDropped() && SqlText.isSameName(column.name(), row.getString(3)))
              .forEach(foreignKeys.computeIfAbsent(row.getLong(0), id -> created).columns::add);
        },
        child.getName());
    SchemaInspection inspection = schema.inspectSchema();
    return foreignKeys.values().stream()
        .filter(foreignKey -> !foreignKey.columns.isEmpty())
        .filter(
            foreignKey ->
                schema
                    .getCatalog()
                    .findLiveTable(foreignKey.parentName)
                    .filter(inspection::isIntact)
                    .isEmpty())
        .toList();
  }

  /** Of several statements that left no referring row, the largest is the cascade. */
  private Optional<Cascade> findCascade(ForeignKey foreignKey) {
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_referring(row_key BLOB PRIMARY KEY, sequence INTEGER) WITHOUT ROWID;
        DELETE FROM temp._syncline_referring""");
    boolean hasTrigger =
        SchemaObject.readApplicationObjects(database).stream()
            .anyMatch(
                object ->
                    object.isTrigger()
                        && !object.isLocal()
                        && object.belongsTo(foreignKey.child.getName()));
    Deque<Cascade> candidates = new ArrayDeque<>();
    new OutboxEditor(database, schema.getCatalog())
        .forEachWrite(
            0,
            Long.MAX_VALUE,
            write -> {
              boolean isAction =
                  write.table().getId() == foreignKey.child.getId()
                      && trackReference(foreignKey, write, candidates);
              Cascade last = candidates.peek();
              if (last != null
                  && last.wallMillis == write.wallMillis()
                  && (isAction || hasTrigger)) {
                candidates.pop();
                candidates.push(
                    new Cascade(
                        foreignKey,
                        last.afterSequence,
                        write.lastSequence(),
                        last.wallMillis,
                        last.rowCount + (isAction ? 1 : 0)));
              } else if (isAction) {
                candidates.push(
                    new Cascade(
                        foreignKey,
                        write.afterSequence(),
                        write.lastSequence(),
                        write.wallMillis(),
                        1));
              }
            });
    if (!candidates.isEmpty()) {
      discardByPresentRows(foreignKey, candidates);
    }
    return candidates.stream().max(Comparator.comparingLong(Cascade::rowCount));
  }

  /**
   * Notes since when the row refers to a parent, and returns whether the write can be the action.
   */
  private boolean trackReference(ForeignKey foreignKey, Write write, Deque<Cascade> candidates) {
    List<Column> written =
        foreignKey.columns.stream()
            .filter(column -> write.values().containsKey(column.id()))
            .toList();
    if (write.operation() == Operation.UPDATE && written.isEmpty()) {
      return false;
    }
    if (write.operation() != Operation.INSERT) {
      Cascade current =
          !candidates.isEmpty() && candidates.element().wallMillis == write.wallMillis()
              ? candidates.pop()
              : null;
      discardCandidates(
          candidates,
          findReferenceStart(write.key())
              .orElseGet(
                  () -> isReferringInReference(foreignKey, write.key()) ? -1 : NOT_REFERRING));
      Optional.ofNullable(current).ifPresent(candidates::push);
    }
    boolean isReferring =
        write.operation() != Operation.DELETE
            && written.stream()
                .noneMatch(column -> Value.NULL.equals(write.values().get(column.id())));
    database.execute(
        "REPLACE INTO temp._syncline_referring VALUES (?, ?)",
        write.key().getBytes(),
        isReferring ? write.lastSequence() : NOT_REFERRING);
    boolean resetsColumns =
        write.operation() == Operation.UPDATE
            && written.size() == write.values().size()
            && (!isReferring
                || written.stream()
                    .allMatch(
                        column -> column.defaultValue().equals(write.values().get(column.id()))));
    return write.parentTableId() == 0
        && (foreignKey.deletesRows ? write.operation() == Operation.DELETE : resetsColumns);
  }

  /**
   * A table that refers to itself was copied before the cascade, so its deleted rows are present.
   */
  private void discardByPresentRows(ForeignKey foreignKey, Deque<Cascade> candidates) {
    long[] minAndMaxStart = {NOT_REFERRING, 0};
    RowRecovery.forEachKey(
        database,
        foreignKey.child,
        foreignKey.columns.stream()
            .map(column -> quoteIdentifier(column.name()) + " NOT NULL")
            .collect(Collectors.joining(" AND ")),
        key -> {
          long startSequence = findReferenceStart(key).orElse(-1L);
          minAndMaxStart[0] = Math.min(minAndMaxStart[0], startSequence);
          minAndMaxStart[1] = Math.max(minAndMaxStart[1], startSequence);
        });
    if (minAndMaxStart[1] != NOT_REFERRING) {
      discardCandidates(candidates, minAndMaxStart[0]);
    }
  }

  /** Discards the statements that a row outlasted, which referred from {@code startSequence} on. */
  private static void discardCandidates(Deque<Cascade> candidates, long startSequence) {
    while (!candidates.isEmpty() && candidates.element().afterSequence >= startSequence) {
      candidates.pop();
    }
  }

  private Optional<Long> findReferenceStart(RowKey key) {
    return database.queryFirst(
        "SELECT sequence FROM temp._syncline_referring WHERE row_key = ?",
        row -> row.getLong(0),
        key.getBytes());
  }

  private boolean isReferringInReference(ForeignKey foreignKey, RowKey key) {
    return reference
        .findRow(foreignKey.child.getId(), key)
        .filter(
            row ->
                row.isVisible()
                    && row.cells().stream()
                        .noneMatch(
                            cell ->
                                Value.NULL.equals(cell.value())
                                    && foreignKey.columns.stream()
                                        .anyMatch(column -> column.id() == cell.columnId())))
        .isPresent();
  }
}
