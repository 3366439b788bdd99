package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import java.util.Optional;
import java.util.stream.Collectors;

/** A local copy of the rows in which a repair cannot tell a missed edit from an outdated value. */
final class SupersededRows {
  private final Database database;
  private final Table table;
  private final String copyName;
  private long rowCount;

  SupersededRows(Database database, Table table) {
    this.database = database;
    this.table = table;
    copyName = SchemaObject.findUnusedName(database, "local_superseded_" + table.getName());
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
        key.getValues().toArray());
  }

  Optional<String> describeRows() {
    return rowCount == 0
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "%,d rows of %s have later writes from other sites, which win; %s keeps this site's values",
                rowCount, table.getName(), copyName));
  }
}
