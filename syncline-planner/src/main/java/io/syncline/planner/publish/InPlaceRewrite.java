package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives an adopted file the SQL of its rewritten schema by editing sqlite_schema. The rewritten
 * tables and indexes have the same b-trees as the declared ones, so no row is read.
 */
final class InPlaceRewrite {
  private final Database database;
  private final Database draft;
  private final Map<String, String> replacedIndexNames;
  private final List<Update> updates = new ArrayList<>();

  /** {@code replacedIndexNames} maps the automatic indexes that {@code draft} has under a name. */
  InPlaceRewrite(Database database, Database draft, Map<String, String> replacedIndexNames) {
    this.replacedIndexNames = replacedIndexNames;
    this.database = database;
    this.draft = draft;
  }

  /** AUTOINCREMENT needs sqlite_sequence, which only CREATE TABLE can create. */
  static void createSequenceTable(Database database) {
    database.executeScript(
        "CREATE TABLE _syncline_sequence_seed(id INTEGER PRIMARY KEY AUTOINCREMENT);"
            + " DROP TABLE _syncline_sequence_seed");
  }

  void rewriteSchema() {
    database.runInTransaction(
        () -> {
          createSequenceTable(database);
          planUpdates();
          Set<String> storedOrders = Set.copyOf(readIndexOrders().values());
          SchemaTable.editRows(database, this::applyUpdates);
          readIndexOrders()
              .forEach(
                  (name, order) -> {
                    if (!storedOrders.contains(order)) {
                      database.executeScript("REINDEX main." + quoteIdentifier(name));
                    }
                  });
        });
  }

  /**
   * Returns the root page and sort order of each index, by name. The rewrite can change an order:
   * the key shares the index of an earlier UNIQUE on its columns, and in a WITHOUT ROWID table an
   * automatic index ignores DESC in the key that it appends.
   */
  private Map<String, String> readIndexOrders() {
    Map<String, String> orders = new TreeMap<>();
    database.forEachRow(
        """
        SELECT object.name, rootpage || ':' || group_concat(cid || ' ' || "desc" ORDER BY seqno)
        FROM sqlite_schema AS object, pragma_index_xinfo(object.name)
        WHERE type = 'index' GROUP BY 1
        """,
        row -> orders.put(row.getString(0), row.getString(1)));
    return orders;
  }

  private void planUpdates() {
    for (SchemaObject object : SchemaObject.readApplicationObjects(draft)) {
      if (SchemaObject.find(database, object.type(), object.name()).isPresent()) {
        addUpdate(object.type(), object.name(), object.name(), object.sql());
      }
      if (object.isTable()) {
        planAutomaticIndexes(object.name());
      }
    }
  }

  /**
   * Turns each index of a UNIQUE constraint into its named replacement. The key's index is then the
   * only automatic one, and so has the number 1.
   */
  private void planAutomaticIndexes(String tableName) {
    List<String> names = new ArrayList<>(TableInfo.readIndexNames(database, tableName, "u"));
    if (names.stream().noneMatch(replacedIndexNames::containsKey) && !names.isEmpty()) {
      return;
    }
    names.addAll(TableInfo.readIndexNames(database, tableName, "pk"));
    for (String name : names) {
      String newName = replacedIndexNames.get(name);
      if (newName == null) {
        addUpdate("index", name, "sqlite_autoindex_" + tableName + "_1", "");
        continue;
      }
      addUpdate(
          "index", name, newName, SchemaObject.find(draft, "index", newName).orElseThrow().sql());
    }
  }

  private void addUpdate(String type, String name, String newName, String sql) {
    long rowid =
        database.queryLong(
            "SELECT rowid FROM sqlite_schema WHERE type = ? AND name = ?", type, name);
    updates.add(new Update(rowid, newName, sql));
  }

  private void applyUpdates() {

    for (Update update : updates) {
      database.execute(
          "UPDATE sqlite_schema SET name = ?, sql = nullif(?, '') WHERE rowid = ?",
          update.name(),
          update.sql(),
          update.rowid());
    }
  }

  private record Update(long rowid, String name, String sql) {}
}
