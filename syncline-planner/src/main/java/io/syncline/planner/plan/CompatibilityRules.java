package io.syncline.planner.plan;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.AddedForeignKey;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which versions a file may name in {@code PRAGMA syncline_compatible_from}. Every
 * migration after such a version only adds objects. After any other, an old application's writes
 * would carry the new version, and so escape its transforms and corrections.
 */
final class CompatibilityRules {
  private Catalog previous = Catalog.EMPTY;

  /** The last version that does more than add objects. */
  private int oldestVersion;

  /** Call for each migration in order, with the result of {@link #findOldestVersion}. */
  void addMigration(Migration migration, int oldestCompatibleVersion) {
    oldestVersion = oldestCompatibleVersion == 0 ? migration.getVersion() : oldestCompatibleVersion;
    previous = migration.getCatalog();
  }

  /**
   * Checks the pragma's {@code version}, if not 0, against the result of {@link
   * #findOldestVersion}.
   */
  void checkPragma(int version, int oldestCompatibleVersion, Diagnostics diagnostics) {
    if (version == 0) {
      return;
    }
    diagnostics.setLocation("PRAGMA syncline_compatible_from");
    if (oldestCompatibleVersion == 0) {
      diagnostics.addObstacle(
          "the file does more than add tables, views, non-unique indexes and columns that show their default",
          "remove the pragma, or move the other statements to a later file");
    } else if (version < oldestVersion || version > previous.getVersion()) {
      diagnostics.addObstacle(
          version < oldestVersion
              ? Text.format("version %d has changed existing objects or rows", oldestVersion)
              : Text.format("version %d does not precede this file", version),
          Text.format("name a version from %d to %d", oldestVersion, previous.getVersion()));
    } else {
      diagnostics.addNote(
          Text.format(
              "Sites pinned to version %d or later apply this migration. An INSERT without a column list fails on a table that gains a column, and SELECT * returns that column too.",
              version));
    }
  }

  /**
   * Refuses the pragma's {@code version}, if not 0, for each foreign key of {@code schema} that its
   * application does not know, and whose action its writes would run. REPLACE deletes the parent.
   */
  static void checkForeignKeyActions(
      int version, Database schema, Catalog catalog, Diagnostics diagnostics) {
    if (version == 0) {
      return;
    }
    for (AddedForeignKey key : AddedForeignKey.listDestructive(schema, catalog, version)) {
      diagnostics.addObstacle(
          Text.format(
              "the foreign key %s.%s has %s, so a REPLACE or key change in %s by the application of version %d would destroy values that it does not know",
              key.child().getName(),
              key.firstColumnName(),
              key.action(),
              key.parent().getName(),
              version),
          key.addedVersion() == catalog.getVersion()
              ? "declare the foreign key without that action, or remove the pragma"
              : Text.format("name version %d or later, or remove the pragma", key.addedVersion()));
    }
  }

  /**
   * Returns the oldest version that the pragma of the next {@code migration} can name, or 0.
   *
   * @param usesRows whether its residual statements use tables of the previous version
   * @param previousSchema has the definitions before {@code migration}. If it is null, a rebuild is
   *     additive only if a pragma shows that it was checked.
   */
  int findOldestVersion(Migration migration, boolean usesRows, @Nullable Database previousSchema) {
    return oldestVersion > 0 && !usesRows && isAdditive(migration, previousSchema)
        ? oldestVersion
        : 0;
  }

  private boolean isAdditive(Migration migration, @Nullable Database previousSchema) {
    return previous.getLiveTables().stream()
            .allMatch(table -> isExtension(migration.getCatalog().getTable(table.getId()), table))
        && migration.getSteps().stream()
            .allMatch(
                step ->
                    step instanceof MigrationStep.RedefineTable rebuild
                        ? isAdditiveRebuild(rebuild, migration, previousSchema)
                        : isAddition(SqlStatement.parse(step.sql())));
  }

  private boolean isAdditiveRebuild(
      MigrationStep.RedefineTable rebuild, Migration migration, @Nullable Database previousSchema) {
    if (previousSchema == null) {
      return migration.getHeader().compatibleVersion() != 0;
    }
    return SchemaObject.find(
            previousSchema, "table", previous.getTable(rebuild.tableId()).getName())
        .filter(table -> TableExtension.isExtension(table.sql(), rebuild.sql()))
        .isPresent();
  }

  private static boolean isExtension(Table table, Table original) {
    List<Column> columns = table.getColumns();
    int originalCount = original.getColumns().size();
    return !table.isDropped()
        && columns.subList(0, originalCount).equals(original.getColumns())
        && columns.stream().skip(originalCount).allMatch(column -> column.derivation() == null)
        && table.getUniqueConstraints().equals(original.getUniqueConstraints());
  }

  private boolean isAddition(SqlStatement step) {
    return switch (step.getKind()) {
      case CREATE_TABLE, CREATE_VIRTUAL_TABLE, CREATE_INDEX, CREATE_VIEW, PRAGMA -> true;
      case CREATE_TRIGGER -> previous.findLiveTable(step.getTableName()).isEmpty();
      case ALTER_TABLE -> step.skipObjectName().isAt("ADD");
      default -> false;
    };
  }
}
