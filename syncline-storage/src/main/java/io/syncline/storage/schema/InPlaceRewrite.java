package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.storage.schema.TableInfo.IndexColumn;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives an adopted file the SQL of its rewritten schema by editing sqlite_schema. The rewritten
 * tables and indexes have the same b-trees as the declared ones, so no row is read.
 */
final class InPlaceRewrite {
  private final Database database;
  private final Database draft;
  private final List<Update> updates = new ArrayList<>();
  private final List<String> indexesToRebuild = new ArrayList<>();

  InPlaceRewrite(Database database, Database draft) {
    this.database = database;
    this.draft = draft;
  }

  void rewriteSchema() {
    database.runInTransaction(
        () -> {
          // AUTOINCREMENT needs sqlite_sequence, which only CREATE TABLE can create.
          database.executeScript(
              "CREATE TABLE _syncline_sequence_seed(id INTEGER PRIMARY KEY AUTOINCREMENT);"
                  + " DROP TABLE _syncline_sequence_seed");
          planUpdates();
          SchemaObject.editSchemaTable(database, this::applyUpdates);
          indexesToRebuild.forEach(
              name -> database.executeScript("REINDEX main." + quoteIdentifier(name)));
        });
  }

  private void planUpdates() {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(draft);
    for (SchemaObject object : objects) {
      if (SchemaObject.find(database, object.type(), object.name()).isPresent()) {
        addUpdate(object.type(), object.name(), object.name(), object.sql());
      }
      if (object.isTable()) {
        planAutomaticIndexes(object.name(), objects);
      }
    }
  }

  /**
   * Turns each index of a UNIQUE constraint into its named replacement, which the draft created in
   * the same order. The key's index is then the only automatic one, and so has the number 1.
   */
  private void planAutomaticIndexes(String tableName, List<SchemaObject> draftObjects) {
    List<SchemaObject> replacements =
        draftObjects.stream()
            .filter(object -> object.isIndex() && object.belongsTo(tableName))
            .toList();
    List<String> names = TableInfo.readIndexNames(database, tableName, "u");
    // In a WITHOUT ROWID table, an automatic index ignores DESC in the key that it appends.
    boolean isOrderDifferent =
        TableInfo.readTable(database, tableName).key().stream().anyMatch(IndexColumn::isDescending);
    for (int index = 0; index < names.size(); index++) {
      SchemaObject replacement = replacements.get(index);
      addUpdate("index", names.get(index), replacement.name(), replacement.sql());
      if (isOrderDifferent) {
        indexesToRebuild.add(replacement.name());
      }
    }
    for (String name : TableInfo.readIndexNames(database, tableName, "pk")) {
      addUpdate("index", name, "sqlite_autoindex_" + tableName + "_1", "");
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
