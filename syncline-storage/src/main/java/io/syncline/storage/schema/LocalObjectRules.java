package io.syncline.storage.schema;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds local_* objects that would make a merge fail or give one site different rows. */
public final class LocalObjectRules {
  private LocalObjectRules() {}

  /** Returns each harmful object among {@code objects} with its obstacle. */
  public static Map<SchemaObject, ValidationError> findHarmfulObjects(
      List<SchemaObject> objects, Catalog catalog) {
    Set<String> replicatedNames = new HashSet<>();
    catalog.getLiveTables().stream()
        .map(Table::getName)
        .forEach(name -> replicatedNames.add(SqlText.foldCase(name)));
    List<SchemaObject> triggers =
        objects.stream()
            .filter(
                object ->
                    object.isTrigger()
                        && (SqlText.isLocalName(object.name())
                            || !replicatedNames.contains(SqlText.foldCase(object.tableName()))))
            .toList();
    Map<SchemaObject, ValidationError> obstacles = new LinkedHashMap<>();
    for (SchemaObject object : objects) {
      if (!object.isLocal() || !replicatedNames.contains(SqlText.foldCase(object.tableName()))) {
        continue;
      }
      String problem = findProblem(object, triggers, replicatedNames);
      if (!problem.isEmpty()) {
        obstacles.put(
            object,
            new ValidationError(object.getKey(), problem, "drop it, or define it in a migration"));
      }
    }
    return obstacles;
  }

  private static String findProblem(
      SchemaObject object, List<SchemaObject> triggers, Set<String> replicatedNames) {
    SqlStatement statement = object.parseSql();
    if (object.isIndex()) {
      return statement.containsSequence("CREATE", "UNIQUE")
          ? "a local UNIQUE index on a replicated table would reject merged rows"
          : "";
    }
    if (statement.containsSequence("RAISE", "(", "IGNORE")) {
      return "RAISE(IGNORE) in a local trigger would skip merged rows or their capture";
    }
    return findWrittenTables(object, triggers).stream()
        .filter(replicatedNames::contains)
        .map(name -> "it also fires on merges and writes the replicated table " + name)
        .findFirst()
        .orElse("");
  }

  /** Returns what {@code trigger} writes, directly or through other triggers that merges fire. */
  private static List<String> findWrittenTables(SchemaObject trigger, List<SchemaObject> triggers) {
    List<SchemaObject> firedTriggers = new ArrayList<>(List.of(trigger));
    List<String> names = new ArrayList<>();
    for (int index = 0; index < firedTriggers.size(); index++) {
      for (String name : firedTriggers.get(index).parseSql().findWrittenTables()) {
        names.add(SqlText.foldCase(name));
        triggers.stream()
            .filter(other -> other.belongsTo(name) && !firedTriggers.contains(other))
            .forEach(firedTriggers::add);
      }
    }
    return names;
  }
}
