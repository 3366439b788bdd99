package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.schema.VirtualTableRules;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the generated columns and indexes of one table: those of a migration, and those that a
 * site already has from an earlier release or from its application.
 */
public final class ComputedValueRules {
  private final TableDefinition definition;
  private final ExpressionRules rules;

  public ComputedValueRules(TableDefinition definition, TableInfo table) {
    this.definition = definition;
    rules =
        new ExpressionRules(
            definition,
            table.columns().stream()
                .collect(
                    Collectors.toMap(column -> foldCase(column.name()), ColumnInfo::declaredType)));
  }

  /** Creates the rules for a {@code definition} that no database has. */
  public ComputedValueRules(TableDefinition definition) {
    this.definition = definition;
    rules = new ExpressionRules(definition);
  }

  /**
   * Returns a warning for each obstacle in replicated tables, their indexes, and virtual tables.
   */
  public static List<String> listWarnings(Database database, Catalog catalog) {
    List<ValidationError> obstacles = new ArrayList<>();
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    for (SchemaObject object : objects) {
      if (object.sql().startsWith("CREATE VIRTUAL")) {
        obstacles.addAll(VirtualTableRules.findObstacles(object.getKey(), object.parseSql()));
        continue;
      }
      if (!object.isTable() || catalog.findLiveTable(object.name()).isEmpty()) {
        continue;
      }
      TableInfo table = TableInfo.readTable(database, object.name());
      ComputedValueRules rules = new ComputedValueRules(TableDefinition.parse(object.sql()), table);
      for (ColumnInfo column : table.columns()) {
        obstacles.addAll(
            rules.checkColumn("column " + table.name() + "." + column.name(), column, false));
      }
      for (SchemaObject index : filterIndexes(objects, table.name())) {
        obstacles.addAll(
            rules.checkIndex(index.getKey(), IndexMasks.parseDeclaration(index.sql()), false));
      }
    }
    Stream<String> failures =
        MaskedIndexes.listFailed(database, catalog.getLiveTables()).stream()
            .map(
                index ->
                    Text.format(
                        "%s is masked: on a row of %s, its expression fails or depends on the SQLite version, as a decimal number from JSON does. Fix: correct the row, then run `syncline repair`; or index a plain column",
                        index.getKey(), index.tableName()));
    return Stream.concat(
            obstacles.stream()
                .map(
                    obstacle ->
                        Text.format(
                            "replace %s: %s. Fix: %s",
                            obstacle.object(), obstacle.problem(), obstacle.fix())),
            Stream.concat(failures, describeDeclaredActions(catalog)))
        .toList();
  }

  private static Stream<String> describeDeclaredActions(Catalog catalog) {
    return catalog.getLiveTables().stream()
        .flatMap(table -> table.getUniqueConstraints().stream())
        .filter(unique -> unique.conflictAction().matches("ignore|replace"))
        .map(
            unique ->
                Text.format(
                    "UNIQUE %1$s declares ON CONFLICT %2$s, which no longer applies, so a duplicate fails. Fix: write INSERT OR %2$s and UPDATE OR %2$s;"
                        + " then drop the index %1$s in a migration, and create it again as a UNIQUE index",
                    unique.indexName(), unique.conflictAction().toUpperCase(Locale.ROOT)));
  }

  /** Returns the indexes of {@code tableName} for which a client can compute other entries. */
  public static List<String> listVersionDependentIndexes(Database database, String tableName) {
    List<SchemaObject> indexes =
        filterIndexes(SchemaObject.readApplicationObjects(database), tableName);
    if (indexes.isEmpty()) {
      return List.of();
    }
    TableDefinition definition =
        TableDefinition.parse(SchemaObject.find(database, "table", tableName).orElseThrow().sql());
    ExpressionRules rules =
        new ComputedValueRules(definition, TableInfo.readTable(database, tableName)).rules;
    return indexes.stream()
        .filter(index -> !MaskedIndexes.isMasked(index))
        .filter(
            index ->
                !rules
                    .findVersionDependence(index.getKey(), IndexDefinition.parse(index.parseSql()))
                    .isEmpty())
        .map(SchemaObject::name)
        .toList();
  }

  private static List<SchemaObject> filterIndexes(List<SchemaObject> objects, String tableName) {
    return objects.stream()
        .filter(object -> object.isIndex() && object.belongsTo(tableName))
        .toList();
  }

  /** Checks an index; {@code hasOlderRows} if a site can hold rows that were written without it. */
  public List<ValidationError> checkIndex(
      String object, IndexDefinition index, boolean hasOlderRows) {
    List<ValidationError> obstacles = new ArrayList<>(rules.findVersionDependence(object, index));
    for (List<Token> term : index.terms()) {
      obstacles.addAll(rules.findFallibleOperations(object, term, index.predicate(), hasOlderRows));
    }
    if (!index.predicate().isEmpty()) {
      obstacles.addAll(
          rules.findFallibleOperations(object, index.predicate(), List.of(), hasOlderRows));
    }
    return obstacles;
  }

  /** Checks {@code column}, if it is generated, as {@link #checkIndex} does an index. */
  public List<ValidationError> checkColumn(String object, ColumnInfo column, boolean hasOlderRows) {
    Constraint generated =
        definition
            .findColumn(column.name())
            .flatMap(declared -> declared.findConstraint(Constraint.Kind.GENERATED))
            .orElse(null);
    if (generated == null) {
      return List.of();
    }
    List<Token> expression = generated.operand();
    List<ValidationError> obstacles =
        new ArrayList<>(rules.findVersionDependence(object, foldCase(column.name())));
    obstacles.addAll(rules.findFallibleOperations(object, expression, List.of(), hasOlderRows));
    boolean hasUncheckedRows = hasOlderRows || rules.countStoredInputs(expression) > 1;
    if (column.isNotNull() && hasUncheckedRows) {
      obstacles.add(
          new ValidationError(
              object,
              Text.format(
                  "NOT NULL on the generated column %s can fail on older or merged rows",
                  column.name()),
              "remove NOT NULL"));
    }
    // SQLite 3.40 does not check the type of a VIRTUAL column, and the bundled version does.
    boolean isVirtual = !definition.findColumn(column.name()).orElseThrow().isStoredGenerated();
    StorageClass type = column.findStrictType();
    if (type != null
        && (hasUncheckedRows || isVirtual)
        && rules.canViolateType(expression, type, hasOlderRows)) {
      obstacles.add(
          new ValidationError(
              object,
              Text.format(
                  "the STRICT type of the generated column %s can fail on older or merged rows",
                  column.name()),
              Text.format(
                  "write CAST(... AS %s) around the expression, or use the type ANY", type)));
    }
    return obstacles;
  }
}
