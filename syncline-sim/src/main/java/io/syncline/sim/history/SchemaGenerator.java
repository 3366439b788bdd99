package io.syncline.sim.history;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Generates an initial schema and a sequence of valid migrations. */
final class SchemaGenerator {
  private static final int MAX_TABLE_COUNT = 3;

  private final RandomSource random;
  private final SchemaDraft draft;
  private final TriggerGenerator triggerGenerator;

  /** The statement that drops the latest index or trigger of a table, by table id. */
  private final Map<Integer, String> dropStatements = new HashMap<>();

  /** The tables with a trigger or an added NOT NULL, which {@link RowScript} lacks. */
  private final Set<Integer> unmodeledUpdateTableIds = new HashSet<>();

  private SchemaGenerator(RandomSource random) {
    this.random = random;
    draft = new SchemaDraft(random);
    triggerGenerator = new TriggerGenerator(random, draft);
  }

  /** Returns versions 1 to n in order. A long schema has more than ten migrations. */
  static List<SchemaVersion> generateVersions(RandomSource random, boolean isLong) {
    SchemaGenerator generator = new SchemaGenerator(random);
    List<SchemaVersion> versions = new ArrayList<>(List.of(generator.generateInitialVersion()));
    int migrationCount = isLong ? random.nextInt(11, 12) : random.nextInt(0, 3);
    for (int index = 0; index < migrationCount; index++) {
      versions.add(generator.generateMigration());
    }
    return List.copyOf(versions);
  }

  private SchemaVersion generateInitialVersion() {
    for (int remaining = random.nextInt(1, MAX_TABLE_COUNT); remaining > 0; remaining--) {
      createTable(draft.allocateName("t"));
    }
    random.chooseSubset(draft.getTables(), 30).forEach(this::createTrigger);
    random.chooseSubset(draft.getTables(), 10).forEach(this::createIndex);
    return draft.completeVersion();
  }

  private SchemaVersion generateMigration() {
    if (random.nextBoolean(55) && tryTransform(random.chooseElement(draft.getTables()))) {
      return draft.completeVersion();
    }
    do {
      generateChange(random.chooseElement(draft.getTables()));
    } while (!draft.hasStatements() || random.nextBoolean(35));
    return draft.completeVersion();
  }

  private boolean tryTransform(TableDefinition table) {
    if (table.valueColumns().isEmpty()) {
      return false;
    }
    TransformGenerator generator = new TransformGenerator(random, draft, table);
    if (!draft.isReferenced(table.id()) && random.nextBoolean(45)) {
      boolean addsNotNull = random.nextBoolean(25);
      generator.generateRebuild(addsNotNull);
      dropStatements.remove(table.id());
      if (addsNotNull) {
        unmodeledUpdateTableIds.add(table.id());
      } else {
        unmodeledUpdateTableIds.remove(table.id());
      }
    } else if (!unmodeledUpdateTableIds.contains(table.id())) {
      generator.generateUpdates();
    }
    return draft.hasStatements();
  }

  /** Adds the statements of one change, or none if the chosen change does not fit the table. */
  private void generateChange(TableDefinition table) {
    switch (random.nextInt(0, 14)) {
      case 0, 1, 2 -> addColumn(table, draft.allocateName("c"));
      case 3 -> chooseDroppableColumn(table).ifPresent(column -> dropColumn(table, column));
      case 4, 5 ->
          chooseDroppableColumn(table)
              .ifPresent(column -> addColumn(dropColumn(table, column), column.name()));
      case 6 ->
          renameColumn(table, random.chooseElement(table.getColumns()), draft.allocateName("c"));
      case 7, 8 -> swapColumnNames(table);
      case 9 -> renameTable(table, draft.allocateName("t"));
      case 10 -> swapTableNames(table, random.chooseElement(draft.getTables()));
      case 11 -> createOrDropTable(table);
      case 12 -> createIndex(table);
      case 13 -> dropIndexOrTrigger(table);
      default -> createTrigger(table);
    }
  }

  private void createTable(String name) {
    new TableGenerator(random, draft).generateTable(name);
  }

  private void createOrDropTable(TableDefinition table) {
    int tableCount = draft.getTables().size();
    if (tableCount < MAX_TABLE_COUNT && random.nextBoolean(40)) {
      createTable(draft.allocateName("t"));
    } else if (!draft.isReferenced(table.id())) {
      draft.addStatement("DROP TABLE " + table.quoteName());
      draft.removeTable(table);
      if (tableCount == 1 || random.nextBoolean(60)) {
        createTable(table.name());
      }
    }
  }

  private void addColumn(TableDefinition table, String name) {
    ColumnDefinition column =
        TableGenerator.generateValueColumn(random, draft.allocateId(), name, table.isStrict());
    List<ColumnDefinition> columns = new ArrayList<>(table.valueColumns());
    columns.add(column);
    alterTable(
        table,
        "ADD COLUMN " + column.formatDefinition(table.isStrict()),
        table.withValueColumns(columns));
  }

  private Optional<ColumnDefinition> chooseDroppableColumn(TableDefinition table) {
    return random.chooseIfPresent(
        table.valueColumns().stream().filter(column -> !draft.isReferenced(column.id())).toList());
  }

  private TableDefinition dropColumn(TableDefinition table, ColumnDefinition column) {
    List<ColumnDefinition> columns = new ArrayList<>(table.valueColumns());
    columns.remove(column);
    return alterTable(table, "DROP COLUMN " + column.quoteName(), table.withValueColumns(columns));
  }

  private TableDefinition renameColumn(
      TableDefinition table, ColumnDefinition column, String newName) {
    return alterTable(
        table,
        "RENAME COLUMN " + column.quoteName() + " TO " + SqlText.quoteIdentifier(newName),
        table.withColumnName(column.id(), newName));
  }

  private void swapColumnNames(TableDefinition table) {
    ColumnDefinition first = random.chooseElement(table.getColumns());
    ColumnDefinition second = random.chooseElement(table.getColumns());
    if (first.id() != second.id()) {
      String temporaryName = draft.allocateName("c");
      TableDefinition renamed = renameColumn(table, first, temporaryName);
      renamed = renameColumn(renamed, second, first.name());
      renameColumn(renamed, first.withName(temporaryName), second.name());
    }
  }

  private TableDefinition renameTable(TableDefinition table, String newName) {
    return alterTable(
        table, "RENAME TO " + SqlText.quoteIdentifier(newName), table.withName(newName));
  }

  private void swapTableNames(TableDefinition first, TableDefinition second) {
    if (first.id() != second.id()) {
      TableDefinition renamed = renameTable(first, draft.allocateName("t"));
      renameTable(second, first.name());
      renameTable(renamed, second.name());
    }
  }

  private void createTrigger(TableDefinition table) {
    triggerGenerator
        .generateDefinition(table)
        .ifPresent(
            definition -> {
              String name = SqlText.quoteIdentifier(draft.allocateName("r"));
              draft.addStatement("CREATE TRIGGER " + name + " " + definition);
              dropStatements.put(table.id(), "DROP TRIGGER " + name);
              unmodeledUpdateTableIds.add(table.id());
            });
  }

  private void dropIndexOrTrigger(TableDefinition table) {
    Optional.ofNullable(dropStatements.remove(table.id())).ifPresent(draft::addStatement);
  }

  private void createIndex(TableDefinition table) {
    if (table.valueColumns().isEmpty()) {
      return;
    }
    String column = draft.referenceColumn(random.chooseElement(table.valueColumns()));
    String name = SqlText.quoteIdentifier(draft.allocateName("i"));
    dropStatements.put(table.id(), "DROP INDEX " + name);
    draft.addStatement(
        Text.format(
            "CREATE %sINDEX %s ON %s(%s)%s",
            random.chooseOrOmit(60, "UNIQUE "),
            name,
            table.quoteName(),
            random.chooseString(column, column, column + " COLLATE NOCASE", column + " > 1"),
            random.chooseOrOmit(25, " WHERE " + column + " IS NOT 1")));
  }

  private TableDefinition alterTable(TableDefinition table, String action, TableDefinition result) {
    draft.addStatement("ALTER TABLE " + table.quoteName() + " " + action);
    draft.putTable(result);
    return result;
  }
}
