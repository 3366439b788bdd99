package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;
import static io.syncline.storage.localtrigger.TransientDuplicates.IS_DEFERRED_FUNCTION;
import static io.syncline.storage.localtrigger.TransientDuplicates.IS_MOVING_FUNCTION;
import static io.syncline.storage.localtrigger.TransientDuplicates.SET_MOVING_FUNCTION;
import static java.util.stream.Collectors.joining;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The rows that {@link TransientDuplicates} keeps outside one local table, and the temporary
 * triggers that move them. No move fires the table's own triggers.
 *
 * <p>A displaced row with a {@code _syncline_error} is the duplicate that a firing wrote. One
 * without is a stored row, during that firing.
 */
final class DisplacedRows {
  private static final String FAILURE_COLUMNS =
      "_syncline_trigger, _syncline_table, _syncline_key, _syncline_error";
  private static final String NO_FAILURE = "NULL, NULL, NULL, NULL";
  private static final String IS_NOT_MOVING = "NOT " + IS_MOVING_FUNCTION + "()";
  private static final int MAX_FAILURE_COUNT = 10_000;

  private final Database database;
  private final TableInfo table;
  private final String tableName;
  private final String storeName;
  private final List<LocalUniqueKey> keys;
  private final Optional<String> hiddenRowidName;
  private final List<SchemaObject> ownTriggers;
  private final List<SharedKeyChildren> sharedKeys;
  private final List<String> identityColumns;
  private int temporaryTriggerCount;

  DisplacedRows(
      Database database, TableInfo table, int tableIndex, List<SharedKeyChildren> sharedKeys) {
    this.database = database;
    this.sharedKeys = sharedKeys;
    identityColumns = listIdentityColumns(database, table);
    this.table = table;
    tableName = quoteIdentifier(table.name());
    storeName = "_syncline_displaced_" + tableIndex;
    keys = LocalUniqueKey.readKeys(database, table.name());
    hiddenRowidName = table.findHiddenRowidName(database);
    ownTriggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> object.isTrigger() && object.belongsTo(table.name()))
            .toList();
    createStore();
    createTriggers();
    recreateOwnTriggers(sql -> UserTriggers.addCondition(sql, IS_NOT_MOVING));
  }

  /**
   * Displaces the duplicates that the firing of {@code failure} wrote, and returns the stored rows.
   */
  void exchangeRows(TriggerFailure failure) {
    TriggerFiring firing = failure.firing();
    database.execute("SELECT " + SET_MOVING_FUNCTION + "(1)");
    // A firing that writes one value repeatedly has displaced its own rows after the stored one.
    for (LocalUniqueKey key : keys) {
      database.execute(
          Text.format(
              "UPDATE %1$s AS own SET (%2$s) = (?, ?, ?, ?) WHERE _syncline_error ISNULL AND EXISTS (SELECT 1 FROM %1$s AS other WHERE +other._syncline_error ISNULL AND other._syncline_id < own._syncline_id AND %3$s)",
              storeName, FAILURE_COLUMNS, key.formatMatch("other", "own")),
          firing.triggerName(),
          firing.tableName(),
          firing.rowKey(),
          failure.error());
    }
    for (LocalUniqueKey key : keys) {
      List<String> statements =
          formatDisplacement(
              storeName + " AS other CROSS JOIN ",
              "other._syncline_error ISNULL AND " + key.formatMatch("own", "other"),
              "?, ?, ?, ?");
      database.execute(
          statements.get(0),
          firing.triggerName(),
          firing.tableName(),
          firing.rowKey(),
          failure.error());
      database.execute(statements.get(1));
    }
    formatReturn("_syncline_error ISNULL").forEach(database::execute);
    sharedKeys.forEach(SharedKeyChildren::markStoredParentsPresent);
    database.execute("SELECT " + SET_MOVING_FUNCTION + "(0)");
  }

  /** Returns the firings whose duplicates are still displaced. */
  List<TriggerFailure> listFailures() {
    return database.queryList(
        Text.format(
            "SELECT DISTINCT %s FROM %s LIMIT %d", FAILURE_COLUMNS, storeName, MAX_FAILURE_COUNT),
        row ->
            new TriggerFailure(
                new TriggerFiring(row.getString(0), row.getString(1), row.getString(2)),
                row.getString(3)));
  }

  void dropObjects() {
    for (int index = 0; index < temporaryTriggerCount; index++) {
      database.executeScript(Text.format("DROP TRIGGER temp.%s_%d", storeName, index));
    }
    database.executeScript("DROP TABLE temp." + storeName);
    recreateOwnTriggers(sql -> sql);
  }

  /** The columns keep their affinities, so that the keys' expressions have the same results. */
  private void createStore() {
    database.executeScript(
        Text.format(
            "CREATE TEMP TABLE %1$s(_syncline_id INTEGER PRIMARY KEY, _syncline_rowid, %2$s, %3$s); CREATE INDEX temp.%1$s_stored ON %1$s(_syncline_error) WHERE _syncline_error ISNULL",
            storeName,
            FAILURE_COLUMNS,
            table.columns().stream()
                .map(column -> quoteIdentifier(column.name()) + " " + column.getAffinity())
                .collect(joining(", "))));
    for (int index = 0; index < keys.size(); index++) {
      database.executeScript(
          Text.format(
              "CREATE INDEX temp.%1$s_key_%2$d ON %1$s(%3$s)",
              storeName, index, String.join(", ", keys.get(index).terms())));
    }
  }

  private void createTriggers() {
    List<String> returnStatements = new ArrayList<>();
    String fitsTable =
        keys.stream()
            .map(
                key ->
                    Text.format(
                        "NOT EXISTS (SELECT 1 FROM %s AS own WHERE %s)",
                        tableName, key.formatMatch("own", "other")))
            .collect(joining(" AND "));
    for (LocalUniqueKey key : keys) {
      String isDeferred = IS_DEFERRED_FUNCTION + "(" + quoteString(key.error()) + ")";
      String isDuplicate = key.formatMatch("own", "NEW");
      createTrigger("BEFORE INSERT", isDeferred, formatStoredRowDisplacement(isDuplicate, "1"));
      createTrigger(
          "BEFORE UPDATE",
          isDeferred,
          formatStoredRowDisplacement(
              isDuplicate,
              Text.format("(%s) IS NOT (%s)", formatIdentity("own."), formatIdentity("OLD."))));
      // Once the row is in the table again, it no longer fits.
      String isMarked = "_syncline_id = -1";
      returnStatements.add(
          Text.format(
              "UPDATE %1$s SET %2$s WHERE _syncline_id = (SELECT _syncline_id FROM %1$s AS other WHERE _syncline_error NOT NULL AND %3$s AND %4$s)",
              storeName, isMarked, key.formatMatch("other", "OLD"), fitsTable));
      returnStatements.addAll(formatReturn(isMarked));
    }
    createTrigger("AFTER UPDATE", IS_NOT_MOVING, returnStatements);
    createTrigger("AFTER DELETE", IS_NOT_MOVING, returnStatements);
  }

  private List<String> formatStoredRowDisplacement(String isDuplicate, String isOtherRow) {
    List<String> statements = new ArrayList<>();
    sharedKeys.forEach(children -> statements.add(children.formatRecording(isOtherRow)));
    statements.addAll(formatDisplacement("", isDuplicate + " AND " + isOtherRow, NO_FAILURE));
    return statements;
  }

  private void createTrigger(String event, String condition, List<String> statements) {
    database.executeScript(
        Text.format(
            "CREATE TEMP TRIGGER %1$s_%2$d %3$s ON main.%4$s WHEN %5$s BEGIN SELECT %6$s(1); %7$s; SELECT %6$s(0); END",
            storeName,
            temporaryTriggerCount++,
            event,
            tableName,
            condition,
            SET_MOVING_FUNCTION,
            String.join("; ", statements)));
  }

  /** Returns the statements that displace each row {@code own} that satisfies {@code condition}. */
  private List<String> formatDisplacement(String joinSql, String condition, String failureSql) {
    String source = Text.format("FROM %s%s AS own WHERE %s", joinSql, tableName, condition);
    return List.of(
        Text.format(
            "INSERT INTO %s SELECT NULL, %s, %s, own.* %s",
            storeName,
            hiddenRowidName.map(name -> "own." + name).orElse("NULL"),
            failureSql,
            source),
        Text.format(
            "DELETE FROM %s WHERE (%s) IN (SELECT %s %s)",
            tableName, formatIdentity(""), formatIdentity("own."), source));
  }

  /** Returns the statements that move rows back. Each keeps its hidden rowid if that is free. */
  private List<String> formatReturn(String condition) {
    String names =
        table.getStoredColumns().stream()
            .map(column -> quoteIdentifier(column.name()))
            .collect(joining(", "));
    return List.of(
        Text.format(
            "INSERT INTO %1$s(%2$s%3$s) SELECT %2$s%4$s FROM %5$s WHERE %6$s",
            tableName,
            names,
            hiddenRowidName.map(name -> ", " + name).orElse(""),
            hiddenRowidName
                .map(
                    name ->
                        Text.format(
                            ", nullif(_syncline_rowid, (SELECT %2$s FROM %1$s AS own WHERE own.%2$s = _syncline_rowid))",
                            tableName, name))
                .orElse(""),
            storeName,
            condition),
        Text.format("DELETE FROM %s WHERE %s", storeName, condition));
  }

  private String formatIdentity(String prefix) {
    return identityColumns.stream().map(name -> prefix + name).collect(joining(", "));
  }

  /** Returns the SQL names of the columns that identify a row of {@code table}. */
  static List<String> listIdentityColumns(Database database, TableInfo table) {
    return table
        .findHiddenRowidName(database)
        .map(List::of)
        .orElseGet(
            () -> table.key().stream().map(column -> quoteIdentifier(column.name())).toList());
  }

  private void recreateOwnTriggers(UnaryOperator<String> rewriter) {
    ownTriggers.forEach(
        trigger -> trigger.withSql(rewriter.apply(trigger.sql())).replaceDefinition(database));
  }
}
