package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.SqlFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Names the row on which a data statement has failed. It leaves the database unusable. */
final class FailingRowFinder {
  private static final String FUNCTION_NAME = "_syncline_record_row";
  private static final int MAX_COLUMN_COUNT = 8;
  private static final int MAX_VALUE_LENGTH = 40;

  private FailingRowFinder() {}

  /** Runs {@code entry} again, which has just failed on a constraint with {@code error}. */
  static Optional<String> describeRow(
      Database database, MigrationScript.Entry entry, String error) {
    List<String> descriptions = new ArrayList<>();
    try {
      if (error.startsWith("FOREIGN KEY")) {
        Set<String> previousOrphans = Set.copyOf(describeOrphans(database));
        database.executeScript("PRAGMA defer_foreign_keys = ON;" + entry.sql());
        return describeOrphans(database).stream()
            .filter(orphan -> !previousOrphans.contains(orphan))
            .findFirst();
      }
      SqlFunction.define(
          database,
          FUNCTION_NAME,
          arguments -> {
            descriptions.clear();
            descriptions.add(arguments.getString(0));
            return Value.NULL;
          });
      entry.parsed().findWrittenTables().stream()
          .limit(1)
          .forEach(name -> createTriggers(database, TableInfo.readTable(database, name)));
      database.executeScript(entry.sql());
      return Optional.empty();
    } catch (StorageException e) {
      return descriptions.stream()
          .filter(unused -> Diagnostics.describeError(e).equals(error))
          .findFirst();
    }
  }

  private static List<String> describeOrphans(Database database) {
    return database.queryList(
        "SELECT format('the row of %s with rowid %s, which has no parent in %s', \"table\", quote(rowid), parent) FROM pragma_foreign_key_check",
        row -> row.getString(0));
  }

  private static void createTriggers(Database database, TableInfo table) {
    String values =
        table.getStoredColumns().stream()
            .sorted(Comparator.comparing(column -> !column.isKey()))
            .limit(MAX_COLUMN_COUNT)
            .map(
                column ->
                    Text.format(
                        "%s || substr(quote(NEW.%s), 1, %d)",
                        SqlText.quoteString(column.name() + "="),
                        quoteIdentifier(column.name()),
                        MAX_VALUE_LENGTH))
            .collect(Collectors.joining(" || ', ' || "));
    for (String event : List.of("INSERT", "UPDATE")) {
      database.executeScript(
          Text.format(
              "CREATE TEMP TRIGGER %1$s_%2$s BEFORE %2$s ON %3$s BEGIN SELECT %1$s(%4$s || %5$s); END",
              FUNCTION_NAME,
              event,
              quoteIdentifier(table.name()),
              SqlText.quoteString("the row of " + table.name() + " with "),
              values));
    }
  }
}
