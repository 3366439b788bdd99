package io.syncline.storage.row;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.RowChanges;
import io.syncline.pages.RowEditor;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.wal.WriteLockPoller;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Turns SQL on Syncline's own tables into input of the page writer, whose commit no SQL statement
 * can join. It runs the SQL under temporary triggers that note the changed keys, reads those rows,
 * and rolls back. Create and close it outside a transaction.
 */
public final class SqlChangeRecorder implements AutoCloseable {
  private static final Map<String, List<String>> IMAGES_BY_EVENT =
      new TreeMap<>(
          Map.of(
              "INSERT", List.of("NEW"), "UPDATE", List.of("OLD", "NEW"), "DELETE", List.of("OLD")));

  private final Database database;
  private final List<InternalTable> tables;

  /** A list of values is empty where the row does not exist. */
  private record RecordedRow(List<Value> key, List<Value> oldValues, List<Value> newValues) {}

  private record RecordedRows(InternalTable table, List<RecordedRow> rows) implements RowChanges {
    @Override
    public String getTableName() {
      return table.name();
    }

    @Override
    public List<String> getColumnNames() {
      return table.columnNames();
    }

    @Override
    public int getRowCount() {
      return rows.size();
    }

    @Override
    public List<Value> getKey(int rowIndex) {
      return rows.get(rowIndex).key();
    }

    @Override
    public void resolveRow(int rowIndex, RowEditor editor) {
      RecordedRow row = rows.get(rowIndex);
      int storedCount = editor.isStored() ? table.columnNames().size() : 0;
      if (!row.newValues().isEmpty()
          && !IntStream.range(0, storedCount)
              .mapToObj(editor::getValue)
              .toList()
              .equals(row.oldValues())) {
        throw new PageWriteAbortedException("another connection changed table " + table.name());
      }
      InternalRowSinks.replaceRow(editor, row.newValues());
    }
  }

  /** Needs no write lock. */
  public SqlChangeRecorder(Database database, Collection<InternalTable> tables) {
    this.database = database;
    this.tables = List.copyOf(tables);
    int keyWidth = tables.stream().mapToInt(table -> listKeyColumns(table).size()).max().orElse(1);
    StringBuilder script =
        new StringBuilder(
            "CREATE TEMP TABLE _syncline_changed(table_index, " + listSlots(keyWidth) + ");");
    for (int index = 0; index < this.tables.size(); index++) {
      appendTriggers(index, script);
    }
    runScript(script.toString());
  }

  /** Holds the write lock while {@code work} runs, and returns what it would have changed. */
  public List<RowChanges> recordChanges(Runnable work) {
    List<RecordedRows> changes = new ArrayList<>();
    database.runAndRollBack(
        () -> WriteLockPoller.beginWithPinnedSnapshot(database),
        () -> {
          database.runAndRollBack(
              () -> {
                work.run();
                database.forEachRow(
                    "SELECT DISTINCT table_index FROM temp._syncline_changed",
                    row -> changes.add(readChangedRows(row.getInt(0))));
              });
          changes.forEach(this::loadOldValues);
        });
    return List.copyOf(changes);
  }

  private void appendTriggers(int tableIndex, StringBuilder script) {
    InternalTable table = tables.get(tableIndex);
    List<String> keyColumns = listKeyColumns(table);
    IMAGES_BY_EVENT.forEach(
        (event, images) -> {
          script.append(
              Text.format(
                  "CREATE TEMP TRIGGER %1$s_%2$s AFTER %2$s ON main.%1$s BEGIN ",
                  table.name(), event));
          for (String image : images) {
            script.append(
                Text.format(
                    "INSERT INTO _syncline_changed(table_index, %s) VALUES (%d, %s.%s);",
                    listSlots(keyColumns.size()),
                    tableIndex,
                    image,
                    String.join(", " + image + ".", keyColumns)));
          }
          script.append(" END;");
        });
  }

  private RecordedRows readChangedRows(int tableIndex) {
    InternalTable table = tables.get(tableIndex);
    List<List<Value>> keys =
        database.queryList(
            Text.format(
                "SELECT DISTINCT %s FROM temp._syncline_changed WHERE table_index = ?",
                listSlots(listKeyColumns(table).size())),
            SqlChangeRecorder::readValues,
            tableIndex);
    return new RecordedRows(
        table,
        keys.stream()
            .map(key -> new RecordedRow(key, new ArrayList<>(), readRow(table, key)))
            .toList());
  }

  /** A deleted row is not compared, so a batch's body is not read. */
  private void loadOldValues(RecordedRows changes) {
    changes.rows().stream()
        .filter(row -> !row.newValues().isEmpty())
        .forEach(row -> row.oldValues().addAll(readRow(changes.table(), row.key())));
  }

  private List<Value> readRow(InternalTable table, List<Value> key) {
    return database
        .queryFirst(
            Text.format(
                "SELECT * FROM main.%s WHERE %s = ?",
                table.name(), String.join(" = ? AND ", listKeyColumns(table))),
            SqlChangeRecorder::readValues,
            key.toArray())
        .orElse(List.of());
  }

  private static List<Value> readValues(Statement row) {
    return IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList();
  }

  private static List<String> listKeyColumns(InternalTable table) {
    return table.keyColumnNames().isEmpty()
        ? List.of("rowid")
        : table.keyColumnNames().stream().map(SqlText::quoteIdentifier).toList();
  }

  private static String listSlots(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "key_" + index)
        .collect(Collectors.joining(", "));
  }

  /** One deferred transaction locks only the temporary database. */
  private void runScript(String script) {
    database.callInSnapshot(
        () -> {
          database.executeScript(script);
          return true;
        });
  }

  @Override
  public void close() {
    StringBuilder script = new StringBuilder();
    for (InternalTable table : tables) {
      IMAGES_BY_EVENT
          .keySet()
          .forEach(
              event -> script.append(Text.format("DROP TRIGGER temp.%s_%s;", table.name(), event)));
    }
    runScript(script + "DROP TABLE temp._syncline_changed");
  }
}
