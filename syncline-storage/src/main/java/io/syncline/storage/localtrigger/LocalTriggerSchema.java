package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Caches what the order of row changes needs from one version of a connection's schema. */
public final class LocalTriggerSchema {
  /** A foreign key, or a lookup of a trigger that acts as one. */
  record Reference(List<String> columnNames, String parentName, List<IndexColumn> parentKey) {}

  private final Database database;
  private final List<SchemaObject> triggers;
  private final ObjectDependencies dependencies;
  private final Set<String> observedNames = new HashSet<>();
  private final Map<String, List<Reference>> referencesByTable = new HashMap<>();
  private final Map<String, List<List<IndexColumn>>> mirroredKeysByTable = new HashMap<>();
  private final Map<String, Set<String>> oldColumnsByTable = new HashMap<>();

  private final Map<String, List<TriggerQuery>> queriesByTable = new HashMap<>();
  private final Map<String, Set<String>> derivedNamesByTable = new HashMap<>();
  private final Map<List<String>, List<Reference>> lookupsByTables = new HashMap<>();

  public LocalTriggerSchema(Database database) {
    this(database, SchemaObject.readApplicationObjects(database));
  }

  /** {@code objects} are the application's objects, with the triggers that will fire. */
  public LocalTriggerSchema(Database database, List<SchemaObject> objects) {
    this.database = database;
    triggers = objects.stream().filter(LocalTriggerSchema::isFiredBySync).toList();
    dependencies = new ObjectDependencies(objects);
    triggers.forEach(
        trigger -> observedNames.addAll(dependencies.findUsedNames(trigger.parseSql())));
  }

  /** Returns whether {@code object} is a local trigger on a table that can be replicated. */
  public static boolean isFiredBySync(SchemaObject object) {
    return object.isTrigger()
        && SqlText.isLocalName(object.name())
        && !SqlText.isLocalName(object.tableName())
        && !SqlText.isReservedName(object.tableName());
  }

  /** Returns whether {@code tableName} has a local trigger, or one can read it. */
  public boolean isObserved(String tableName) {
    return observedNames.contains(foldCase(tableName));
  }

  /**
   * Returns the queries of the triggers of {@code tableName} on {@code readName} or on a table that
   * its triggers write.
   */
  List<TriggerQuery> listQueries(String tableName, String readName) {
    return getQueries(tableName).stream()
        .filter(
            query ->
                query.readNames().contains(foldCase(readName))
                    || !Collections.disjoint(query.readNames(), getDerivedNames(readName)))
        .toList();
  }

  /**
   * Returns the statements of the triggers of {@code tableName} that modify rows which the triggers
   * of {@code parentName} can write.
   */
  List<TriggerQuery> listModifications(String tableName, String parentName) {
    return getQueries(tableName).stream()
        .filter(query -> !Collections.disjoint(query.modifiedNames(), getDerivedNames(parentName)))
        .toList();
  }

  /** Returns whether {@link #listQueries} has a result. */
  public boolean readsTable(String tableName, String readName) {
    return !listQueries(tableName, readName).isEmpty();
  }

  /**
   * Returns the columns by which the triggers of {@code tableName} look up a key of {@code
   * parentName} without a foreign key.
   */
  List<Reference> listUndeclaredReferences(String tableName, String parentName) {
    return lookupsByTables.computeIfAbsent(
        List.of(tableName, parentName), unused -> findLookups(tableName, parentName));
  }

  /** Returns whether a trigger of {@code tableName} names a column of {@code key}. */
  boolean usesColumn(String tableName, List<IndexColumn> key) {
    return streamTriggers(tableName)
        .anyMatch(trigger -> key.stream().anyMatch(column -> trigger.containsName(column.name())));
  }

  ObjectDependencies getDependencies() {
    return dependencies;
  }

  boolean hasTrigger(String tableName) {
    return triggers.stream().anyMatch(trigger -> trigger.belongsTo(tableName));
  }

  List<Reference> listReferences(String tableName) {
    return referencesByTable.computeIfAbsent(foldCase(tableName), this::readReferences);
  }

  /** Returns the UNIQUE constraints of the tables that the DELETE triggers of a table write. */
  List<List<IndexColumn>> listMirroredUniqueKeys(String tableName) {
    return mirroredKeysByTable.computeIfAbsent(
        tableName,
        unused ->
            streamDeleteTriggers(tableName)
                .flatMap(trigger -> dependencies.findWrittenNames(trigger.parseSql()).stream())
                .flatMap(this::streamUniqueKeys)
                .toList());
  }

  /** Returns the columns of OLD that the DELETE triggers of a table read. */
  Set<String> listColumnsReadOnDelete(String tableName) {
    return oldColumnsByTable.computeIfAbsent(
        tableName,
        unused -> {
          Set<String> names = new TreeSet<>();
          for (SchemaObject trigger : streamDeleteTriggers(tableName).toList()) {
            for (TokenCursor cursor = trigger.parseSql().skipObjectName(); cursor.hasNext(); ) {
              if (isSameName(cursor.readToken().getName(), "old") && cursor.skipIfAt(".")) {
                names.add(foldCase(cursor.readToken().getName()));
              }
            }
          }
          return names;
        });
  }

  private Stream<SchemaObject> streamTriggers(String tableName) {
    return triggers.stream().filter(trigger -> trigger.belongsTo(tableName));
  }

  Stream<SchemaObject> streamDeleteTriggers(String tableName) {
    return streamTriggers(tableName).filter(trigger -> trigger.hasTriggerEvent("DELETE"));
  }

  Stream<SchemaObject> streamInsertTriggers() {
    return triggers.stream().filter(trigger -> trigger.hasTriggerEvent("INSERT"));
  }

  private List<TriggerQuery> getQueries(String tableName) {
    return queriesByTable.computeIfAbsent(
        tableName,
        unused ->
            streamTriggers(tableName)
                .flatMap(trigger -> TriggerQuery.listQueries(trigger, dependencies).stream())
                .toList());
  }

  private Set<String> getDerivedNames(String tableName) {
    return derivedNamesByTable.computeIfAbsent(
        tableName,
        unused ->
            streamTriggers(tableName)
                .flatMap(trigger -> dependencies.findWrittenNames(trigger.parseSql()).stream())
                .collect(Collectors.toSet()));
  }

  private List<Reference> findLookups(String tableName, String parentName) {
    List<TriggerQuery> queries = listQueries(tableName, parentName);
    boolean isOwnTable = isSameName(tableName, parentName);
    if (queries.isEmpty()
        || (!isOwnTable
            && listReferences(parentName).stream()
                .anyMatch(reference -> isSameName(reference.parentName(), tableName)))) {
      return List.of();
    }
    Set<String> columnNames =
        TableInfo.readTable(database, tableName).columns().stream()
            .map(column -> foldCase(column.name()))
            .collect(Collectors.toCollection(TreeSet::new));
    Set<List<String>> excludedLookups = new HashSet<>();
    listReferences(tableName)
        .forEach(
            reference ->
                excludedLookups.add(
                    reference.columnNames().stream().map(SqlText::foldCase).toList()));
    List<List<IndexColumn>> ownKeys = listKeys(tableName);
    List<Reference> references = new ArrayList<>();
    for (List<IndexColumn> key : listKeys(parentName)) {
      if (ownKeys.contains(key)) { // As in id = new.id, which selects the changed row.
        excludedLookups.add(key.stream().map(column -> foldCase(column.name())).toList());
      }
      queries.stream()
          .flatMap(query -> query.listLookupColumns(key, columnNames).stream())
          .distinct()
          .filter(names -> !excludedLookups.contains(names))
          .forEach(names -> references.add(new Reference(names, parentName, key)));
    }
    if (isOwnTable) { // A column can identify rows without a declared constraint.
      ownKeys.forEach(key -> key.forEach(column -> columnNames.remove(foldCase(column.name()))));
      for (String name : columnNames) {
        List<IndexColumn> key = List.of(new IndexColumn(name, "BINARY", false));
        columnNames.stream()
            .filter(
                ownName -> queries.stream().anyMatch(query -> query.searchesColumn(name, ownName)))
            .forEach(ownName -> references.add(new Reference(List.of(ownName), parentName, key)));
      }
    }
    return references;
  }

  private List<List<IndexColumn>> listKeys(String tableName) {
    return Stream.concat(
            Stream.of(TableInfo.readTable(database, tableName).key()), streamUniqueKeys(tableName))
        .filter(key -> !key.isEmpty())
        .toList();
  }

  private Stream<List<IndexColumn>> streamUniqueKeys(String tableName) {
    return database
        .queryList(
            "SELECT name FROM pragma_index_list(?) WHERE \"unique\" AND origin <> 'pk'",
            row -> row.getString(0),
            tableName)
        .stream()
        .map(indexName -> TableInfo.readIndexColumns(database, indexName));
  }

  private List<Reference> readReferences(String tableName) {
    Map<Long, Reference> referencesById = new TreeMap<>();
    database.forEachRow(
        """
        SELECT id, "table", "from", coalesce("to", (SELECT name FROM pragma_table_info(list."table", 'main') WHERE pk = list.seq + 1))
        FROM pragma_foreign_key_list(?, 'main') AS list""",
        row -> {
          Reference reference =
              referencesById.computeIfAbsent(
                  row.getLong(0),
                  id -> new Reference(new ArrayList<>(), row.getString(1), new ArrayList<>()));
          reference.columnNames().add(row.getString(2));
          reference.parentKey().add(readParentColumn(reference.parentName(), row.getString(3)));
        },
        tableName);
    return new ArrayList<>(referencesById.values());
  }

  private IndexColumn readParentColumn(String parentName, String columnName) {
    return TableInfo.readTable(database, parentName).key().stream()
        .filter(column -> isSameName(column.name(), columnName))
        .findFirst()
        .orElse(new IndexColumn(columnName, "BINARY", false));
  }
}
