package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses a file that can convert a local table twice: by its own statement, and by an UPDATE
 * trigger that sites, unlike SQLite, fire for the values that a rebuild changes.
 */
final class RepeatedConversionCheck {
  private final TransformTriggers triggers;
  private final RebuiltTableObjects rebuiltObjects;
  private final Diagnostics diagnostics;
  private final List<LocalWrite> writes = new ArrayList<>();

  /** The local tables that the file empties after the transforms. */
  private final List<String> clearedNames = new ArrayList<>();

  private record LocalWrite(String tableName, SqlStatement statement, boolean isTrailing) {}

  RepeatedConversionCheck(
      TransformTriggers triggers, RebuiltTableObjects rebuiltObjects, Diagnostics diagnostics) {
    this.triggers = triggers;
    this.rebuiltObjects = rebuiltObjects;
    this.diagnostics = diagnostics;
  }

  void traceLocalStatement(SqlStatement statement, boolean isTrailing) {
    if (isTrailing && statement.getKind() == StatementKind.DROP_TABLE) {
      clearedNames.add(statement.getObjectName());
    } else if (statement.getKind() == StatementKind.DATA_CHANGE) {
      String name = statement.findWrittenTables().get(0);
      if (statement.getTokens().get(0).matches("DELETE")) {
        if (isTrailing && !statement.containsSequence("WHERE")) {
          clearedNames.add(name);
        }
      } else if (statement.containsSequence("SET")
          || statement.containsSequence("FROM")
          || statement.containsSequence("REPLACE", "INTO")) {
        writes.add(new LocalWrite(name, statement, isTrailing));
      }
    }
  }

  void checkTable(TableSuccession.Successor successor) {
    TableLineage table = successor.lineage();
    Table previous = table.getOrigin();
    if (previous == null || table.isOriginal()) {
      return;
    }
    List<String> localNames = new ArrayList<>();
    for (LocalWrite write : writes) {
      localNames.removeIf(name -> isSameName(name, write.tableName()));
      boolean isRecomputed = write.isTrailing() && write.statement().containsName(table.getName());
      if (!isRecomputed
          && clearedNames.stream().noneMatch(name -> isSameName(name, write.tableName()))) {
        localNames.add(write.tableName());
      }
    }
    for (String localName : localNames) {
      if (triggers.canWriteThroughTrigger(previous.getId(), localName)) {
        diagnostics.setLocation("table " + localName);
        diagnostics.addObstacle(
            Text.format(
                "sites could apply a change to this local table twice: the file writes it directly, and also edits and rebuilds %s, whose triggers write it",
                table.getName()),
            "split the file between the data statements and the rebuild, or clear and refill the table at its end");
        continue;
      }
      if (successor.previous() == null) {
        continue; // After a key change, sites report such a trigger instead of firing it.
      }
      Stream.concat(
              rebuiltObjects.listKeptTriggers(previous, localName).stream(),
              triggers.streamActiveTriggers(previous.getId()))
          .filter(
              trigger -> trigger.hasTriggerEvent("UPDATE") && usesConvertedColumn(trigger, table))
          .filter(
              trigger ->
                  trigger.parseSql().findWrittenTables().stream()
                      .anyMatch(name -> isSameName(name, localName)))
          .findFirst()
          .ifPresent(
              trigger -> {
                diagnostics.setLocation(trigger.getKey());
                diagnostics.addObstacle(
                    Text.format(
                        "sites could apply a change twice: this trigger fires for the values that the rebuild of %s changes, and the file also writes the trigger's table %s",
                        table.getName(), localName),
                    "drop the trigger at the start of the file and create it at the end, or clear and refill "
                        + localName
                        + " at the end");
              });
    }
  }

  private static boolean usesConvertedColumn(SchemaObject trigger, TableLineage table) {
    return table.getInfo().getStoredColumns().stream()
        .anyMatch(
            column -> {
              TableLineage.ColumnState state = table.getState(column.name());
              Column source = state.value().getStoredColumn();
              return trigger.containsName(column.name())
                  && (source == null || !source.equals(state.predecessor()));
            });
  }
}
