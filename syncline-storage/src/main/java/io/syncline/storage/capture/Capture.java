package io.syncline.storage.capture;

import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Installs the generated triggers that capture edits, assign keys and enforce UNIQUE. They are pure
 * SQL for SQLite 3.40, so they work in any client. Both operations run in the caller's transaction
 * and never scan a table.
 */
public final class Capture {
  /** The table constraint that every table with an INTEGER PRIMARY KEY must declare. */
  public static final String KEY_MARKER_CHECK =
      "CONSTRAINT _syncline_key_marker CHECK (" + AssignedKeys.IS_NOT_MARKER + ")";

  /** The limit on the text and blobs of one edit. */
  public static final int MAX_EDIT_BYTES = 32 << 20;

  static final String NAME_PREFIX = "_syncline_capture_";

  private Capture() {}

  /**
   * Replaces the generated objects with those for the live tables of {@code catalog}. A table with
   * an INTEGER PRIMARY KEY must have AUTOINCREMENT and {@link #KEY_MARKER_CHECK}.
   */
  public static void installTriggers(Database database, Catalog catalog, int siteId) {
    removeTriggers(database);
    addObjects(database, catalog.getLiveTables(), siteId);
    KeyCounters.resetExhaustedCounters(database, () -> catalog);
  }

  /** Creates the shared objects and those of {@code tables}, none of which may exist. */
  public static void addObjects(Database database, List<Table> tables, int siteId) {
    List<String> statements = new ArrayList<>(List.of(RowTriggers.CREATE_UPDATE_SIZE_VIEW));
    statements.addAll(AssignedKeys.createSharedTables(siteId));
    List<Table> rowidTables = new ArrayList<>();
    for (Table table : tables) {
      CapturedTable captured = CapturedTable.load(database, table);
      statements.addAll(createObjects(database, captured, siteId));
      if (captured.rowidKind() != RowidKind.NONE) {
        rowidTables.add(table);
      }
    }
    BlobGuards.addGuards(database, rowidTables);
    statements.forEach(database::executeScript);
  }

  /** Drops the generated objects, so that DDL can change the tables that they name. */
  public static void removeTriggers(Database database) {
    database
        .queryList(
            "SELECT type, name FROM sqlite_schema WHERE name GLOB ? AND type <> 'index'"
                + " ORDER BY type <> 'trigger'",
            row -> "DROP " + row.getString(0) + " " + SqlText.quoteIdentifier(row.getString(1)),
            NAME_PREFIX + "*")
        .forEach(database::executeScript);
  }

  /**
   * SQLite fires the newest trigger first. The generated BEFORE triggers are the oldest and the
   * AFTER triggers the newest, so that no application trigger runs between a write's two records.
   */
  private static List<String> createObjects(Database database, CapturedTable table, int siteId) {
    List<String> statements = new ArrayList<>();
    List<String> beforeTriggers = new ArrayList<>();
    List<UniqueIndex> indexes = new ArrayList<>(UniqueIndex.loadAll(database, table));
    // As in SQLite, REPLACE deletes a row only after the other constraints have passed.
    indexes.sort(
        Comparator.comparing(index -> index.constraint().conflictAction().equals("replace")));
    for (int index = 0; index < indexes.size(); index++) {
      UniqueTriggers unique = new UniqueTriggers(indexes.get(index), index + 1);
      statements.addAll(unique.createHelperObjects());
      beforeTriggers.addAll(unique.createTriggers());
    }
    if (table.rowidKind() == RowidKind.KEY) {
      checkKeyDeclaration(table);
      AssignedKeys keys = new AssignedKeys(table);
      statements.addAll(keys.createTables());
      beforeTriggers.addAll(keys.createTriggers(siteId));
    }
    RowTriggers rowTriggers = new RowTriggers(table);
    beforeTriggers.addAll(rowTriggers.createStartTriggers());
    Collections.reverse(beforeTriggers);
    statements.addAll(beforeTriggers);
    statements.addAll(UserTriggers.createRebuildStatements(database, table));
    statements.addAll(rowTriggers.createEndTriggers());
    return statements;
  }

  private static void checkKeyDeclaration(CapturedTable table) {
    String sql = table.definition().sql();
    if (!sql.contains(AssignedKeys.IS_NOT_MARKER)
        || !SqlStatement.parse(sql).containsSequence("AUTOINCREMENT")) {
      throw new IllegalStateException(
          Text.format(
              "table %s lacks AUTOINCREMENT or %s", table.getQuotedName(), KEY_MARKER_CHECK));
    }
  }
}
