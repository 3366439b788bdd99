package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Copies a table whose indexes or generated columns need an application's collation or function.
 * SQLite's transfer optimization of {@code INSERT INTO t SELECT * FROM u} copies each b-tree's
 * records in stored order, and evaluates no expression. It needs equal definitions and indexes, and
 * an empty target without triggers or enforced foreign keys.
 */
final class StoredRecordTransfer {
  private StoredRecordTransfer() {}

  /** Returns false, and changes nothing, if the table is damaged or needs no application code. */
  static boolean tryCopyTable(
      Path sourceFile, Database target, String tableName, SalvageReport report) {
    return SalvageReport.tryStep(
        () -> {
          try (Database source = Database.openReadOnly(sourceFile)) {
            checkSource(source, tableName);
            Path writableFile = Path.of(sourceFile + ".writable");
            // SQLite ignores the CHECK constraints of a read-only file, so the definitions would
            // differ.
            boolean hasCheck =
                SchemaObject.find(source, "table", tableName)
                    .orElseThrow()
                    .parseSql()
                    .containsSequence("CHECK");
            if (hasCheck) {
              DatabaseFiles.copyPages(source, writableFile);
            }
            target.execute(
                "ATTACH ? AS original",
                hasCheck ? Database.toUri(writableFile) : Database.toUri(sourceFile) + "?mode=ro");
            try {
              target.runInTransaction(() -> copyTable(source, target, tableName, report));
            } finally {
              target.execute("DETACH original");
              DatabaseFiles.deleteDatabase(writableFile);
            }
          }
        });
  }

  /**
   * Copies the readable values of a table that needs application code, and that {@link
   * #tryCopyTable} has refused, to a new table without constraints, collations and indexes. Does
   * nothing for any other table.
   */
  static void copyValues(Path sourceFile, Database target, String tableName, SalvageReport report) {
    String copyName =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> Text.format("local_salvaged_%d_%s", number, tableName))
            .filter(name -> SchemaObject.find(target, "table", name).isEmpty())
            .findFirst()
            .orElseThrow();
    SalvageReport.tryStep(
        () -> {
          try (Database source = Database.openReadOnly(sourceFile)) {
            checkCondition(
                needsApplicationCode(source, SqlText.quoteIdentifier(tableName)),
                "it needs no application code");
            ApplicationStubs.registerCollations(source, tableName);
            target.runInTransaction(
                () -> {
                  target.executeScript(
                      Text.format(
                          "CREATE TABLE %s(%s)",
                          SqlText.quoteIdentifier(copyName),
                          formatStoredColumns(source, tableName)));
                  ReadableRows.copyRows(source, tableName, target, copyName);
                });
            report.addLoss(
                Text.format(
                    "the index entries of %s, which need the application's code (its readable rows are in %s)",
                    tableName, copyName));
          }
        });
  }

  private static String formatStoredColumns(Database database, String tableName) {
    return TableInfo.readTable(database, tableName).getStoredColumns().stream()
        .map(column -> SqlText.quoteIdentifier(column.name()))
        .collect(Collectors.joining(", "));
  }

  private static void checkSource(Database source, String tableName) {
    String name = SqlText.quoteIdentifier(tableName);
    checkCondition(needsApplicationCode(source, name), "it needs no application code");
    ApplicationStubs.registerCollations(source, tableName);
    source.forEachRow(
        Text.format(
            "SELECT %s FROM %s",
            formatStoredColumns(source, tableName), TableInfo.formatTableScan(source, tableName)),
        row ->
            checkCondition(
                IntStream.range(0, row.getColumnCount())
                    .mapToObj(row::getValue)
                    .noneMatch(ReadableRows::isUnreadable),
                "a value is unreadable"));
  }

  private static boolean needsApplicationCode(Database source, String quotedName) {
    try {
      source.queryLong("EXPLAIN INSERT INTO " + quotedName + " DEFAULT VALUES");
      return false;
    } catch (StorageException e) {
      return ApplicationStubs.isMissingName(e);
    }
  }

  private static void copyTable(
      Database source, Database target, String tableName, SalvageReport report) {
    SchemaObject table = SchemaObject.find(source, "table", tableName).orElseThrow();
    checkCondition(
        SchemaObject.find(target, "table", tableName).orElseThrow().hasSameDefinition(table.sql()),
        "a migration has changed it");
    checkCondition(target.queryLong("PRAGMA foreign_keys") == 0, "foreign_keys=1");
    List<SchemaObject> triggers =
        SchemaRows.removeTriggers(target, trigger -> trigger.belongsTo(tableName));
    long keyCounter =
        table.parseSql().containsSequence("AUTOINCREMENT") ? readKeyCounter(target, tableName) : 0;
    table.drop(target); // This also deletes its row of sqlite_sequence.
    String name = SqlText.quoteIdentifier(tableName);
    SchemaObject.readAll(source).stream()
        .filter(object -> object.belongsTo(tableName) && !object.isTrigger())
        .forEach(
            object ->
                ApplicationStubs.runWithStubs(
                    target, () -> target.executeScript(object.sql()), Set.of()));
    ApplicationStubs.runWithStubs(
        target, () -> insertRecords(target, name), findDescendingCollations(target, tableName));
    if (keyCounter > 0 && keyCounter > readKeyCounter(target, tableName)) {
      target.execute("DELETE FROM main.sqlite_sequence WHERE name = ?", tableName);
      target.execute("INSERT INTO main.sqlite_sequence VALUES (?, ?)", tableName, keyCounter);
    }
    // Without an index or an INTEGER PRIMARY KEY, the optimization assigns new rowids.
    ReadableRows.findRowidName(target, tableName)
        .map(
            rowid ->
                Text.format(
                    "SELECT min(%1$s) || ' ' || max(%1$s) FROM main.%2$s NOT INDEXED HAVING count(%1$s)",
                    rowid, name))
        .filter(
            sql ->
                !source
                    .queryFirst(sql, row -> row.getString(0))
                    .equals(target.queryFirst(sql, row -> row.getString(0))))
        .ifPresent(unused -> report.addLoss("the rowids of " + tableName));

    SchemaRows.declareObjects(target, triggers);
  }

  private static long readKeyCounter(Database database, String tableName) {
    return database.queryLong("SELECT seq FROM main.sqlite_sequence WHERE name = ?", tableName);
  }

  private static void insertRecords(Database target, String quotedName) {

    String sql = Text.format("INSERT INTO main.%1$s SELECT * FROM original.%1$s", quotedName);
    // Without the optimization, a stub collation would put index entries in the wrong order.
    checkCondition(
        target.queryList("EXPLAIN " + sql, row -> row.getString(1)).stream()
            .anyMatch(Set.of("RowData", "RowCell")::contains),
        "SQLite does not use its transfer optimization");
    target.executeScript(sql);
  }

  private static Set<String> findDescendingCollations(Database database, String tableName) {
    Set<String> ascending = new HashSet<>();
    Set<String> descending = new HashSet<>();
    database.forEachRow(
        """
        SELECT lower(coll), "desc" FROM pragma_index_list(?, 'main') AS list, pragma_index_xinfo(list.name, 'main')
        WHERE lower(coll) NOT IN ('binary', 'nocase', 'rtrim')""",
        row -> (row.getLong(1) == 0 ? ascending : descending).add(row.getString(0)),
        tableName);
    checkCondition(Collections.disjoint(ascending, descending), "a collation is both ASC and DESC");
    return descending;
  }

  private static void checkCondition(boolean isMet, String problem) {
    if (!isMet) {
      throw new SynclineException("cannot copy the table's stored records: " + problem);
    }
  }
}
