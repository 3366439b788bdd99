package io.syncline.planner.plan;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Undoes the rewriting for replication, so that a file runs on the schema that its author knows.
 */
public final class DeclaredSchema {
  private DeclaredSchema() {}

  /** Returns an in-memory copy of {@code siteSchema} with real UNIQUE and NOT NULL constraints. */
  static Database createDraft(Database siteSchema, Catalog catalog) {
    Database draft = copyIntoMemory(siteSchema);
    draft.executeScript("PRAGMA user_version = " + catalog.getUserVersion());
    SchemaTable.editRows(
        draft,
        () -> {
          for (SchemaObject object : SchemaObject.readApplicationObjects(draft)) {
            if (object.isTable() && object.sql().contains(TableRewriter.NOT_NULL_CHECK_PREFIX)) {
              draft.execute(
                  "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                  TableRewriter.restoreNotNull(TableDefinition.parse(object.sql())),
                  object.name());
            }
          }
        });
    restoreUniqueIndexes(draft, catalog.getLiveTables());
    return draft;
  }

  public static Database copyIntoMemory(Database source) {
    Database copy = Database.createInMemory();
    try {
      if (source.queryLong("PRAGMA page_count") > 0) {
        copy.getConnection().deserialize("main", source.getConnection().serialize("main"));
      }
      return copy;
    } catch (SQLException e) {
      copy.close();
      throw new StorageException(source.getFile(), e);
    }
  }

  /**
   * Recreates the plain indexes that stand for the UNIQUE constraints of {@code tables}, and
   * returns the names of those that stay plain.
   */
  public static List<String> restoreUniqueIndexes(Database database, List<Table> tables) {
    List<String> violatedNames = new ArrayList<>();
    for (Table table : tables) {
      for (UniqueConstraint constraint : table.getUniqueConstraints()) {
        if (!restoreUniqueIndex(database, constraint.indexName())) {
          violatedNames.add(constraint.indexName());
        }
      }
    }
    return violatedNames;
  }

  /** Recreates the plain index {@code name}, and returns whether it is unique now. */
  public static boolean restoreUniqueIndex(Database database, String name) {
    SchemaObject index = SchemaObject.find(database, "index", name).orElseThrow();
    index.drop(database);
    return createUniqueIndexIfPossible(
        database, SqlStatement.parse(IndexMasks.removeMasks(index.sql())));
  }

  /**
   * Creates {@code index} as a unique one, or as a plain one if merges have left duplicates.
   * Returns whether it is unique.
   */
  public static boolean createUniqueIndexIfPossible(Database database, SqlStatement index) {
    try {
      database.executeScript(UniqueIndexes.formatIndex(index, true));
      return true;
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      database.executeScript(UniqueIndexes.formatIndex(index, false));
      return false;
    }
  }
}
