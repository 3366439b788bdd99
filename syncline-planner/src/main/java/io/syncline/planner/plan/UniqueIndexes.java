package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks which plain indexes of a draft stand for UNIQUE constraints. An index cannot be renamed,
 * so its name is its identity, and SQLite keeps its SQL current across column renames.
 */
final class UniqueIndexes {
  private static final String DEFAULT_ACTION = "abort";

  private final Database database;
  private final Map<String, String> actionsByIndexName = new HashMap<>();
  private final Map<String, String> replacedIndexNames = new HashMap<>();
  private final Set<String> constraintIndexNames = new HashSet<>();

  /** {@code redefinedNames} are the case-folded names that the file created or dropped. */
  UniqueIndexes(Database database, Catalog previous, Set<String> redefinedNames) {
    this.database = database;
    previous.getLiveTables().stream()
        .flatMap(table -> table.getUniqueConstraints().stream())
        .filter(constraint -> !redefinedNames.contains(foldCase(constraint.indexName())))
        .forEach(
            constraint ->
                actionsByIndexName.put(constraint.indexName(), constraint.conflictAction()));
  }

  /** Returns the CREATE INDEX statement {@code index} with or without UNIQUE. */
  static String formatIndex(SqlStatement index, boolean isUnique) {
    Token keyword = index.getTokens().get(index.getTokens().get(1).matches("UNIQUE") ? 2 : 1);
    return (isUnique ? "CREATE UNIQUE " : "CREATE ") + index.getSql().substring(keyword.start());
  }

  /** Returns the UNIQUE constraint that stays in the definition because it serves as the key. */
  static Optional<Constraint> findKeyConstraint(TableDefinition definition, TableInfo table) {
    return definition.getConstraints(Constraint.Kind.PRIMARY_KEY).isEmpty()
        ? streamConstraints(definition, table.key()).findFirst()
        : Optional.empty();
  }

  Map<String, String> getReplacedIndexNames() {
    return replacedIndexNames;
  }

  /** Creates a named index for each UNIQUE constraint that leaves {@code definition}. */
  void nameConstraints(TableInfo table, TableDefinition definition) {
    boolean hasKeyConstraint = findKeyConstraint(definition, table).isPresent();
    for (String name : TableInfo.readIndexNames(database, table.name(), "u")) {
      List<IndexColumn> columns = TableInfo.readIndexColumns(database, name);
      if (!hasKeyConstraint || !columns.equals(table.key())) {
        SqlStatement index = SqlStatement.parse(createIndexSql(table.name(), columns));
        database.executeScript(index.getSql());
        replacedIndexNames.put(name, index.getObjectName());
        actionsByIndexName.put(
            index.getObjectName(),
            streamConstraints(definition, columns)
                .map(Constraint::conflictAction)
                .max(String::compareTo)
                .orElse(DEFAULT_ACTION));
      }
    }
  }

  /** Returns the unique indexes of {@code table} that rows with different keys can violate. */
  List<UniqueConstraint> readConstraints(TableInfo table, List<SchemaObject> objects) {
    List<UniqueConstraint> constraints =
        objects.stream()
            .filter(object -> object.isIndex() && object.belongsTo(table.name()))
            .filter(index -> index.parseSql().getTokens().get(1).matches("UNIQUE"))
            .map(SchemaObject::name)
            .filter(name -> !table.isKeyCoveredBy(TableInfo.readIndexColumns(database, name)))
            .sorted(Comparator.comparing(name -> !replacedIndexNames.containsValue(name)))
            .map(
                name ->
                    new UniqueConstraint(
                        name, actionsByIndexName.getOrDefault(name, DEFAULT_ACTION)))
            .toList();
    constraints.forEach(constraint -> constraintIndexNames.add(constraint.indexName()));
    return constraints;
  }

  /** Makes {@code object} a plain index if {@link #readConstraints} has returned it. */
  SchemaObject rewriteObject(SchemaObject object) {
    return object.isIndex() && constraintIndexNames.contains(object.name())
        ? new SchemaObject(
            object.type(), object.name(), object.tableName(), formatPlainIndex(object))
        : object;
  }

  /** Adds the comment by which adoption recognizes a definition that was copied from a replica. */
  private static String formatPlainIndex(SchemaObject index) {
    String sql = formatIndex(index.parseSql(), false);
    int offset =
        SqlStatement.parse(sql).getTokens().stream()
            .filter(token -> token.matches("ON"))
            .findFirst()
            .orElseThrow()
            .start();
    return sql.contains(UniqueComments.COMMENT)
        ? sql
        : sql.substring(0, offset) + UniqueComments.COMMENT + " " + sql.substring(offset);
  }

  /** Returns CREATE UNIQUE INDEX for a constraint, under a name that is not in use. */
  private String createIndexSql(String tableName, List<IndexColumn> columns) {
    String name = SchemaObject.findUnusedName(database, formatIndexName(tableName, columns));
    return "CREATE UNIQUE INDEX " + quoteIdentifier(name) + formatOnClause(tableName, columns);
  }

  /**
   * Returns whether IF NOT EXISTS skips {@code statement} because of a generated index with another
   * definition, or IF EXISTS finds a generated index, which plain SQLite lacks.
   */
  static boolean collidesWithGeneratedIndex(Database database, SqlStatement statement) {
    boolean isDrop = statement.containsSequence("DROP", "INDEX", "IF", "EXISTS");
    if (!isDrop
        && !statement.containsSequence("CREATE", "UNIQUE", "INDEX", "IF", "NOT", "EXISTS")) {
      return false;
    }
    SchemaObject index =
        SchemaObject.find(database, "index", statement.getObjectName()).orElse(null);
    if (index == null
        || database.queryLong("SELECT min(cid) FROM pragma_index_info(?)", index.name()) < 0) {
      return false;
    }
    List<IndexColumn> columns = TableInfo.readIndexColumns(database, index.name());
    return index.name().equals(formatIndexName(index.tableName(), columns))
        && index.sql().endsWith(formatOnClause(index.tableName(), columns))
        && (isDrop || !hasSameDefinition(statement, index, columns));
  }

  private static boolean hasSameDefinition(
      SqlStatement statement, SchemaObject index, List<IndexColumn> columns) {
    List<String> words = listDefinitionWords(statement);
    List<String> columnWords = words.subList(words.indexOf("(") + 1, words.size());
    return listDefinitionWords(index.parseSql()).containsAll(words)
        && columns.stream().allMatch(column -> columnWords.contains(foldCase(column.name())));
  }

  private static List<String> listDefinitionWords(SqlStatement index) {
    return index.skipObjectName().getRemainingTokens().stream()
        .filter(token -> !token.matchesAny("ASC", "DESC"))
        .map(token -> foldCase(token.getName()))
        .toList();
  }

  private static String formatIndexName(String tableName, List<IndexColumn> columns) {
    return columns.stream()
        .map(IndexColumn::name)
        .collect(Collectors.joining("_", "unique_" + tableName + "_", ""));
  }

  private static String formatOnClause(String tableName, List<IndexColumn> columns) {
    return Text.format(
        " ON %s(%s)",
        quoteIdentifier(tableName),
        columns.stream().map(IndexColumn::formatTerm).collect(Collectors.joining(", ")));
  }

  /** Returns the UNIQUE constraints that {@code table} declares on {@code columns}. */
  private static Stream<Constraint> streamConstraints(
      TableDefinition table, List<IndexColumn> columns) {
    Set<String> names =
        columns.stream().map(column -> SqlText.foldCase(column.name())).collect(Collectors.toSet());
    List<Constraint> candidates = new ArrayList<>();
    for (ColumnDefinition column : table.columns()) {
      if (names.equals(Set.of(SqlText.foldCase(column.name())))) {
        candidates.addAll(column.constraints());
      }
    }
    table.tableConstraints().stream()
        .filter(constraint -> listColumnNames(table, constraint).equals(names))
        .forEach(candidates::add);
    return candidates.stream().filter(constraint -> constraint.kind() == Constraint.Kind.UNIQUE);
  }

  /** Omits the words of the column list that are not columns, such as DESC. */
  private static Set<String> listColumnNames(TableDefinition table, Constraint constraint) {
    return Expressions.findColumnNames(constraint.operand()).stream()
        .filter(name -> table.findColumn(name).isPresent())
        .collect(Collectors.toSet());
  }
}
