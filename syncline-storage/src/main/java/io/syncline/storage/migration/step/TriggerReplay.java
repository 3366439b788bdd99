package io.syncline.storage.migration.step;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.RecordLayout;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.UpdateTrigger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Fires UPDATE triggers for the rows that the copy of a table changes. Neither definition of the
 * table need accept both versions of a row, so a temporary table stages them, and the triggers run
 * on a view of it.
 */
final class TriggerReplay {
  private static final String STAGING_TABLE = "_syncline_row_versions";
  private static final String VIEW = "_syncline_updated_row";

  /** Keeps every column list nonempty. */
  private static final String PLACEHOLDER = "_syncline_placeholder";

  private static final List<String> ROWID_NAMES = List.of("rowid", "_rowid_", "oid");

  private final Database database;
  private final RecordLayout stored;
  private final RecordLayout target;
  private final List<UpdateTrigger> triggers;
  private final List<String> changedNames;

  /** Runs a statement that fires the triggers, under the constraints of their tables. */
  private final Consumer<Runnable> triggerRunner;

  /** The case-folded names of the columns and rowids that change or that a trigger reads. */
  private final List<String> stagedNames;

  TriggerReplay(
      Database database,
      RecordLayout stored,
      RecordLayout target,
      List<UpdateTrigger> triggers,
      List<String> changedNames,
      Consumer<Runnable> triggerRunner) {
    this.triggerRunner = triggerRunner;
    this.database = database;
    this.stored = stored;
    this.target = target;
    this.triggers = triggers;
    this.changedNames = changedNames.stream().map(SqlText::foldCase).toList();
    Set<String> usedNames = new HashSet<>(this.changedNames);
    for (UpdateTrigger trigger : triggers) {
      Tokenizer.tokenize(trigger.body())
          .forEach(token -> usedNames.add(SqlText.foldCase(token.getName())));
    }
    for (String name : List.copyOf(usedNames)) {
      usedNames.addAll(
          target.definition().findInputColumns(Tokenizer.tokenize(quoteIdentifier(name))));
    }
    stagedNames =
        Stream.concat(
                Stream.of(target, stored)
                    .flatMap(layout -> layout.table().columns().stream())
                    .map(column -> SqlText.foldCase(column.name())),
                ROWID_NAMES.stream().filter(name -> stored.hasRowid()))
            .filter(usedNames::contains)
            .distinct()
            .toList();
  }

  /**
   * Runs {@code copy} between the BEFORE and the AFTER triggers, which can read the table.
   *
   * @param valueFormatter gives SQL for the new value of a column that the target does not generate
   */
  void fireAroundCopy(DerivedValues values, UnaryOperator<String> valueFormatter, Runnable copy) {
    stageRows(values, valueFormatter);
    fireTriggers(triggers.stream().filter(trigger -> !trigger.isAfter()).toList());
    copy.run();
    fireTriggers(triggers.stream().filter(UpdateTrigger::isAfter).toList());
    database.executeScript("DROP TABLE temp." + STAGING_TABLE);
  }

  private void stageRows(DerivedValues values, UnaryOperator<String> valueFormatter) {
    database.executeScript(
        Text.format(
            "CREATE TEMP TABLE %s(%s%s)",
            STAGING_TABLE, PLACEHOLDER, formatColumns(this::declareColumns)));
    List<String> sources = new ArrayList<>(List.of("NULL"));
    for (String name : stagedNames) {
      String oldValue =
          hasOldValue(name) ? DerivedValues.ROW_ALIAS + "." + quoteIdentifier(name) : "NULL";
      sources.add(oldValue);
      ColumnInfo column = target.table().findColumn(name).orElse(null);
      if (column == null) {
        sources.add(
            ROWID_NAMES.contains(name) && target.table().hasRowidAlias()
                ? valueFormatter.apply(target.table().key().get(0).name())
                : oldValue);
      } else if (!column.isGenerated()) {
        sources.add(valueFormatter.apply(name));
      }
    }
    values.executeStatement(
        Text.format(
            "INSERT INTO temp.%s SELECT %s FROM main.%s AS %s",
            STAGING_TABLE,
            String.join(", ", sources),
            quoteIdentifier(stored.table().name()),
            DerivedValues.ROW_ALIAS));
  }

  private boolean hasOldValue(String name) {
    return stored.table().findColumn(name).isPresent() || target.table().findColumn(name).isEmpty();
  }

  /** The old value has no affinity, so the view converts neither version. */
  private String declareColumns(String name) {
    String collation = target.getClauseSql(name, Constraint.Kind.COLLATE);
    return Text.format(
        "%s %s, %s %s %s %s",
        getOldName(name),
        collation,
        quoteIdentifier(name),
        target.table().findColumn(name).map(column -> column.getAffinity().name()).orElse(""),
        collation,
        target.getClauseSql(name, Constraint.Kind.GENERATED));
  }

  private void fireTriggers(List<UpdateTrigger> selected) {
    if (selected.isEmpty()) {
      return;
    }
    database.executeScript(
        Text.format(
            "CREATE TEMP VIEW %s AS SELECT %s%s FROM %s WHERE CASE %s END",
            VIEW,
            PLACEHOLDER,
            formatColumns(
                name ->
                    Text.format(
                        "%1$s AS %2$s, %2$s AS %3$s",
                        getOldName(name), quoteIdentifier(name), getNewName(name))),
            STAGING_TABLE,
            changedNames.stream().map(this::formatChangeTest).collect(joining(" "))));
    for (int index = 0; index < selected.size(); index++) {
      database.executeScript(
          Text.format(
              "CREATE TEMP TRIGGER %1$s_%2$d INSTEAD OF UPDATE ON %1$s %3$s",
              VIEW, index, selected.get(index).body()));
    }
    String updateSql =
        Text.format(
            "UPDATE %1$s SET %2$s = NULL%3$s; DROP VIEW %1$s",
            VIEW,
            PLACEHOLDER,
            formatColumns(name -> quoteIdentifier(name) + " = " + getNewName(name)));
    triggerRunner.accept(() -> database.executeScript(updateSql));
  }

  private String formatChangeTest(String name) {
    return hasOldValue(name)
        ? Text.format(
            "WHEN +%1$s IS NOT +%2$s COLLATE BINARY OR typeof(%1$s) <> typeof(%2$s) THEN 1",
            getOldName(name), STAGING_TABLE + "." + quoteIdentifier(name))
        : "WHEN 1 THEN 1";
  }

  private String formatColumns(UnaryOperator<String> formatter) {
    return stagedNames.stream().map(name -> ", " + formatter.apply(name)).collect(joining());
  }

  private String getOldName(String name) {
    return "_syncline_old_" + stagedNames.indexOf(name);
  }

  private String getNewName(String name) {
    return "_syncline_new_" + stagedNames.indexOf(name);
  }
}
