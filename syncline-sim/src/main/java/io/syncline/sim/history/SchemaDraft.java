package io.syncline.sim.history;

import io.syncline.sim.model.DerivedColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The mutable schema that the generators extend, and the statements of the open migration. */
final class SchemaDraft {
  private static final List<String> NAME_PREFIXES =
      List.of("order ", "q\"x", "it's", "größe", "a;--", "[b].", "Mixed", "/*", "?");

  private final RandomSource random;
  private final Map<Integer, TableDefinition> tablesById = new TreeMap<>();
  private final Set<Integer> referencedIds = new HashSet<>();
  private final List<String> statements = new ArrayList<>();
  private final Map<Integer, DerivedColumn> derivedColumns = new TreeMap<>();
  private int lastId;
  private int version;
  private boolean hasIndirectWrites;

  SchemaDraft(RandomSource random) {
    this.random = random;
  }

  /** Returns an id that no table or column has had. */
  int allocateId() {
    return ++lastId;
  }

  /** Returns an unused name that starts with {@code plainPrefix}, or one that needs quoting. */
  String allocateName(String plainPrefix) {
    String prefix = random.nextBoolean(15) ? random.chooseElement(NAME_PREFIXES) : plainPrefix;
    return prefix + allocateId();
  }

  /** Returns the tables in the order of their ids. */
  List<TableDefinition> getTables() {
    return List.copyOf(tablesById.values());
  }

  void putTable(TableDefinition table) {
    tablesById.put(table.id(), table);
  }

  void putDerivedColumn(int columnId, DerivedColumn column) {
    derivedColumns.put(columnId, column);
  }

  void removeTable(TableDefinition table) {
    tablesById.remove(table.id());
  }

  /** Records that a constraint, index or trigger uses the table or column, which forbids a drop. */
  void markReferenced(int id) {
    referencedIds.add(id);
  }

  /** Marks {@code column} as referenced and returns its quoted name. */
  String referenceColumn(ColumnDefinition column) {
    markReferenced(column.id());
    return column.quoteName();
  }

  boolean isReferenced(int id) {
    return referencedIds.contains(id);
  }

  void addStatement(String statement) {
    statements.add(statement + ";");
  }

  boolean hasStatements() {
    return !statements.isEmpty();
  }

  /** Closes the open migration. */
  SchemaVersion completeVersion() {
    String migrationSql = String.join("\n", statements);
    statements.clear();
    hasIndirectWrites |= migrationSql.contains("TRIGGER") || migrationSql.contains("REFERENCES");
    return new SchemaVersion(
        ++version, migrationSql, getTables(), hasIndirectWrites, Map.copyOf(derivedColumns));
  }
}
