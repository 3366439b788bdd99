package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Sorts the rows of a self-referencing table topologically, in temporary tables. */
final class ParentFirstOrder {
  /** The recursive query omits the rows in a cycle, and their descendants. */
  private static final String SORT_SQL =
      """
      CREATE TEMP TABLE _syncline_replay_edge(row_key, parent_key);
      INSERT INTO _syncline_replay_edge SELECT c.%2$s,
        (SELECT p.%2$s FROM %1$s AS p WHERE p.%2$s = +c.%3$s AND p.%2$s <> c.%2$s)
        FROM %1$s AS c NOT INDEXED;
      CREATE INDEX temp._syncline_replay_parent ON _syncline_replay_edge(parent_key);
      CREATE TEMP TABLE _syncline_replay_order(row_key UNIQUE);
      WITH RECURSIVE sorted(position, row_key) AS (
        SELECT rowid, row_key FROM _syncline_replay_edge WHERE parent_key ISNULL
        UNION ALL SELECT e.rowid, e.row_key
        FROM sorted CROSS JOIN _syncline_replay_edge AS e ON e.parent_key = sorted.row_key ORDER BY 1)
      INSERT INTO _syncline_replay_order SELECT row_key FROM sorted;
      DROP TABLE _syncline_replay_edge""";

  private ParentFirstOrder() {}

  /**
   * Returns an ORDER BY clause for a query on {@code tableName}, valid until {@link #dropTable}.
   * Returns empty if {@link PeerQueries#findParentColumn} does, if {@code triggers} also read the
   * table indirectly, or if the references form a cycle.
   */
  static Optional<String> sortRows(
      Database database, String tableName, List<SchemaObject> triggers) {
    TableInfo table = TableInfo.readTable(database, tableName);
    // With a collation, the result of a lookup can depend on the order of its operands.
    if (table.key().size() != 1
        || (!table.hasRowidAlias()
            && SchemaObject.find(database, "table", tableName)
                .orElseThrow()
                .containsName("COLLATE"))) {
      return Optional.empty();
    }
    Optional<TableInfo.ColumnInfo> parentColumn =
        PeerQueries.findParentColumn(triggers, table.key().get(0).name())
            .flatMap(table::findColumn);
    if (parentColumn.isEmpty() || hasIndirectQuery(database, tableName, triggers)) {
      return Optional.empty();
    }
    String qualifiedName = "main." + quoteIdentifier(tableName);
    String keyName = quoteIdentifier(table.key().get(0).name());
    database.executeScript(
        Text.format(SORT_SQL, qualifiedName, keyName, quoteIdentifier(parentColumn.get().name())));
    return database.queryLong("SELECT count(*) FROM _syncline_replay_order")
            < database.queryLong("SELECT count(*) FROM " + qualifiedName)
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "ORDER BY (SELECT rowid FROM _syncline_replay_order WHERE row_key = +%s.%s)",
                qualifiedName, keyName));
  }

  /**
   * Returns whether {@code triggers} reach a view or another table's trigger that names {@code
   * tableName}.
   */
  private static boolean hasIndirectQuery(
      Database database, String tableName, List<SchemaObject> triggers) {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    List<SchemaObject> reachedObjects = new ArrayList<>(triggers);
    for (int index = 0; index < reachedObjects.size(); index++) {
      SchemaObject source = reachedObjects.get(index);
      List<String> writtenNames = source.parseSql().findWrittenTables();
      for (SchemaObject object : objects) {
        boolean isReached =
            object.isView()
                ? source.containsName(object.name())
                : object.isTrigger() && writtenNames.stream().anyMatch(object::belongsTo);
        if (isReached && !reachedObjects.contains(object)) {
          if (object.containsName(tableName)) {
            return true;
          }
          reachedObjects.add(object);
        }
      }
    }
    return false;
  }

  static void dropTable(Database database) {
    database.executeScript("DROP TABLE IF EXISTS temp._syncline_replay_order");
  }
}
