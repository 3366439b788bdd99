package io.syncline.storage;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates a schema, its migrations, and single-row statements for any of its versions. */
final class RandomTables {
  private static final List<String> TYPES =
      List.of("", "TEXT", "INT", "REAL", "NUMERIC", "TEXT COLLATE NOCASE", "BLOB");

  private static final List<Key> KEYS =
      List.of(
          new Key("id INTEGER PRIMARY KEY", "", "id", "%d"),
          new Key("id INTEGER PRIMARY KEY AUTOINCREMENT", "", "id", "%d"),
          new Key("id INT NOT NULL PRIMARY KEY", "", "id", "%d - 9"),
          new Key("id TEXT NOT NULL PRIMARY KEY", "", "id", "'key of %d'"),
          new Key("id TEXT NOT NULL PRIMARY KEY COLLATE NOCASE", "", "id", "'Key%d'"),
          new Key("id REAL NOT NULL PRIMARY KEY", "", "id", "%d / 4.0"),
          new Key("id BLOB NOT NULL PRIMARY KEY", "", "id", "CAST(%d AS BLOB)"),
          new Key(
              "id INT NOT NULL, part TEXT NOT NULL",
              ", PRIMARY KEY(part DESC, id)",
              "id, part",
              "%1$d / 3, 'p' || (%1$d %% 3)"));

  private static final List<String> INDEXES =
      List.of(
          "(state)",
          "(state COLLATE NOCASE DESC, amount)",
          "(amount) WHERE amount > 3",
          "(code % 5, typeof(state))");

  private final Random random;
  private final int keyCount;
  private final List<TableShape> tables = new ArrayList<>();

  /** {@code valuesFormat} takes the number of a key. */
  private record Key(String columns, String constraint, String names, String valuesFormat) {}

  private record TableShape(String name, Key key, String columns, String options) {
    String formatDefinition(String tableName) {
      return Text.format(
          "CREATE TABLE %s(%s, %s%s)%s;", tableName, key.columns, columns, key.constraint, options);
    }
  }

  RandomTables(Random random) {
    this.random = random;
    keyCount = choose(List.of(8, 40, 300));
    for (int index = random.nextInt(4); index >= 0; index--) {
      Key key = choose(KEYS);
      tables.add(
          new TableShape(
              "t" + index,
              key,
              Text.format(
                  "state %s, amount %s, code INT%s, note TEXT DEFAULT 'none'%s",
                  choose(TYPES),
                  choose(TYPES),
                  choose(List.of("", "", " UNIQUE")),
                  choose(List.of("", "", ", twice AS (2 * code)", ", twice AS (2 * code) STORED"))),
              random.nextInt(3) == 0 && !key.columns.contains("AUTO") ? " WITHOUT ROWID" : ""));
    }
  }

  String generateSchema() {
    StringBuilder sql = new StringBuilder("CREATE TABLE marker(id INTEGER PRIMARY KEY);");
    for (TableShape table : tables) {
      sql.append(table.formatDefinition(table.name));
      for (int index = random.nextInt(3); index > 0; index--) {
        sql.append(
            Text.format("CREATE INDEX %1$s_%2$d ON %1$s%3$s;", table.name, index, choose(INDEXES)));
      }
    }
    return sql.toString();
  }

  /** Call it at most once. */
  String generateMigration() {
    StringBuilder sql = new StringBuilder("CREATE TABLE unused(id INTEGER PRIMARY KEY);");
    for (TableShape table : tables) {
      sql.append(
          Text.format(
              choose(
                  List.of(
                      "ALTER TABLE %1$s DROP COLUMN note;",
                      "ALTER TABLE %1$s ADD COLUMN size DEFAULT 7;",
                      "DROP TABLE %1$s;",
                      "%2$s INSERT INTO rebuilt(%3$s, state, amount, code, note)"
                          + " SELECT %3$s, state, amount, code, iif(code %% 2, upper(note), 'even') FROM %1$s;"
                          + " DROP TABLE %1$s; ALTER TABLE rebuilt RENAME TO %1$s;")),
              table.name,
              table.formatDefinition("rebuilt"),
              table.key.names));
    }
    return sql.toString();
  }

  /** Each statement writes one row, because two copies may scan rows in different rowid order. */
  String generateTransaction(Catalog catalog, int statementCount) {
    StringBuilder sql = new StringBuilder("SAVEPOINT edits;");
    for (int index = 0; index < statementCount; index++) {
      TableShape table = choose(tables);
      catalog
          .findLiveTable(table.name)
          .ifPresent(live -> sql.append(generateStatement(table, live)));
    }
    return sql + "RELEASE edits;";
  }

  private String generateStatement(TableShape table, Table live) {
    List<String> columns =
        live.getCellColumns().stream()
            .map(Column::name)
            .filter(name -> !name.equals("id") && !name.equals("part"))
            .toList();
    String column = choose(columns);
    return Text.format(
        choose(
            List.of(
                "INSERT OR IGNORE INTO %1$s(%2$s, %4$s) VALUES (%3$s, %5$s);",
                "INSERT OR IGNORE INTO %1$s(%2$s, %4$s) VALUES (%3$s, %5$s);",
                "REPLACE INTO %1$s(%2$s, state) VALUES (%3$s, %6$s);",
                "UPDATE OR IGNORE %1$s SET %4$s = %5$s WHERE (%2$s) = (%3$s);",
                "UPDATE OR IGNORE %1$s SET %4$s = %5$s WHERE (%2$s) = (%3$s);",
                "UPDATE OR IGNORE %1$s SET %4$s = %5$s WHERE (%2$s) = (%3$s);",
                "DELETE FROM %1$s WHERE (%2$s) = (%3$s);")),
        table.name,
        table.key.names,
        Text.format(table.key.valuesFormat, random.nextInt(keyCount)),
        column,
        column.equals("code") ? Integer.toString(random.nextInt(keyCount)) : generateValue(),
        generateValue());
  }

  private String generateValue() {
    return switch (random.nextInt(12)) {
      case 0 -> "NULL";
      case 1 -> random.nextInt(80) / 8.0 + "";
      case 2 -> Text.format("x'%02x00'", random.nextInt(256));
      case 3 -> "'" + ("long" + random.nextInt(9)).repeat(random.nextInt(2_500)) + "'";
      case 4, 5, 6 -> Integer.toString(random.nextInt(9));
      default -> "'" + choose(List.of("s", "S")) + random.nextInt(50) + "'";
    };
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
