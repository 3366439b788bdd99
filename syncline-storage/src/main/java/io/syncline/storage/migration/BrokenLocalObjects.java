package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StepLimitException;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the objects of one site that SQLite cannot evaluate: those that need an application's
 * collation or function, which a merge lacks, and those that name something that no longer exists.
 * Unlike drift, they stop only the merges of their own table.
 */
public final class BrokenLocalObjects {
  private final Database database;
  private final Catalog catalog;
  private final List<SchemaObject> objects;

  public BrokenLocalObjects(ReplicaSchema schema) {
    database = schema.getDatabase();
    catalog = schema.getCatalog();
    Map<String, SchemaBaseline.Entry> published = new SchemaBaseline(database).readEntries();
    objects =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> !published.containsKey(object.getKey()))
            .toList();
  }

  List<ValidationError> findObstacles() {
    List<ValidationError> obstacles = new ArrayList<>(findBrokenIndexes().values());
    if (obstacles.isEmpty()) { // A broken index also fails the statements that test the triggers.
      List<SchemaObject> triggers =
          objects.stream()
              .filter(SchemaObject::isTrigger)
              .filter(this::isOnReplicatedTable)
              .toList();
      for (ValidationError broken : ReferenceRules.findBrokenObjects(database, triggers)) {
        obstacles.add(
            new ValidationError(
                broken.object(),
                "a merge cannot run it, because " + broken.problem(),
                "correct or drop it"));
      }
    }
    for (SchemaObject object : objects) {
      if (object.isView() || object.findContentTableName().isPresent()) {
        findMissingName(object)
            .map(
                error ->
                    new ValidationError(
                        object.getKey(),
                        "it cannot be read (" + error + ")",
                        "drop it and create it with the present names"))
            .ifPresent(obstacles::add);
      }
    }
    obstacles.addAll(SiteObjects.listRemovedObjects(database));
    return obstacles;
  }

  /** Returns the indexes on replicated tables that a merge cannot update. */
  public Map<SchemaObject, ValidationError> findBrokenIndexes() {
    Map<SchemaObject, ValidationError> obstacles = new LinkedHashMap<>();
    for (SchemaObject index : objects) {
      if (index.isIndex() && isOnReplicatedTable(index)) {
        ReferenceRules.findIndexError(database, index)
            .map(
                error ->
                    Text.format(
                        "a merge cannot update it (%s), so edits of %s are held",
                        error, index.tableName()))
            .ifPresent(
                problem ->
                    obstacles.put(
                        index,
                        new ValidationError(
                            index.getKey(), problem, "drop it, or run `syncline repair`")));
      }
    }
    return obstacles;
  }

  /** Rebuilds the full-text indexes whose content is {@code tableName}, after it lost triggers. */
  public void rebuildSearchIndexes(String tableName, RepairReport report) {
    for (SchemaObject object : objects) {
      if (object
          .findContentTableName()
          .filter(name -> SqlText.isSameName(name, tableName))
          .isPresent()) {
        String sql =
            Text.format(
                "INSERT INTO %1$s(%1$s) VALUES ('rebuild')", quoteIdentifier(object.name()));
        findError(sql)
            .ifPresentOrElse(
                error ->
                    report
                        .problems()
                        .add(
                            Text.format(
                                "cannot rebuild %s (%s); run this in the application: %s",
                                object.getKey(), error, sql)),
                () -> report.actions().add("rebuilt the full-text index " + object.name()));
      }
    }
  }

  private boolean isOnReplicatedTable(SchemaObject object) {
    return catalog.findLiveTable(object.tableName()).isPresent();
  }

  /** Any other error can come from a function or a module that only the application has. */
  private Optional<String> findMissingName(SchemaObject object) {
    return findError(
            Text.format(
                "SELECT * FROM %s LIMIT %d",
                quoteIdentifier(object.name()), object.isView() ? 0 : 1))
        .or(() -> findQuotedDroppedColumn(object))
        .filter(error -> error.contains("no such column") || error.contains("no such table"));
  }

  /** SQLite reads a double-quoted name as a string once its column is gone. */
  private Optional<String> findQuotedDroppedColumn(SchemaObject object) {
    if (!object.isView()) {
      return Optional.empty();
    }
    return catalog.getTables().stream()
        .flatMap(
            table ->
                table.getColumns().stream()
                    .filter(column -> table.isDropped() || column.isDropped()))
        .map(Column::name)
        .distinct()
        .flatMap(name -> ReferenceRules.findQuotedReferenceError(database, object, name).stream())
        .findFirst();
  }

  private Optional<String> findError(String sql) {
    try {
      ObjectDependencies.runWithStepLimit(
          database, List.of(SqlStatement.parse(sql)), () -> database.executeScript(sql));
      return Optional.empty();
    } catch (StepLimitException e) {
      if (database.isInTransaction() && !sql.startsWith("SELECT")) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return Optional.of(Diagnostics.describeError(e));
    }
  }
}
