package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.stream.Collectors;

/** A local_* table that keeps the rows whose values a repair cannot record as edits. */
final class RowCopies {
  private final Database database;
  private final Table table;
  private final String copyName;
  private long rowCount;

  RowCopies(Database database, Table table, String namePrefix) {
    this.database = database;
    this.table = table;
    copyName = SchemaObject.findUnusedName(database, namePrefix + table.getName());
  }

  void keepRow(RowKey key) {
    String selectSql = "SELECT * FROM " + quoteIdentifier(table.getName());
    if (rowCount++ == 0) {
      database.executeScript(
          Text.format("CREATE TABLE %s AS %s WHERE 0", quoteIdentifier(copyName), selectSql));
    }
    String keyCondition =
        table.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()) + " = ? COLLATE " + column.keyCollation())
            .collect(Collectors.joining(" AND "));
    database.execute(
        Text.format(
            "INSERT INTO %s %s WHERE %s", quoteIdentifier(copyName), selectSql, keyCondition),
        KeyVersions.toStoredValues(table, key).toArray());
  }

  String getName() {
    return copyName;
  }

  long getRowCount() {
    return rowCount;
  }
}
