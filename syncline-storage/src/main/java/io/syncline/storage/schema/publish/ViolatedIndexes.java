package io.syncline.storage.schema.publish;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The UNIQUE indexes of a {@link PlainScriptRun} that are plain because merges have left
 * duplicates. They are declared unique during INSERT statements, so that SQLite checks the new
 * rows. An UPDATE would also reject or replace the existing duplicates, and a REPLACE that rewrites
 * one would delete the others.
 */
final class ViolatedIndexes {
  private final Database database;
  private final Consumer<Runnable> schemaEditor;
  private final List<String> indexNames = new ArrayList<>();
  private boolean isUnique;

  /** {@code schemaEditor} runs its argument with a writable sqlite_schema. */
  ViolatedIndexes(Database database, Consumer<Runnable> schemaEditor) {
    this.database = database;
    this.schemaEditor = schemaEditor;
  }

  void addIndex(String name) {
    indexNames.add(name);
  }

  /** Call before {@code statement} runs. */
  void prepareStatement(SqlStatement statement) {
    if (statement.getKind().isDefinition() && !isUnique) {
      // The previous statement may have dropped an index whose name this one reuses.
      indexNames.removeIf(name -> SchemaObject.find(database, "index", name).isEmpty());
    }
    if (indexNames.isEmpty() || isInsert(statement) == isUnique) {
      return;
    }
    isUnique = !isUnique;
    schemaEditor.accept(
        () ->
            indexNames.forEach(
                name ->
                    database.execute(
                        "UPDATE sqlite_schema SET sql = ? || substr(sql, instr(sql, 'INDEX')) WHERE type = 'index' AND name = ? COLLATE NOCASE",
                        isUnique ? "CREATE UNIQUE " : "CREATE ",
                        name)));
  }

  private static boolean isInsert(SqlStatement statement) {
    return statement.getKind() == StatementKind.DATA_CHANGE
        && statement.containsSequence("INTO")
        && !statement.containsSequence("REPLACE", "INTO")
        && !statement.containsSequence("SET");
  }
}
