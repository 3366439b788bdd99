package io.syncline.sim.history;

import static java.util.stream.Collectors.toCollection;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks a replica's reported violations by loading its rows into a database without Syncline,
 * where SQLite itself enforces the constraints as the migration files declare them.
 */
final class ViolationChecker {
  private ViolationChecker() {}

  /** Returns whether the replica has a violation. Also checks the integrity of its file. */
  static boolean checkViolations(Replica replica, PublishedSchema schema) {
    Database database = replica.getDatabase();
    checkIntegrity(database);
    List<Violation> violations =
        new Violations(database, replica.getSchema().getCatalog()).listViolations(100_000);
    SchemaVersion version = schema.getVersion(replica.getSchema().getVersion());
    try (Database plain = createPlainDatabase(schema, version.version())) {
      Set<String> rejectingTables =
          loadRows(plain, version, TableContents.readTables(database, version));
      checkTableNames(violations, false, rejectingTables);
      if (rejectingTables.isEmpty()) { // A rejected parent row would add orphans.
        List<String> childTables =
            plain.queryList("PRAGMA foreign_key_check", row -> row.getString(0));
        checkTableNames(violations, true, new TreeSet<>(childTables));
      }
    }
    return !violations.isEmpty();
  }

  private static void checkIntegrity(Database database) {
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    List<String> messages = database.queryList("PRAGMA integrity_check", row -> row.getString(0));
    database.executeScript("PRAGMA ignore_check_constraints = OFF");
    if (!messages.equals(List.of("ok"))) {
      throw new PropertyViolationException("integrity_check failed: " + messages);
    }
  }

  private static Database createPlainDatabase(PublishedSchema schema, int lastVersion) {
    Database plain = Database.createInMemory();
    for (int version = 1; version <= lastVersion; version++) {
      plain.executeScript(schema.getVersion(version).migrationSql());
    }
    plain
        .queryList("SELECT name FROM sqlite_schema WHERE type = 'trigger'", row -> row.getString(0))
        .forEach(name -> plain.executeScript("DROP TRIGGER " + SqlText.quoteIdentifier(name)));
    return plain;
  }

  /** Returns the names of the tables in which a UNIQUE or CHECK constraint rejected a row. */
  private static Set<String> loadRows(
      Database plain, SchemaVersion version, TableContents contents) {
    Set<String> rejectingTables = new TreeSet<>();
    for (TableDefinition table : version.tables()) {
      contents
          .rows()
          .forEach(
              (rowId, row) -> {
                if (rowId.tableId() == table.id() && plain.execute(formatInsert(table, row)) == 0) {
                  rejectingTables.add(table.name());
                }
              });
    }
    return rejectingTables;
  }

  private static String formatInsert(TableDefinition table, Map<Integer, SqlValue> row) {
    return Text.format(
        "INSERT OR IGNORE INTO %s(%s) VALUES (%s)",
        table.quoteName(),
        SqlText.formatNames(table.getColumns()),
        SqlText.formatList(table.getColumns(), column -> String.valueOf(row.get(column.id()))));
  }

  private static void checkTableNames(
      List<Violation> violations, boolean isForeignKey, Set<String> expectedNames) {
    Set<String> names =
        violations.stream()
            .filter(violation -> (violation.kind() == Violation.Kind.FOREIGN_KEY) == isForeignKey)
            .map(Violation::tableName)
            .collect(toCollection(TreeSet::new));
    if (!names.equals(expectedNames)) {
      throw new PropertyViolationException(
          Text.format(
              "the violations differ from SQLite's: %s, expected the tables %s for isForeignKey=%b",
              violations, expectedNames, isForeignKey));
    }
  }
}
