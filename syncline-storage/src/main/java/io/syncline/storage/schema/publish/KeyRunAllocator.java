package io.syncline.storage.schema.publish;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.plan.MigrationScript;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.sqlite.Function;

/**
 * Chooses each rowid that a script assigns on a plain database before the row is inserted, so that
 * triggers see its final key. No site can assign the same key, and no deleted row had it unless the
 * script refills the table. Below {@link KeyLayout#MIN_ASSIGNED_KEY} the keys are consecutive, as
 * in SQLite.
 */
final class KeyRunAllocator {
  /** No site has this id, so its key runs are free for migrations. */
  private static final int KEY_OWNER_ID = 0;

  private final Database database;
  private final DeletedKeys deletedKeys;
  private final KeyMarkerTriggers triggers;
  private final Map<List<String>, List<TableInfo>> tablesByTargetNames = new HashMap<>();

  /** The largest used key of each table with triggers; sqlite_sequence lags during a statement. */
  private final Map<String, Long> lastKeysByTable = new HashMap<>();

  KeyRunAllocator(Database database, DeletedKeys deletedKeys, KeyMarkerTriggers triggers) {
    this.database = database;
    this.deletedKeys = deletedKeys;
    this.triggers = triggers;
    try {
      Function.create(
          database.getConnection(), KeyMarkerTriggers.NEXT_KEY_FUNCTION, new NextKeyFunction());
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }

  /** Call before {@code entry} runs. */
  void prepareStatement(MigrationScript.Entry entry) {
    if (entry.getKind().isDefinition()) {
      tablesByTargetNames.clear();
      lastKeysByTable.clear();
      triggers.dropTriggers();
    } else if (entry.getKind() == StatementKind.DATA_CHANGE) {
      SqlStatement statement = entry.parsed();
      if (statement.getTokens().get(0).matches("DELETE")
          && !entry.isOutline()
          && !statement.containsSequence("WHERE")) {
        String clearedName = statement.findWrittenTables().get(0);
        deletedKeys.recordClearing(clearedName);
        lastKeysByTable.replaceAll((name, key) -> SqlText.isSameName(name, clearedName) ? 0L : key);
      }

      tablesByTargetNames
          .computeIfAbsent(entry.parsed().findWrittenTables(), this::findRowidTables)
          .forEach(this::prepareTable);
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
    long maxDeletedKey = deletedKeys.findMaxKey(table.name());
    if (maxKey >= KeyLayout.MIN_ASSIGNED_KEY || maxDeletedKey > maxKey) {
      lastKeysByTable.put(table.name(), maxDeletedKey);
      triggers.createTriggers(table);
    }
  }

  private final class NextKeyFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      String tableName = value_text(0);
      if (value_long(1) == 0
          && database.queryLong(
                  "SELECT 1 FROM main." + SqlText.quoteIdentifier(tableName) + " LIMIT 1")
              == 0) {
        deletedKeys.recordFirstKey(tableName);
        lastKeysByTable.put(tableName, deletedKeys.findMaxKey(tableName));
      }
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
