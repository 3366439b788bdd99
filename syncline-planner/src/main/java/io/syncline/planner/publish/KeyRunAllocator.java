package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.planner.plan.ScriptOptions;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.sqlite.Function;

/**
 * Controls the rowids that a script assigns on a plain database. Below {@link
 * KeyLayout#MIN_ASSIGNED_KEY} they are SQLite's, and one that does not exceed the table's
 * {@linkplain HighWaterMarks high-water mark} fails unless the file has a policy for it. Above
 * that, they exceed the mark and no site can assign them. Each is chosen before its row is
 * inserted, so triggers see it.
 */
final class KeyRunAllocator {
  /** No site has this id, so its key runs are free for migrations. */
  private static final int KEY_OWNER_ID = 0;

  private final Database database;
  private final HighWaterMarks marks;
  private final KeyMarkerTriggers triggers;
  private final KeyUpdateGuard updateGuard;
  private final Map<List<String>, List<TableInfo>> tablesByTargetNames = new HashMap<>();

  /** The largest used key of each table with triggers; sqlite_sequence lags during a statement. */
  private final Map<String, Long> lastKeysByTable = new HashMap<>();

  private final Set<String> guardedNames = new HashSet<>();

  KeyRunAllocator(Database database, HighWaterMarks marks, KeyMarkerTriggers triggers) {
    this.database = database;
    this.marks = marks;
    this.triggers = triggers;
    updateGuard = new KeyUpdateGuard(database, marks);
    try {
      Function.create(
          database.getConnection(), KeyMarkerTriggers.NEXT_KEY_FUNCTION, new NextKeyFunction());
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }

  /** Call before {@code entry} runs. */
  void prepareStatement(MigrationScript.Entry entry) {
    updateGuard.dropTriggers();
    if (entry.getKind().isDefinition()) {
      marks.recordStatement(entry.parsed());
      tablesByTargetNames.clear();
      lastKeysByTable.clear();
      triggers.dropTriggers();
      guardedNames.forEach(
          name -> database.executeScript("DROP TRIGGER temp." + formatGuardName(name)));
      guardedNames.clear();
    } else if (entry.getKind() == StatementKind.DATA_CHANGE) {
      tablesByTargetNames
          .computeIfAbsent(
              entry.parsed().containsSequence("INTO")
                  ? entry.parsed().findWrittenTables()
                  : List.of(),
              this::findRowidTables)
          .forEach(this::prepareTable);
      updateGuard.createTriggers(entry.parsed());
    }
  }

  /**
   * Returns the tables with a rowid alias that are {@code targetNames} or that a trigger writes.
   */
  private List<TableInfo> findRowidTables(List<String> targetNames) {
    return Stream.concat(
            targetNames.stream(),
            Stream.concat(
                    SchemaObject.readApplicationObjects(database).stream(),
                    SchemaObject.readTemporaryObjects(database).stream())
                .filter(object -> object.isTrigger() && !object.isLocal())
                .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream()))
        .flatMap(name -> SchemaObject.find(database, "table", name).stream())
        .distinct()
        .map(table -> TableInfo.readTable(database, table.name()))
        .filter(TableInfo::hasRowidAlias)
        .toList();
  }

  private void prepareTable(TableInfo table) {
    if (lastKeysByTable.containsKey(table.name())) {
      return;
    }
    long maxKey = database.queryLong("SELECT " + KeyMarkerTriggers.formatMaxKey(table));
    Optional<ScriptOptions.KeyPolicy> policy = marks.findPolicy(table.name());
    long mark = marks.findMark(table.name());
    if (maxKey >= KeyLayout.MIN_ASSIGNED_KEY
        || policy.equals(Optional.of(ScriptOptions.KeyPolicy.CONTINUE))) {
      lastKeysByTable.put(table.name(), mark);
      triggers.createTriggers(table);
    } else if (policy.isEmpty() && mark > 0 && guardedNames.add(table.name())) {
      createGuard(table, mark);
    }
  }

  private void createGuard(TableInfo table, long mark) {
    String message =
        Text.format(
            "SQLite would assign a key that table %1$s may have had before (%2$s), so a late edit of a deleted row could change the new one. Give explicit keys, or add PRAGMA syncline_keys = 'CONTINUE ON %1$s' for unused keys, or 'REUSE ON %1$s' for SQLite's",
            marks.getPreviousName(table.name()),
            marks.areKnown()
                ? "its largest was " + mark
                : "headquarters no longer knows its largest");
    database.executeScript(
        Text.format(
            "CREATE TEMP TRIGGER %s BEFORE INSERT ON main.%s WHEN NEW.%s = -1 AND %s < %d BEGIN SELECT RAISE(ABORT, %s); END",
            formatGuardName(table.name()),
            quoteIdentifier(table.name()),
            quoteIdentifier(table.key().get(0).name()),
            KeyMarkerTriggers.formatMaxKey(table),
            Math.min(mark, KeyLayout.MIN_ASSIGNED_KEY),
            quoteString(message)));
  }

  private static String formatGuardName(String tableName) {
    return quoteIdentifier("_syncline_key_guard_" + tableName);
  }

  private final class NextKeyFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      String tableName = value_text(0);
      long maxKey = Math.max(value_long(1), lastKeysByTable.getOrDefault(tableName, 0L));
      long key =
          maxKey < KeyLayout.MIN_ASSIGNED_KEY || KeyLayout.isKeyOfSite(maxKey + 1, KEY_OWNER_ID)
              ? maxKey + 1
              : KeyLayout.findRunAbove(maxKey, KEY_OWNER_ID)
                  .orElseThrow(
                      () ->
                          new SQLException(
                              Text.format("no key above %d is left in %s", maxKey, tableName)))
                  .firstKey();
      lastKeysByTable.put(tableName, key);
      result(key);
    }
  }
}
