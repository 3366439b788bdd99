package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A local_* table that keeps the rows whose values a repair cannot record as edits. */
final class RowCopies {
  private final Database database;
  private final Table table;
  private final String copyName;
  private long rowCount;
  private boolean hasAllRows;
  private @Nullable RowKey lastKey;

  RowCopies(Database database, Table table, String namePrefix) {
    this.database = database;
    this.table = table;
    copyName = SchemaObject.findUnusedName(database, namePrefix + table.getName());
  }

  /** Copies the row, unless it is absent or was the last one copied. */
  void keepRow(RowKey key) {
    if (!hasAllRows && !key.equals(lastKey)) {
      lastKey = key;
      copyRows(
          table.getKeyColumns().stream()
              .map(
                  column ->
                      quoteIdentifier(column.name()) + " = ? COLLATE " + column.keyCollation())
              .collect(Collectors.joining(" AND ")),
          KeyVersions.toStoredValues(table, key).toArray());
    }
  }

  /** Call it before any {@link #keepRow}. */
  void keepAllRows() {
    hasAllRows = true;
    copyRows("1");
  }

  private void copyRows(String condition, Object... parameters) {
    String selectSql = "SELECT * FROM " + quoteIdentifier(table.getName()) + " WHERE ";
    if (database.queryLong("SELECT EXISTS (" + selectSql + condition + ")", parameters) == 0) {
      return;
    } else if (rowCount == 0) {
      database.executeScript(
          Text.format("CREATE TABLE %s AS %s0", quoteIdentifier(copyName), selectSql));
    }
    rowCount +=
        database.execute(
            Text.format("INSERT INTO %s %s%s", quoteIdentifier(copyName), selectSql, condition),
            parameters);
  }

  String getName() {
    return copyName;
  }

  long getRowCount() {
    return rowCount;
  }
}
