package io.syncline.sim.history;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.syncline.core.util.Text;
import io.syncline.sim.history.RowScript.Assignment;
import io.syncline.sim.history.TableDefinition.Rowid;
import io.syncline.sim.model.DerivedColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Generates one migration that recodes, backfills or rebuilds a table, and states its effect in the
 * model's terms. An instance is used once.
 */
final class TransformGenerator {
  /** In {@code %1$s} and {@code %2$s} for columns and {@code %3$s} for a literal. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "+%1$s",
          "%1$s * 100",
          "upper(%1$s)",
          "typeof(%1$s)",
          "CAST(%1$s AS INTEGER)",
          "%1$s || '-' || %2$s",
          "%1$s + %2$s",
          "%1$s >= %2$s",
          "coalesce(%1$s, %2$s, %3$s)",
          "CASE %1$s WHEN %3$s THEN %2$s ELSE %1$s END");

  private final RandomSource random;
  private final SchemaDraft draft;
  private final TableDefinition table;
  private final List<ColumnDefinition> scriptColumns;
  private final List<ColumnDefinition> valueColumns;
  private final List<Assignment> assignments = new ArrayList<>();

  /** For each assigned or added column, the columns of {@code table} that determine it. */
  private final Map<ColumnDefinition, Set<ColumnDefinition>> sources = new LinkedHashMap<>();

  /** Those of {@link #sources} that determine the column in every row. */
  private final Map<ColumnDefinition, Set<ColumnDefinition>> unconditionalSources = new HashMap<>();

  /** For a column that a rebuild converts, the column that had its name. */
  private final Map<ColumnDefinition, ColumnDefinition> predecessors = new HashMap<>();

  /** {@code table} needs a value column. */
  TransformGenerator(RandomSource random, SchemaDraft draft, TableDefinition table) {
    this.random = random;
    this.draft = draft;
    this.table = table;
    scriptColumns = new ArrayList<>(table.getColumns());
    valueColumns = new ArrayList<>(table.valueColumns());
  }

  void generateUpdates() {
    if (random.nextBoolean(20) && tryGenerateCopy()) {
      assignIds();
      return;
    }
    for (int remaining = random.chooseElement(List.of(1, 1, 1, 2, 2, 3));
        remaining > 0;
        remaining--) {

      ColumnDefinition target =
          random.nextBoolean(50) ? addColumn() : random.chooseElement(valueColumns);
      Set<ColumnDefinition> readColumns = new LinkedHashSet<>();
      Set<ColumnDefinition> unconditional = new LinkedHashSet<>();
      String sql =
          target.quoteName()
              + " = "
              + generateExpression(target, scriptColumns, readColumns, unconditional);
      if (random.nextBoolean(40)) {
        ColumnDefinition tested = random.chooseElement(scriptColumns);
        sql +=
            Text.format(
                " WHERE %s %s %s",
                readColumn(tested, readColumns),
                random.chooseString("=", "IS NOT", ">="),
                tested.type().chooseValue(random));
        readColumn(target, readColumns);
        if (readColumns.size() == 1 && sql.endsWith(" IS NOT NULL")) {
          unconditional.addAll(getUnconditionalSources(tested));
          unconditional.addAll(getUnconditionalSources(target));
        } else {
          unconditional.retainAll(getUnconditionalSources(target));
        }
      }
      draft.addStatement("UPDATE " + table.quoteName() + " SET " + sql);
      assignments.add(new Assignment(target, sql));
      unconditionalSources.put(target, unconditional);
      sources.put(target, readColumns);
    }
    ColumnDefinition dropped = random.chooseElement(table.valueColumns());
    if (!draft.isReferenced(dropped.id()) && random.nextBoolean(40)) {
      draft.addStatement(
          "ALTER TABLE " + table.quoteName() + " DROP COLUMN " + dropped.quoteName());
      valueColumns.remove(dropped);
    }
    assignIds();
  }

  /** Copies a column exactly into an added or another one, or swaps the two. */
  private boolean tryGenerateCopy() {
    ColumnDefinition source = random.chooseElement(valueColumns);
    ColumnDefinition target = random.chooseElement(valueColumns);
    if (source.clauses().isNotNull() || target.clauses().isNotNull()) {
      return false;
    }
    boolean isSwap = !target.equals(source) && !table.isStrict() && random.nextBoolean(50);
    if (target.equals(source)) {
      target =
          new ColumnDefinition(
              draft.allocateId(), draft.allocateName("c"), source.type(), source.clauses());
      scriptColumns.add(target);
      appendColumn(target);
    }
    String sql =
        Text.format(
            isSwap ? "%1$s = %2$s, %2$s = %1$s" : "%s = %s",
            target.quoteName(),
            source.quoteName());
    draft.addStatement("UPDATE " + table.quoteName() + " SET " + sql);
    assignments.add(new Assignment(target, sql));
    sources.put(target, Set.of(source));
    if (isSwap) {
      sources.put(source, Set.of(target));
    }
    unconditionalSources.putAll(sources);
    return true;
  }

  /** The new table has no constraints besides its key and NOT NULL. */
  void generateRebuild(boolean addsNotNull) {
    Map<String, String> valuesByName = new LinkedHashMap<>();
    List<String> definitions = new ArrayList<>();
    for (ColumnDefinition column : table.getColumns()) {
      int index = valueColumns.indexOf(column);
      valuesByName.put(column.quoteName(), column.quoteName());
      if (index < 0) {
        String definition = column.formatDefinition(table.isStrict());
        definitions.add(
            table.rowid() == Rowid.HIDDEN ? definition.replace(" INTEGER", " INT") : definition);
      } else if (random.nextBoolean(35)) {
        ColumnDefinition target = createColumn();
        valuesByName.put(column.quoteName(), convertColumn(column, target));
        valueColumns.set(index, target);
        definitions.add(target.withName(column.name()).formatDefinition(table.isStrict()));
      } else {
        definitions.add(
            column.formatDefinition(table.isStrict())
                + random.chooseOrOmit(
                    addsNotNull && !column.clauses().isNotNull() ? 60 : 0, " NOT NULL"));
      }
    }
    draft.addStatement(
        formatCreateTable(
            random.nextBoolean(50) ? random.shuffleElements(definitions) : definitions));
    draft.addStatement(
        Text.format(
            "INSERT INTO rebuilt(%s) SELECT %s FROM %s",
            String.join(", ", valuesByName.keySet()),
            String.join(", ", valuesByName.values()),
            table.quoteName()));
    draft.addStatement("DROP TABLE " + table.quoteName());
    draft.addStatement("ALTER TABLE rebuilt RENAME TO " + table.quoteName());
    assignIds();
  }

  private String formatCreateTable(List<String> definitions) {
    List<String> keyTerms =
        IntStream.range(0, table.keyColumns().size())
            .mapToObj(
                index ->
                    table.keyColumns().get(index).quoteName()
                        + (table.assignsKeys()
                            ? ""
                            : " COLLATE " + table.keyCollations().get(index)))
            .toList();
    return Text.format(
        "CREATE TABLE rebuilt(%s, PRIMARY KEY(%s))%s",
        String.join(", ", definitions), String.join(", ", keyTerms), table.formatOptions());
  }

  /** Returns the expression that fills {@code target}; only a change of type may be implicit. */
  private String convertColumn(ColumnDefinition column, ColumnDefinition target) {
    Set<ColumnDefinition> readColumns = new LinkedHashSet<>();
    boolean isImplicit =
        !target.clauses().isNotNull()
            && (column.type() == ColumnType.TEXT) != (target.type() == ColumnType.TEXT);
    Set<ColumnDefinition> unconditional =
        new LinkedHashSet<>(isImplicit ? Set.of(column) : Set.of());
    String expression =
        isImplicit
            ? readColumn(column, readColumns)
            : generateExpression(target, table.getColumns(), readColumns, unconditional);
    unconditionalSources.put(target, unconditional);
    assignments.add(new Assignment(target, target.quoteName() + " = " + expression));
    sources.put(target, readColumns);
    predecessors.put(target, column);
    return expression;
  }

  private ColumnDefinition addColumn() {
    return appendColumn(createColumn());
  }

  private ColumnDefinition appendColumn(ColumnDefinition column) {
    valueColumns.add(column);
    draft.addStatement(
        "ALTER TABLE " + table.quoteName() + " ADD " + column.formatDefinition(table.isStrict()));
    return column;
  }

  private ColumnDefinition createColumn() {
    ColumnDefinition column =
        TableGenerator.generateValueColumn(
            random, draft.allocateId(), draft.allocateName("c"), table.isStrict());
    scriptColumns.add(column);
    sources.put(column, Set.of());
    unconditionalSources.put(column, Set.of());
    return column;
  }

  private String generateExpression(
      ColumnDefinition target,
      List<ColumnDefinition> candidates,
      Set<ColumnDefinition> readColumns,
      Set<ColumnDefinition> unconditional) {
    String template = random.nextBoolean(10) ? "abs(%1$s)" : random.chooseElement(EXPRESSIONS);
    ColumnDefinition first =
        random.chooseElement(random.nextBoolean(60) ? table.valueColumns() : candidates);
    String expression =
        template
            .replace("%3$s", first.type().chooseValue(random).toString())
            .replace("%1$s", readColumn(first, readColumns));
    unconditional.addAll(getUnconditionalSources(first));
    if (template.contains("%2$s")) {
      ColumnDefinition second = random.chooseElement(candidates);
      expression = expression.replace("%2$s", readColumn(second, readColumns));
      if (template.startsWith("CASE")) {
        unconditional.retainAll(getUnconditionalSources(second));
      } else {
        unconditional.addAll(getUnconditionalSources(second));
      }
    }
    boolean replacesNull = target.clauses().isNotNull() && template.contains("%2$s");
    if (readColumns.size() > 1 && (template.startsWith("coalesce") || replacesNull)) {
      unconditional.clear();
    }
    return replacesNull
        ? Text.format("coalesce(%s, %s)", expression, target.clauses().defaultValue())
        : expression;
  }

  private Set<ColumnDefinition> getUnconditionalSources(ColumnDefinition column) {
    return unconditionalSources.getOrDefault(column, Set.of(column));
  }

  private String readColumn(ColumnDefinition column, Set<ColumnDefinition> readColumns) {
    readColumns.addAll(sources.getOrDefault(column, Set.of(column)));
    return column.quoteName();
  }

  /** Each target gets a new id, and so does each source that the table keeps. */
  private void assignIds() {
    sources.keySet().retainAll(valueColumns);
    Set<ColumnDefinition> allSources =
        sources.values().stream().flatMap(Set::stream).collect(toSet());
    valueColumns.stream()
        .filter(allSources::contains)
        .forEach(column -> sources.putIfAbsent(column, Set.of(column)));
    Set<ColumnDefinition> continued = new LinkedHashSet<>(table.keyColumns());
    sources.forEach(
        (column, readColumns) -> {
          if (readColumns.contains(getPredecessor(column))) {
            continued.add(getPredecessor(column));
          }
        });
    valueColumns.replaceAll(
        column -> sources.containsKey(column) ? deriveColumn(column, continued) : column);
    draft.putTable(table.withValueColumns(valueColumns));
  }

  private ColumnDefinition deriveColumn(ColumnDefinition column, Set<ColumnDefinition> continued) {
    ColumnDefinition predecessor = getPredecessor(column);
    Set<ColumnDefinition> readColumns = sources.getOrDefault(column, Set.of());
    int columnId = draft.allocateId();
    if (draft.isReferenced(column.id())) {
      draft.markReferenced(columnId);
    }
    draft.putDerivedColumn(
        columnId,
        new DerivedColumn(
            readColumns.stream()
                .collect(toMap(ColumnDefinition::id, ColumnDefinition::defaultValue)),
            readColumns.stream()
                .filter(
                    source ->
                        source.equals(predecessor)
                            || (!continued.contains(source)
                                && getUnconditionalSources(column).contains(source)))
                .map(ColumnDefinition::id)
                .collect(toSet()),
            new RowScript(scriptColumns, table.isStrict(), assignments, column)));
    return new ColumnDefinition(columnId, predecessor.name(), column.type(), column.clauses());
  }

  private ColumnDefinition getPredecessor(ColumnDefinition column) {
    return predecessors.getOrDefault(column, column);
  }
}
