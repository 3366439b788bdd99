package io.syncline.storage.migration.step;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.ActionTriggers;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;

/** Runs a migration's statement on a local table with its foreign-key actions. */
public final class ForeignKeyActions {
  /** Starts the SQL of a step for which the file enforces foreign keys. */
  public static final String STEP_PREFIX = "/* foreign_keys = ON */ ";

  private ForeignKeyActions() {}

  /** Runs {@code sql}. It checks no constraint, because a site's rows must not fail a migration. */
  static void executeStatement(Database database, String sql) {
    SqlStatement statement = SqlStatement.parse(sql);
    if (statement.getKind() == StatementKind.DROP_TABLE) {
      deleteParentRows(database, statement.getObjectName());
      database.executeScript(sql);
    } else {
      ActionTriggers.executeStatement(database, sql);
    }
  }

  /** Runs the implicit DELETE of DROP TABLE, which fires no trigger of {@code tableName}. */
  private static void deleteParentRows(Database database, String tableName) {
    if (SchemaObject.find(database, "table", tableName).isPresent()
        && !new ActionTriggers(database, List.of(tableName)).isEmpty()) {
      SchemaObject.readApplicationObjects(database).stream()
          .filter(object -> object.isTrigger() && object.belongsTo(tableName))
          .forEach(trigger -> trigger.drop(database));
      ActionTriggers.executeStatement(database, "DELETE FROM " + quoteIdentifier(tableName));
    }
  }
}
