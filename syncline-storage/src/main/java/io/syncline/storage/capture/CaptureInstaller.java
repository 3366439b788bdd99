package io.syncline.storage.capture;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the generated objects of tables and installs them at once. CREATE TRIGGER scans
 * sqlite_schema, so the triggers are inserted there as rows, which takes linear time.
 */
final class CaptureInstaller {
  /** Matches a generated trigger's name, and its table if that is a helper table. */
  private static final Pattern TRIGGER_HEAD =
      Pattern.compile("^CREATE TRIGGER (\\w+) (?:[\\w ]+? ON (_syncline_\\w+))?");

  private record Trigger(String name, String tableName, String sql) {}

  private final Database database;
  private final int siteId;
  private final List<String> statements = new ArrayList<>();
  private final BlobGuards guards = new BlobGuards();
  private final List<Long> userTriggerRowids = new ArrayList<>();

  /** Oldest first, which is the reverse of the firing order. */
  private final List<Trigger> triggers = new ArrayList<>();

  CaptureInstaller(Database database, int siteId) {
    this.database = database;
    this.siteId = siteId;
    statements.add(RowTriggers.CREATE_UPDATE_SIZE_VIEW);
    statements.add(DuplicateRemover.CREATE_MARKER_TABLE);
    statements.add(DuplicateRemover.CREATE_RECURSION_TRIGGER);
    statements.add(ReplaceDetector.createObjects());
    statements.add(DuplicateTracker.CREATE_CHANGE_TABLE);
    statements.addAll(AssignedKeys.createSharedTables(siteId));
  }

  /**
   * SQLite fires the newest trigger first. The generated BEFORE triggers are the oldest and the
   * AFTER triggers the newest, so that no application trigger runs between a write's two records.
   */
  void addTable(Table catalogTable) {
    CapturedTable table = CapturedTable.load(database, catalogTable);
    List<UniqueIndex> indexes = UniqueIndex.loadAll(database, table);
    List<Trigger> userTriggers = readUserTriggers(table);
    UniqueConflictTriggers unique =
        indexes.isEmpty() ? null : new UniqueConflictTriggers(database, table, indexes);
    RowTriggers rowTriggers = new RowTriggers(table);
    List<String> beforeTriggers = createConstraintTriggers(table, unique);
    beforeTriggers.addAll(rowTriggers.createStartTriggers());
    if (unique != null) {
      beforeTriggers.addAll(unique.createDisplacedRowTriggers());
    }

    addGeneratedTriggers(table, beforeTriggers);
    triggers.addAll(userTriggers);
    if (unique != null) {
      statements.addAll(unique.createTables());
      addGeneratedTriggers(table, unique.createAfterTriggers(!userTriggers.isEmpty()));
    }
    addGeneratedTriggers(table, rowTriggers.createEndTriggers());
    if (unique != null) {
      addGeneratedTriggers(table, unique.createCaptureTriggers());
    }
    guards.addTable(database, table, indexes);
  }

  void installObjects() {
    statements.forEach(database::executeScript);
    ExemptionWriter.createExemptTable(database);
    guards.allocateIndexes(database);
    Runnable triggerEdit = UniqueEnforcement.prepareTriggerEdit(database);
    SchemaTable.editRows(
        database,
        () -> {
          guards.assignIndexes(database);
          for (long rowid : userTriggerRowids) {
            database.execute("DELETE FROM sqlite_schema WHERE rowid = ?", rowid);
          }
          for (Trigger trigger : triggers) {
            database.execute(
                "INSERT INTO sqlite_schema VALUES('trigger', ?, ?, 0, ?)",
                trigger.name,
                trigger.tableName,
                trigger.sql);
          }
          triggerEdit.run();
        });
  }

  /** Returns the BEFORE triggers for keys and UNIQUE in firing order. */
  private List<String> createConstraintTriggers(
      CapturedTable table, @Nullable UniqueConflictTriggers unique) {
    List<String> result = new ArrayList<>(PartitionGuard.createTriggers(table));
    if (table.rowidKind() == RowidKind.KEY) {
      checkKeyDeclaration(table);
      AssignedKeys keys = new AssignedKeys(table);
      statements.addAll(keys.createTables());
      result.addAll(keys.createTriggers(siteId));
    }
    if (unique != null) {
      // A duplicate that is ignored before its key is assigned leaves no gap in the keys.
      result.addAll(unique.needsAssignedKey() ? result.size() : 0, unique.createBeforeTriggers());
    }
    return result;
  }

  /** Takes {@code definitions} in firing order. */
  private void addGeneratedTriggers(CapturedTable table, List<String> definitions) {
    int position = triggers.size();
    for (String sql : definitions) {
      MatchResult head = TRIGGER_HEAD.matcher(sql).results().findFirst().orElseThrow();
      String tableName = Objects.requireNonNullElse(head.group(2), table.table().getName());
      triggers.add(position, new Trigger(head.group(1), tableName, sql));
    }
  }

  /**
   * Returns the application's triggers in their present order, and notes their rows for removal.
   */
  private List<Trigger> readUserTriggers(CapturedTable table) {
    List<Trigger> userTriggers = new ArrayList<>();
    database.forEachRow(
        "SELECT rowid, name, tbl_name, sql FROM sqlite_schema"
            + " WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE ORDER BY rowid",
        row -> {
          userTriggerRowids.add(row.getLong(0));
          String sql = UserTriggers.addGuards(row.getString(3), table);
          userTriggers.add(new Trigger(row.getString(1), row.getString(2), sql));
        },
        table.table().getName());
    return userTriggers;
  }

  private static void checkKeyDeclaration(CapturedTable table) {
    String sql = table.definition().sql();
    if (!sql.contains(AssignedKeys.IS_NOT_MARKER)
        || !SqlStatement.parse(sql).containsSequence("AUTOINCREMENT")) {
      throw new IllegalStateException(
          Text.format(
              "table %s lacks AUTOINCREMENT or %s",
              table.getQuotedName(), Capture.KEY_MARKER_CHECK));
    }
  }
}
