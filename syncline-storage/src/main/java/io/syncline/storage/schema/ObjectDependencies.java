package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds, by name, the views and triggers that a piece of SQL can run, and what they can access. */
public final class ObjectDependencies {
  private final Map<String, List<SchemaObject>> objectsByTableName = new HashMap<>();

  private final List<SchemaObject> tables;

  public ObjectDependencies(List<SchemaObject> objects) {
    tables = objects.stream().filter(SchemaObject::isTable).toList();
    objects.stream()
        .filter(
            object ->
                object.isView() || object.isTrigger() || object.findContentTableName().isPresent())
        .forEach(
            object ->
                objectsByTableName
                    .computeIfAbsent(foldCase(object.tableName()), name -> new ArrayList<>())
                    .add(object));
  }

  /**
   * Runs {@code work}, which executes {@code statements}, under the step limit of one statement.
   */
  public static void runWithStepLimit(
      Database database, List<SqlStatement> statements, Runnable work) {
    ObjectDependencies dependencies =
        new ObjectDependencies(SchemaObject.readApplicationObjects(database));
    database
        .getStepLimit()
        .runStatement(statements.stream().anyMatch(dependencies::canRecurse), work);
  }

  /** Returns whether {@code statement} can run a recursive query. */
  public boolean canRecurse(SqlStatement statement) {
    return listReachedStatements(statement).stream()
        .anyMatch(
            reached ->
                reached.containsSequence("WITH")
                    && reached.containsSequence("UNION")); // RECURSIVE is optional.
  }

  /** Returns case-folded names, which include each table that {@code statement} can access. */
  public Set<String> findUsedNames(SqlStatement statement) {
    return listReachedStatements(statement).stream()
        .flatMap(reached -> listNames(reached).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the case-folded names of the tables and views that {@code statement} can write, also
   * through foreign-key actions.
   */
  public Set<String> findWrittenNames(SqlStatement statement) {
    Set<String> names = new TreeSet<>();
    addWrittenNames(statement, names);
    return names;
  }

  private void addWrittenNames(SqlStatement statement, Set<String> names) {
    for (SqlStatement reached : listReachedStatements(statement)) {
      for (String name : reached.findWrittenTables()) {
        if (names.add(foldCase(name))) {
          tables.stream()
              .filter(table -> canHaveAction(table, name))
              .map(table -> "DELETE FROM " + SqlText.quoteIdentifier(table.name()))
              .forEach(sql -> addWrittenNames(SqlStatement.parse(sql), names));
        }
      }
    }
  }

  /** Returns whether {@code table} refers to {@code parentName}, and declares any action. */
  private static boolean canHaveAction(SchemaObject table, String parentName) {
    if (!foldCase(table.sql()).contains("references")) {
      return false;
    }
    SqlStatement definition = table.parseSql();
    List<Token> tokens = definition.getTokens();
    return (definition.containsSequence("CASCADE") || definition.containsSequence("SET"))
        && IntStream.range(1, tokens.size())
            .anyMatch(
                index ->
                    tokens.get(index - 1).matches("REFERENCES")
                        && SqlText.isSameName(tokens.get(index).getName(), parentName));
  }

  /**
   * Partitions {@code triggers} so that none uses a table that another group writes. Keeps their
   * order.
   */
  public List<List<SchemaObject>> groupBySharedTables(List<SchemaObject> triggers) {
    List<Set<String>> writtenNames =
        triggers.stream().map(trigger -> findWrittenNames(trigger.parseSql())).toList();
    List<Set<String>> usedNames =
        triggers.stream().map(trigger -> findUsedNames(trigger.parseSql())).toList();
    List<Integer> groupIds = new ArrayList<>(IntStream.range(0, triggers.size()).boxed().toList());
    for (int writer = 0; writer < triggers.size(); writer++) {
      for (int user = 0; user < triggers.size(); user++) {
        if (!Collections.disjoint(writtenNames.get(writer), usedNames.get(user))) {
          Collections.replaceAll(groupIds, groupIds.get(user), groupIds.get(writer));
        }
      }
    }
    Map<Integer, List<SchemaObject>> groups = new LinkedHashMap<>();
    for (int index = 0; index < triggers.size(); index++) {
      groups.computeIfAbsent(groupIds.get(index), id -> new ArrayList<>()).add(triggers.get(index));
    }
    return List.copyOf(groups.values());
  }

  /** Returns {@code root}, and the definitions of the views and triggers that it can run. */
  public List<SqlStatement> listReachedStatements(SqlStatement root) {
    List<SqlStatement> statements = new ArrayList<>(List.of(root));
    Set<SchemaObject> reachedObjects = new HashSet<>();
    for (int index = 0; index < statements.size(); index++) {
      List<String> writtenNames = statements.get(index).findWrittenTables();
      for (String name : listNames(statements.get(index))) {
        for (SchemaObject object : objectsByTableName.getOrDefault(name, List.of())) {
          if ((!object.isTrigger() || writtenNames.stream().anyMatch(object::belongsTo))
              && reachedObjects.add(object)) {
            statements.add(object.parseSql());
          }
        }
      }
    }
    return statements;
  }

  private static List<String> listNames(SqlStatement statement) {
    return statement.getTokens().stream()
        .map(token -> foldCase(token.getName()))
        .distinct()
        .toList();
  }
}
