package io.syncline.storage.schema;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.outbox.OutboxEditor.Operation;
import io.syncline.storage.outbox.OutboxEditor.Write;
import io.syncline.storage.schema.definition.SchemaObject;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The writes that the BEFORE or the AFTER triggers of an ON DELETE action can make. */
final class CascadeTriggers {
  private final Map<String, Set<Operation>> operationsByTable =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  CascadeTriggers(List<SchemaObject> triggers, DropCascades.ForeignKey key, boolean isAfter) {
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (SchemaObject trigger : triggers) {
        SqlStatement statement = trigger.parseSql();
        TokenCursor event = statement.skipObjectName();
        event.skipIfAt("BEFORE");
        if (operationsByTable.containsKey(trigger.tableName())
            || (trigger.belongsTo(key.child().getName())
                && event.skipIfAt("AFTER") == isAfter
                && event.isAt(key.deletesRows() ? "DELETE" : "UPDATE"))) {
          hasGrown |= addWrites(statement);
        }
      }
    }
  }

  boolean canCauseWrite(Write write) {
    return operationsByTable
        .getOrDefault(write.table().getName(), Set.of())
        .contains(write.operation());
  }

  /** Returns whether {@code trigger} adds a table or an operation. */
  private boolean addWrites(SqlStatement trigger) {
    Set<Operation> operations = EnumSet.noneOf(Operation.class);
    if (trigger.containsSequence("INTO")) {
      operations.add(Operation.INSERT);
    }
    if (trigger.containsSequence("SET")) {
      operations.add(Operation.UPDATE);
    }
    if (trigger.containsSequence("DELETE", "FROM") || trigger.containsSequence("REPLACE", "INTO")) {
      operations.add(Operation.DELETE);
    }
    boolean hasGrown = false;
    for (String tableName : trigger.findWrittenTables()) {
      hasGrown |=
          operationsByTable
              .computeIfAbsent(tableName, unused -> EnumSet.noneOf(Operation.class))
              .addAll(operations);
    }
    return hasGrown;
  }
}
