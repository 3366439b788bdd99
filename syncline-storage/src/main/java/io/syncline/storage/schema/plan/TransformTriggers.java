package io.syncline.storage.schema.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.UpdateTrigger;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The local UPDATE triggers that exist while a file writes their table. A site needs them during
 * the table's transforms, also if the file creates, changes or drops them.
 */
final class TransformTriggers {
  private final DraftObjects draft;
  private final Map<String, SchemaObject> triggersByName = new LinkedHashMap<>();
  private final Set<String> createdNames = new HashSet<>();

  /** The recorded triggers that the file has not dropped, and whose text a rename can change. */
  private final Set<String> liveNames = new HashSet<>();

  TransformTriggers(DraftObjects draft) {
    this.draft = draft;
  }

  /** Call for each statement that is not on a local table, before the draft runs it. */
  void traceStatement(SqlStatement statement, List<MigrationScript.Entry> trailingEntries) {
    if (statement.getKind().isDefinition()) {
      refreshDefinitions();
      if (statement.getKind() == StatementKind.CREATE_TRIGGER) {
        createdNames.add(foldCase(statement.getObjectName()));
      }
    } else if (statement.containsSequence("UPDATE")) {
      for (SchemaObject object : SchemaObject.readApplicationObjects(draft.getDatabase())) {
        if (object.isLocal()
            && statement.findWrittenTables().stream().anyMatch(object::belongsTo)
            && UpdateTrigger.parseTrigger(object).isPresent()
            && !needsTrailingEntry(object, trailingEntries)) {
          triggersByName.put(foldCase(object.name()), object);
          liveNames.add(foldCase(object.name()));
        }
      }
    }
  }

  /** Returns each trigger's last definition before it was dropped or the file ended. */
  Collection<SchemaObject> listTriggers() {
    refreshDefinitions();
    return triggersByName.values();
  }

  /** Sites fill the table of such a new trigger after the transforms, from their results. */
  private boolean needsTrailingEntry(SchemaObject trigger, List<MigrationScript.Entry> entries) {
    return createdNames.contains(foldCase(trigger.name()))
        && entries.stream()
            .flatMap(entry -> entry.parsed().findWrittenTables().stream())
            .anyMatch(trigger.parseSql()::containsName);
  }

  private void refreshDefinitions() {
    for (String name : List.copyOf(liveNames)) {
      draft
          .findObject("trigger", name)
          .ifPresentOrElse(
              trigger -> triggersByName.put(name, trigger), () -> liveNames.remove(name));
    }
  }
}
