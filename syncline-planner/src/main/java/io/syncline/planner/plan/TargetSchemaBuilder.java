package io.syncline.planner.plan;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Assigns permanent ids to the final objects of a draft, and rewrites them for replication. */
final class TargetSchemaBuilder {
  private final DraftObjects draft;
  private final Database database;
  private final Catalog previous;
  private final Collection<String> partitionColumnNames;
  private final ExpressionEvaluator evaluator;
  private final Map<String, String> locations;
  private final Diagnostics diagnostics;
  private final UniqueIndexes uniqueIndexes;

  TargetSchemaBuilder(
      DraftObjects draft,
      Catalog previous,
      Collection<String> partitionColumnNames,
      ExpressionEvaluator evaluator,
      Map<String, String> locations,
      Diagnostics diagnostics) {
    this.draft = draft;
    this.database = draft.getDatabase();
    this.previous = previous;
    this.partitionColumnNames = partitionColumnNames;
    this.evaluator = evaluator;
    this.locations = locations;
    this.diagnostics = diagnostics;
    draft.refreshDefinitions();
    uniqueIndexes = new UniqueIndexes(database, previous, locations.keySet());
  }

  /** {@code correctedInputIds} has, by table id, the columns that corrections read. */
  TargetSchema buildSchema(
      List<TableSuccession.Successor> successors,
      List<String> keptLocalNames,
      Map<Integer, Set<Integer>> correctedInputIds) {
    int version = previous.getVersion() + 1;
    successors.forEach(
        table -> uniqueIndexes.nameConstraints(table.info(), table.lineage().getDefinition()));
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    // A table's id is its position in a list that only grows, so ids are never reused.
    List<Table> tables = new ArrayList<>(previous.getTables());
    tables.replaceAll(
        table ->
            table.isDropped()
                ? table
                : markConsumed(markDropped(table, version), version, correctedInputIds));
    List<TargetSchema.TargetTable> targetTables = new ArrayList<>();
    for (TableSuccession.Successor successor : successors) {
      Table continued = successor.previous();
      diagnostics.setLocation(successor.lineage().getLocation());
      Table table =
          new CatalogTableBuilder(
                  successor, version, !correctedInputIds.isEmpty(), evaluator, diagnostics)
              .buildTable(
                  continued == null ? tables.size() + 1 : continued.getId(),
                  uniqueIndexes.readConstraints(successor.info(), objects));
      if (continued == null) {
        tables.add(table);
      } else {
        table =
            markConsumed(table, version, correctedInputIds)
                .withConsumedColumns(successor.lineage().getTriggerColumnIds());
        tables.set(table.getId() - 1, table);
      }
      targetTables.add(
          new TargetSchema.TargetTable(
              successor,
              table,
              TableRewriter.rewriteTable(
                  successor.lineage().getDefinition(), successor.info(), table)));
    }
    Set<TableLineage> keylessTables = new HashSet<>(draft.getLineages());
    successors.forEach(successor -> keylessTables.remove(successor.lineage()));
    List<String> localNames =
        Stream.concat(
                objects.stream().filter(draft::isLocal).map(SchemaObject::name),
                keptLocalNames.stream())
            .toList();
    Catalog catalog =
        new PartitionRules(database, previous, partitionColumnNames, diagnostics)
            .assignPartitionColumns(
                new Catalog(
                    version, tables, (int) database.queryLong("PRAGMA user_version"), localNames),
                targetTables);
    targetTables.replaceAll(
        target ->
            new TargetSchema.TargetTable(
                target.successor(), catalog.getTable(target.table().getId()), target.sql()));
    return new TargetSchema(
        catalog,
        targetTables,
        objects.stream()
            .filter(object -> !object.isTable() && !draft.belongsToLocalTable(object))
            .filter(object -> !keylessTables.contains(draft.findLineage(object.tableName())))
            .map(uniqueIndexes::rewriteObject)
            .toList(),
        locations,
        uniqueIndexes.getReplacedIndexNames());
  }

  private static Table markDropped(Table table, int version) {
    return new Table(
            table.getId(),
            table.getName(),
            table.getColumns(),
            table.getKeyColumns().stream().map(Column::id).toList(),
            table.getCreatedVersion(),
            version)
        .withConsumedColumns(table.getConsumedColumnIds());
  }

  /** Marks the inputs of corrections that end at {@code version}. */
  private static Table markConsumed(
      Table table, int version, Map<Integer, Set<Integer>> correctedInputIds) {
    return table.withConsumedColumns(
        correctedInputIds.getOrDefault(table.getId(), Set.of()).stream()
            .filter(id -> table.isDropped() || table.getLineage().getEndVersion(id) == version)
            .toList());
  }
}
