package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Writes a site's edits as a SQL script that repeats them on another site, as one transaction of
 * new edits. It uses the names of the site's schema version.
 */
public final class EditExporter {
  /** The start of every script. */
  public static final String FIRST_LINE = "-- Syncline export";

  private final Replica replica;
  private final PrintWriter output;
  private final Catalog catalog;
  private final SqlLiterals literals;
  private long editCount;
  private long lastEpochSecond = -1;

  /** The edits of a chunk are written in the order of {@code orderClock}. */
  private record TableEdit(Table table, RowState change, long orderClock) {
    TableEdit(Table table, RowState change) {
      this(table, change, change.getMaxClock());
    }
  }

  private EditExporter(Replica replica, PrintWriter output) {
    this.replica = replica;
    this.output = output;
    catalog = replica.getSchema().getCatalog();
    literals = new SqlLiterals(replica.getDatabase());
  }

  /**
   * Writes the edits that no depot has confirmed, and returns their count.
   *
   * @param includesUnreplicated whether to add those that no second depot is known to have
   */
  public static long exportEdits(
      Replica replica, boolean includesUnreplicated, PrintWriter output) {
    Database database = replica.getDatabase();
    checkSealable(replica);
    if (!replica.getOutbox().isEmpty()) {
      database.runInTransaction(
          () -> replica.getOutbox().reconcileRows(replica.getSchema().getCatalog()));
    }
    return database.callInSnapshot(
        () -> new EditExporter(replica, output).writeScript(includesUnreplicated));
  }

  private static void checkSealable(Replica replica) {
    Optional<String> obstacle = replica.getSchema().findSealObstacle();
    if (obstacle.isPresent()) {
      throw new SynclineException(
          "cannot export the edits, because " + obstacle.get() + "; run 'syncline repair' first");
    }
  }

  private long writeScript(boolean includesUnreplicated) {
    output.print(
        Text.format(
            """
            %s of site id %d, at schema version %d.
            -- Review it first: each statement overwrites the values that the other site has.
            """,
            FIRST_LINE, replica.getSiteId(), catalog.getVersion()));
    writeTriggerWarning();
    // The edits include the effects of every foreign key action that ran for their author.
    output.print("PRAGMA foreign_keys = OFF;\nBEGIN;\n");
    SealedBatches sealed = replica.getSealedBatches();
    long afterSequence = includesUnreplicated ? sealed.getReplicatedSequence() : Long.MAX_VALUE;
    sealed.forEachUnconfirmedBatch(
        afterSequence,
        batch -> {
          editCount += batch.header().editCount();
          batch.forEachChunk(this::writeChunk);
        });
    try (EditCursor edits = replica.getOutbox().readEdits(catalog)) {
      edits.forEachRemaining(
          edit -> {
            editCount++;
            writeEdit(new TableEdit(catalog.getTable(edit.tableId()), edit.change()));
          });
    }
    output.print("COMMIT;\nPRAGMA foreign_keys = ON;\n");
    return editCount;
  }

  private void writeTriggerWarning() {
    for (String name :
        replica
            .getDatabase()
            .queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'trigger'", row -> row.getString(0))) {
      if (!SqlText.isReservedName(name) && !SqlText.isLocalName(name)) {
        writeComment(
            "Trigger "
                + name
                + " will run again. Remove the statements below that repeat its inserts.");
      }
    }
  }

  /** A chunk has one folded edit per row, in key order. */
  private void writeChunk(Chunk chunk) {
    List<TableEdit> edits = new ArrayList<>();
    for (Section section : chunk.decodeSections()) {
      Table table = catalog.getTable(section.getTableId());
      Set<Integer> uniqueColumnIds = findUniqueColumnIds(table);
      section.forEachRow(
          row -> {
            // Another row can have taken a freed UNIQUE value before this row's last write.
            row.cells().stream()
                .filter(cell -> uniqueColumnIds.contains(cell.columnId()))
                .map(Cell::timestamp)
                .max(Comparator.naturalOrder())
                .filter(
                    time ->
                        time.clock() < row.getMaxClock()
                            && row.insertTime() == null
                            && row.deleteTime() == null)
                .ifPresent(time -> edits.add(new TableEdit(table, row, time.clock())));

            Timestamp deleteTime = row.deleteTime();
            if (deleteTime != null) {
              edits.add(new TableEdit(table, RowState.ofDelete(row.key(), deleteTime)));
            }
            if (deleteTime == null || row.isVisible()) {
              edits.add(
                  new TableEdit(
                      table, new RowState(row.key(), row.insertTime(), null, row.cells())));
            }
          });
    }
    edits.sort(Comparator.comparingLong(TableEdit::orderClock));
    edits.forEach(this::writeEdit);
  }

  private Set<Integer> findUniqueColumnIds(Table table) {
    return table.getUniqueConstraints().stream()
        .flatMap(
            constraint ->
                SchemaObject.find(replica.getDatabase(), "index", constraint.indexName()).stream())
        .flatMap(
            index ->
                table.getLiveColumns().stream().filter(column -> index.containsName(column.name())))
        .map(Column::id)
        .collect(Collectors.toSet());
  }

  private void writeEdit(TableEdit edit) {
    Table table = edit.table;
    RowState change = edit.change;
    long epochSecond = Timestamp.toEpochMillis(change.getMaxClock()) / 1_000;
    if (epochSecond != lastEpochSecond) {
      lastEpochSecond = epochSecond;
      writeComment(Instant.ofEpochSecond(epochSecond).toString());
    }
    Map<Column, Value> liveValues = new LinkedHashMap<>();
    Map<Column, Value> droppedValues = new LinkedHashMap<>();
    for (Cell cell : change.cells()) {
      Column column = table.getColumn(cell.columnId());
      if (!column.isDropped()) {
        liveValues.put(column, cell.requireValue());
      } else if (!table.getLineage().isContinued(column.id())) {
        droppedValues.put(column, cell.requireValue());
      }
    }
    addDerivedValues(table, change, liveValues);
    if (change.deleteTime() != null) {
      writeStatement(
          Text.format(
              "DELETE FROM %s WHERE %s;",
              quoteName(table), formatKeyCondition(table, change.key())),
          table.isDropped());
    } else if (change.insertTime() != null) {
      writeStatement(formatInsert(table, change.key(), liveValues), table.isDropped());
    } else if (!liveValues.isEmpty()) {
      writeStatement(formatUpdate(table, change.key(), liveValues), table.isDropped());
    }
    if (!droppedValues.isEmpty()) {
      writeStatement(formatUpdate(table, change.key(), droppedValues), true);
    }
  }

  /** A migration has converted the writes of hidden columns, and the table shows the results. */
  private void addDerivedValues(Table table, RowState change, Map<Column, Value> values) {
    List<Column> columns =
        table.getLineage().getDerivedColumns().stream()
            .filter(column -> !values.containsKey(column))
            .filter(
                column ->
                    change.insertTime() != null
                        || change.cells().stream()
                            .anyMatch(
                                cell -> table.getLineage().dependsOn(column.id(), cell.columnId())))
            .toList();
    if (columns.isEmpty() || table.isDropped()) {
      return;
    }
    try (TableRows rows = new TableRows(replica.getDatabase(), table)) {
      List<Value> storedValues = rows.findValues(change.key());
      columns.forEach(
          column ->
              values.put(
                  column,
                  storedValues == null
                      ? column.getFallbackValue()
                      : storedValues.get(table.getCellColumns().indexOf(column))));
    }
  }

  private String formatInsert(Table table, RowKey key, Map<Column, Value> values) {
    Map<Column, Value> row = mapKeyValues(table, key);
    row.putAll(values);
    return Text.format(
        "INSERT INTO %s(%s) VALUES (%s)\n  ON CONFLICT(%s) DO %s;",
        quoteName(table),
        joinColumns(row.keySet(), EditExporter::quoteName, ", "),
        joinColumns(
            row.keySet(),
            column -> literals.formatValue(Objects.requireNonNull(row.get(column))),
            ", "),
        joinColumns(table.getKeyColumns(), EditExporter::quoteName, ", "),
        values.isEmpty()
            ? "NOTHING"
            : "UPDATE SET "
                + joinColumns(
                    values.keySet(),
                    column -> quoteName(column) + " = excluded." + quoteName(column),
                    ", "));
  }

  private String formatUpdate(Table table, RowKey key, Map<Column, Value> values) {
    return Text.format(
        "UPDATE %s SET %s WHERE %s;",
        quoteName(table), formatEqualities(values, ", "), formatKeyCondition(table, key));
  }

  private String formatKeyCondition(Table table, RowKey key) {
    return formatEqualities(mapKeyValues(table, key), " AND ");
  }

  private String formatEqualities(Map<Column, Value> values, String separator) {
    return joinColumns(
        values.keySet(),
        column ->
            quoteName(column)
                + " = "
                + literals.formatValue(Objects.requireNonNull(values.get(column)))
                + (column.keyCollation() == Collation.BINARY
                    ? ""
                    : " COLLATE " + column.keyCollation()),
        separator);
  }

  private void writeStatement(String sql, boolean isDropped) {
    if (isDropped) {
      writeComment("Dropped by a migration: " + sql);
    } else {
      output.print(sql);
      output.print('\n');
    }
  }

  private void writeComment(String text) {
    text.lines().forEach(line -> output.print("-- " + line + "\n"));
  }

  private static Map<Column, Value> mapKeyValues(Table table, RowKey key) {
    Map<Column, Value> values = new LinkedHashMap<>();
    key.toStoredKey(table)
        .getValues()
        .forEach(value -> values.put(table.getKeyColumns().get(values.size()), value));
    return values;
  }

  private static String joinColumns(
      Collection<Column> columns, Function<Column, String> formatter, String separator) {
    return columns.stream().map(formatter).collect(Collectors.joining(separator));
  }

  private static String quoteName(Table table) {
    return SqlText.quoteIdentifier(table.getName());
  }

  private static String quoteName(Column column) {
    return SqlText.quoteIdentifier(column.name());
  }
}
