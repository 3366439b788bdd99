package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.sql.UpdateStatement;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.SliceTable.Kind;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives a file's {@link SlicePlan}. It accepts the statements whose effect on a row it can prove
 * independent of all rows that the row does not look up, and rejects every other one.
 */
public final class SliceProof {
  /** These read other rows, or their order. */
  private static final Set<String> ORDER_NAMES =
      Set.of("rowid", "_rowid_", "oid", "last_insert_rowid", "changes", "total_changes");

  /** Each gives a TEXT or NULL. */
  private static final String[] TEXT_FUNCTIONS = {"lower", "upper", "trim"};

  private static final String[] JOIN_WORDS = {
    ",", "JOIN", "INNER", "LEFT", "RIGHT", "FULL", "CROSS", "NATURAL"
  };

  private final Database previousDatabase;
  private final Catalog previous;
  private final Catalog catalog;
  private final Map<String, SliceTable> tablesByName = new LinkedHashMap<>();
  private final Set<Table> sourceTables = new LinkedHashSet<>();
  private final Set<SlicePlan.Join> joins = new LinkedHashSet<>();
  private boolean canRemoveRows;
  private int line;

  /** Says which statement prevents a slice. */
  public static final class ObstacleException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ObstacleException(String message) {
      super(message);
    }
  }

  /** A table under the case-folded name that qualifies its columns in one statement or subquery. */
  private record Scope(SliceTable table, String alias) {
    /** Returns the column of this table that {@code tokens} name, and are no more than. */
    Optional<String> findColumn(List<Token> tokens) {
      return Optional.of(tokens)
          .filter(
              name -> RowIdentities.isColumnName(name) && name.get(name.size() - 1).isIdentifier())
          .filter(name -> name.size() == 1 || foldCase(name.get(0).getName()).equals(alias))
          .map(name -> foldCase(name.get(name.size() - 1).getName()))
          .filter(table.columnsByName::containsKey);
    }
  }

  private SliceProof(Database previousDatabase, Catalog previous, Catalog catalog) {
    this.previousDatabase = previousDatabase;
    this.previous = previous;
    this.catalog = catalog;
  }

  /**
   * Returns the plan of the file {@code sql}, or throws {@link ObstacleException}.
   *
   * @param lookupTableIds the tables that keep a row when its last user is gone
   * @param previousDatabase has the schema of {@code previous}, which the file turns into {@code
   *     catalog}
   */
  public static SlicePlan derivePlan(
      String sql,
      List<Integer> writtenTableIds,
      List<Integer> lookupTableIds,
      Database previousDatabase,
      Catalog previous,
      Catalog catalog) {
    SliceProof proof = new SliceProof(previousDatabase, previous, catalog);
    new MigrationScript(sql).streamEntries().forEach(proof::checkStatement);
    for (int tableId : writtenTableIds) {
      Table table = previous.findTable(tableId);
      if (table != null && !proof.sourceTables.contains(table)) {
        throw new ObstacleException("it can also write " + table.getName());
      }
    }
    for (Table table : proof.listTables(Kind.DISTINCT)) {
      if (!lookupTableIds.contains(table.getId())) {
        throw new ObstacleException("nothing refers to the distinct values in " + table.getName());
      }
    }
    return new SlicePlan(
        List.copyOf(proof.sourceTables),
        List.copyOf(proof.joins),
        proof.listTables(Kind.EXTRACTED),
        proof.listTables(Kind.DISTINCT),
        proof.canRemoveRows);
  }

  private List<Table> listTables(Kind kind) {
    return tablesByName.values().stream()
        .filter(table -> table.kind == kind)
        .map(table -> table.table)
        .toList();
  }

  private void checkStatement(MigrationScript.Entry entry) {
    line = entry.line();
    SqlStatement statement = entry.parsed();
    require(!entry.isOutline(), "is too long");
    require(
        !entry.getKind().isDefinition() || !statement.isOutsideMainDatabase(),
        "uses a temporary object");
    switch (entry.getKind()) {
      case CREATE_TABLE -> createTable(statement);
      case ALTER_TABLE ->
          alterTable(getTable(statement.getObjectName()), statement.skipObjectName());
      case CREATE_INDEX -> {
        SliceTable table = getTable(statement.getTableName());
        require(
            table.kind == Kind.EMPTY || !IndexDefinition.parse(statement).isUnique(),
            "adds a UNIQUE index to a table that has rows");
        table.addIndex(statement);
      }
      case CREATE_TRIGGER -> getTable(statement.getTableName()).hasTrigger = true;
      case DATA_CHANGE -> {
        if (statement.getTokens().get(0).matches("INSERT")) {
          checkInsert(statement);
        } else {
          checkUpdate(statement);
        }
      }
      case CREATE_VIEW, DROP_VIEW, DROP_INDEX, BEGIN, COMMIT, PRAGMA, QUERY, MAINTENANCE -> {}
      default -> throw createObstacle("drops or replaces a table or a trigger");
    }
    require(
        joins.stream().noneMatch(join -> sourceTables.contains(join.parent())),
        "looks up rows that the file also updates or copies");
  }

  private SliceTable getTable(String name) {
    return tablesByName.computeIfAbsent(foldCase(name), unused -> readTable(name));
  }

  private SliceTable readTable(String name) {
    Table table =
        previous
            .findLiveTable(name)
            .orElseThrow(() -> createObstacle("uses " + name + ", which is no replicated table"));
    SliceTable state =
        new SliceTable(
            table,
            SchemaObject.find(previousDatabase, "table", table.getName()).orElseThrow().sql(),
            Kind.EXISTING);
    for (SchemaObject object : SchemaObject.readAll(previousDatabase)) {
      if (object.belongsTo(table.getName()) && !object.isLocal()) {
        state.hasTrigger |= object.isTrigger() && !SqlText.isReservedName(object.name());
        if (object.isIndex()) {
          state.addIndex(object.parseSql());
        }
      }
    }
    return state;
  }

  private void createTable(SqlStatement statement) {
    String name = statement.getObjectName();
    Optional<Table> table = catalog.findLiveTable(name);
    require(
        table.isPresent()
            && previous.findLiveTable(name).isEmpty()
            && !tablesByName.containsKey(foldCase(name))
            && statement.skipObjectName().isAt("("),
        "does not declare the columns of a new, lasting table");
    tablesByName.put(
        foldCase(name), new SliceTable(table.orElseThrow(), statement.getSql(), Kind.EMPTY));
  }

  private void alterTable(SliceTable table, TokenCursor cursor) {
    require(
        table.kind == Kind.EXISTING && !cursor.isAt("RENAME", "TO"),
        "renames a table or alters a new one");
    Token action = cursor.readToken();
    cursor.skipIfAt("COLUMN");
    List<Token> tokens = cursor.getRemainingTokens();
    String name = foldCase(tokens.get(0).getName());
    recordChange(table, name);
    ColumnDefinition column = table.columnsByName.remove(name);
    if (action.matches("ADD")) {
      table.columnsByName.put(name, ColumnDefinition.parse(tokens));
    } else if (action.matches("RENAME") && column != null) {
      String newName = foldCase(tokens.get(2).getName());
      table.columnsByName.put(newName, column);
      recordChange(table, newName);
      table.uniqueKeys.stream()
          .filter(key -> key.names().contains(name))
          .forEach(key -> key.names().add(newName));
    }
  }

  private void recordChange(SliceTable table, String name) {
    table.changedNames.add(name);
    tablesByName.values().stream()
        .filter(
            other ->
                table.equals(other.source)
                    && other.expressionsByName.values().stream()
                        .anyMatch(words -> words.contains(name)))
        .forEach(other -> other.expressionsByName.clear());
  }

  private void checkUpdate(SqlStatement statement) {
    TokenCursor cursor = new TokenCursor(statement.getTokens());
    List<Token> tokens = new ArrayList<>(cursor.readUntil("FROM"));
    List<Token> from = cursor.skipIfAt("FROM") ? cursor.readUntil("WHERE") : List.of();
    tokens.addAll(cursor.getRemainingTokens());
    UpdateStatement update =
        UpdateStatement.parse(SqlStatement.parse(RowIdentities.joinTokens(tokens)))
            .orElseThrow(() -> createObstacle("is no plain INSERT or UPDATE"));
    Scope scope = new Scope(getTable(update.tableName()), foldCase(update.alias()));
    if (!from.isEmpty()) {
      checkLookup(parseScope(from), update.condition(), scope);
    }

    addSource(scope.table);
    require(!scope.table.hasTrigger, "can fire a trigger");
    update.assignments().values().forEach(value -> checkExpression(value, scope));
    checkExpression(update.condition(), scope);
    for (String name : update.assignments().keySet()) {
      require(
          scope.table.isStored(name)
              && scope.table.uniqueKeys.stream().noneMatch(key -> key.names().contains(name)),
          "changes a key or a UNIQUE value");
      recordChange(scope.table, name);
    }
  }

  private void addSource(SliceTable table) {
    require(table.kind == Kind.EXISTING, "updates or copies the rows of a new table");
    sourceTables.add(table.table);
  }

  private void checkInsert(SqlStatement statement) {
    InsertStatement insert = InsertStatement.parse(statement.getTokens());
    SliceTable target = getTable(insert.tableName());
    require(target.kind != Kind.EXISTING, "inserts into a table that precedes the file");
    require(!target.hasTrigger, "can fire a trigger");
    require(
        !insert.branches().isEmpty()
            && (!insert.resolvesConflicts()
                || (statement.containsSequence("OR", "IGNORE", "INTO")
                    && !statement.containsSequence("ON", "CONFLICT"))),
        "replaces rows or has no values");
    if (insert.source().get(0).matches("VALUES")) {
      require(
          target.kind == Kind.EMPTY || target.kind == Kind.CONSTANT,
          "mixes literal and computed rows");
      checkScalar(insert.source().subList(1, insert.source().size()));
      target.kind = Kind.CONSTANT;
      return;
    }
    InsertStatement.Branch select = parseSelect(insert.source());
    TokenCursor from = new TokenCursor(select.from());
    Scope scope = parseScope(from.readUntil(JOIN_WORDS));
    addSource(scope.table);
    List<String> names =
        insert.columnList().isEmpty()
            ? target.columnsByName.keySet().stream().filter(target::isStored).toList()
            : insert.columnList().stream()
                .filter(token -> !token.matches(","))
                .map(token -> foldCase(token.getName()))
                .toList();
    require(
        !select.hasWildcard()
            && names.size() == select.results().size()
            && names.stream().allMatch(target::isStored),
        "does not name its columns");
    Map<String, List<Token>> resultsByName = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      resultsByName.put(names.get(index), Expressions.removeAlias(select.results().get(index)));
    }
    if (select.isDistinct() || !select.groupTerms().isEmpty()) {
      require(
          !from.hasNext()
              && (select.groupTerms().isEmpty()
                  || listTexts(select.groupTerms()).equals(listTexts(select.results()))),
          "groups joined rows, or selects other values than it groups by");
      checkDistinctInsert(target, resultsByName, select.where(), scope);
    } else {
      canRemoveRows |= from.hasNext() || insert.resolvesConflicts();
      checkJoins(from, scope);
      checkExtraction(target, resultsByName, select.where(), scope);
    }

    target.source = scope.table;
  }

  private static Set<String> listTexts(List<List<Token>> expressions) {
    return expressions.stream()
        .map(tokens -> foldCase(RowIdentities.joinTokens(tokens)))
        .collect(Collectors.toSet());
  }

  private void checkJoins(TokenCursor from, Scope scope) {
    while (from.hasNext()) {
      require(
          from.skipIfAt("JOIN")
              || from.skipIfAt("INNER", "JOIN")
              || from.skipIfAt("LEFT", "JOIN")
              || from.skipIfAt("LEFT", "OUTER", "JOIN"),
          "has a join other than JOIN or LEFT JOIN");
      Scope inner = parseScope(from.readUntil("ON"));
      require(from.skipIfAt("ON"), "has a join without ON");
      checkLookup(inner, from.readUntil(JOIN_WORDS), scope);
    }
  }

  /** With another affinity or collation, the stored spelling would depend on the first such row. */
  private void checkDistinctInsert(
      SliceTable target, Map<String, List<Token>> resultsByName, List<Token> filter, Scope scope) {
    require(
        target.kind == Kind.EMPTY && target.assignsKey(List.copyOf(resultsByName.keySet())),
        "is not the only source of a table with assigned keys");
    Set<String> plainNames = new HashSet<>();
    Set<String> inputNames = new HashSet<>();
    resultsByName.forEach(
        (name, result) -> {
          List<Token> argument = unwrapTextFunction(result);
          String input =
              scope
                  .findColumn(argument)
                  .filter(scope.table::isStored)
                  .orElseThrow(() -> createObstacle("selects a distinct expression"));
          Affinity affinity =
              argument.equals(result) ? scope.table.getAffinity(input) : Affinity.TEXT;
          require(
              (affinity == Affinity.TEXT || affinity == Affinity.INTEGER)
                  && target.getAffinity(name) == affinity
                  && target.getCollation(name).equals("binary")
                  && scope.table.getCollation(input).equals("binary"),
              "selects distinct values that can have several spellings");
          (argument.equals(result) ? plainNames : inputNames).add(input);
          target.expressionsByName.put(name, normalizeExpression(result, input));
        });
    // A row's own value must decide whether the table has that value.
    checkScalar(filter);
    boolean testsOnlyNulls =
        filter.stream()
            .allMatch(
                token ->
                    token.matchesAny("IS", "NOT", "NULL", "NOTNULL", "AND", ".")
                        || (token.isIdentifier()
                            && (foldCase(token.getName()).equals(scope.alias)
                                || scope.table.isStored(foldCase(token.getName())))));
    inputNames.addAll(plainNames);
    require(
        (testsOnlyNulls && !hasTwoOperands(filter) ? inputNames : plainNames)
                .containsAll(Expressions.findColumnNames(filter))
            && Expressions.findCalls(filter).stream()
                .noneMatch(call -> call.name().startsWith("random")),
        "filters distinct values by another column");
    require(
        target.uniqueKeys.stream()
                .allMatch(
                    key ->
                        isAssignedKey(target, key)
                            || (key.isPlain() && key.names().equals(resultsByName.keySet())))
            && !target.declaresConflictAction(),
        "fills a table that has another UNIQUE constraint");
    target.kind = Kind.DISTINCT;
  }

  private static boolean hasTwoOperands(List<Token> condition) {
    return condition.stream().filter(token -> token.matches("IS")).count()
        != condition.stream().filter(token -> token.matches("NULL")).count();
  }

  private static List<Token> unwrapTextFunction(List<Token> tokens) {
    return tokens.size() > 3
            && tokens.get(0).matchesAny(TEXT_FUNCTIONS)
            && tokens.get(1).matches("(")
            && tokens.get(tokens.size() - 1).matches(")")
        ? tokens.subList(2, tokens.size() - 1)
        : tokens;
  }

  /** Returns the function, if {@code expression} has one, and the column that it reads. */
  private static List<String> normalizeExpression(List<Token> expression, String columnName) {
    return List.of(
        unwrapTextFunction(expression).equals(expression)
            ? ""
            : foldCase(expression.get(0).text()) + "(",
        columnName);
  }

  private static boolean isAssignedKey(SliceTable table, SliceTable.UniqueKey key) {
    return key.names().equals(Set.copyOf(table.listKeyNames()));
  }

  /** A slice cannot detect a duplicate, so each UNIQUE value must contain its source row's key. */
  private void checkExtraction(
      SliceTable target, Map<String, List<Token>> resultsByName, List<Token> filter, Scope scope) {
    resultsByName.values().forEach(result -> checkExpression(result, scope));
    checkExpression(filter, scope);
    boolean assignsKey = target.assignsKey(List.copyOf(resultsByName.keySet()));
    for (SliceTable.UniqueKey key : target.uniqueKeys) {
      if (!assignsKey || !isAssignedKey(target, key)) {
        List<String> copiedNames =
            key.names().stream()
                .flatMap(
                    name ->
                        scope
                            .findColumn(resultsByName.getOrDefault(name, List.of()))
                            .filter(input -> isExactCopy(target, name, scope.table, input))
                            .stream())
                .toList();
        require(
            target.kind == Kind.EMPTY
                && key.isPlain()
                && copiedNames.containsAll(scope.table.listKeyNames()),
            "fills a key or UNIQUE column without its source's key");
      }
    }
    require(
        target.kind == Kind.EMPTY || target.kind == Kind.EXTRACTED, "mixes copied and other rows");
    canRemoveRows |= !filter.isEmpty() || !assignsKey || target.declaresConflictAction();
    target.kind = Kind.EXTRACTED;
  }

  private static boolean isExactCopy(
      SliceTable target, String name, SliceTable source, String input) {
    return source.isUnchanged(input)
        && target.getAffinity(name) == source.getAffinity(input)
        && target.getCollation(name).equals("binary");
  }

  private InsertStatement.Branch parseSelect(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    cursor.readUntil("HAVING", "WINDOW", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT");
    require(
        tokens.get(0).matches("SELECT")
            && (!cursor.hasNext()
                || (cursor.isAt("ORDER")
                    && cursor.getRemainingTokens().stream()
                        .noneMatch(token -> token.matchesAny("(", "LIMIT")))),
        "limits or combines rows");
    return InsertStatement.parseBranches(tokens).get(0);
  }

  private Scope parseScope(List<Token> from) {
    require(
        !from.isEmpty()
            && from.size() <= 3
            && from.stream().allMatch(Token::isIdentifier)
            && (from.size() < 3 || from.get(1).matches("AS")),
        "does not select from exactly one table");
    return new Scope(
        getTable(from.get(0).getName()), foldCase(from.get(from.size() - 1).getName()));
  }

  /**
   * Requires an expression to read only its row of {@code scope}, and single rows by their keys.
   */
  private void checkExpression(List<Token> tokens, Scope scope) {
    List<Token> scalarTokens = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(tokens); cursor.hasNext(); ) {
      if (RowIdentities.isAtSubquery(cursor)) {
        InsertStatement.Branch select = parseSelect(cursor.readGroup());
        // An alias can hide a column from the condition.
        require(
            select.groupTerms().isEmpty()
                && select.results().stream()
                    .allMatch(result -> Expressions.removeAlias(result).equals(result)),
            "has a subquery with groups or an alias");
        select.results().forEach(this::checkScalar);
        checkLookup(parseScope(select.from()), select.where(), scope);
        scalarTokens.addAll(Tokenizer.tokenize("(0)"));
      } else {
        scalarTokens.add(cursor.readToken());
      }
    }
    checkScalar(scalarTokens);
  }

  private void checkScalar(List<Token> tokens) {
    require(!RowIdentities.hasAggregate(tokens), "has an aggregate");
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      require(
          !token.matchesAny("SELECT", "VALUES", "OVER")
              && !(token.matches("IN") && !tokens.get(index + 1).matches("("))
              && !(token.isIdentifier() && ORDER_NAMES.contains(foldCase(token.getName()))),
          "reads other rows, or their order, at " + token.text());
    }
  }

  private void checkLookup(Scope inner, List<Token> condition, Scope outer) {
    SliceTable table = inner.table;
    checkScalar(condition);

    if (table.kind == Kind.CONSTANT) {
      return;
    }
    require(!inner.alias.equals(outer.alias), "looks up rows that the file also updates or copies");
    Map<String, List<Token>> operandsByName = findEqualities(condition, inner, outer);
    if (table.kind == Kind.DISTINCT) {
      // The row has supplied that value itself, so each slice has the row that it finds.
      require(
          outer.table.equals(table.source)
              && !table.expressionsByName.isEmpty()
              && table.expressionsByName.entrySet().stream()
                  .allMatch(
                      entry -> {
                        List<Token> operand =
                            operandsByName.getOrDefault(entry.getKey(), List.of());
                        return outer
                            .findColumn(unwrapTextFunction(operand))
                            .filter(
                                name -> normalizeExpression(operand, name).equals(entry.getValue()))
                            .isPresent();
                      }),
          "looks up other values than those that its row has supplied");
      return;
    }
    require(table.kind == Kind.EXISTING, "looks up copied rows");
    List<String> columnNames = new ArrayList<>();
    for (Column key : table.table.getKeyColumns()) {
      String keyName = foldCase(key.name());
      columnNames.add(
          outer
              .findColumn(operandsByName.getOrDefault(keyName, List.of()))
              .filter(name -> outer.table.isUnchanged(name) && table.isUnchanged(keyName))
              .filter(name -> matchesOneKey(outer.table, name, table, key))
              .orElseThrow(
                  () ->
                      createObstacle(
                          "looks up " + table.table.getName() + " by other values than its key")));
    }
    joins.add(new SlicePlan.Join(outer.table.table, columnNames, table.table));
  }

  /** A number equals several texts, and so does a text under a coarser collation. */
  private static boolean matchesOneKey(
      SliceTable child, String name, SliceTable parent, Column key) {
    String keyName = foldCase(key.name());
    Set<Affinity> verbatim = Set.of(Affinity.TEXT, Affinity.BLOB);
    return (verbatim.contains(child.getAffinity(name)) || !verbatim.contains(key.affinity()))
        && child.getCollation(name).equals(parent.getCollation(keyName))
        && SqlText.isSameName(key.keyCollation().name(), parent.getCollation(keyName));
  }

  /**
   * Returns, by the column of {@code inner}, the value of {@code outer} that each selected row has.
   */
  private static Map<String, List<Token>> findEqualities(
      List<Token> condition, Scope inner, Scope outer) {
    Map<String, List<Token>> operandsByName = new HashMap<>();
    if (new TokenCursor(condition).readUntil("OR", "BETWEEN", "CASE").size() < condition.size()) {
      return operandsByName; // An AND need not separate two conditions.
    }

    for (TokenCursor cursor = new TokenCursor(condition);
        cursor.hasNext();
        cursor.skipIfAt("AND")) {
      TokenCursor term = new TokenCursor(cursor.readUntil("AND"));
      List<Token> left = term.readUntil("=", "==");
      if (term.skipIfAt("=") || term.skipIfAt("==")) {
        for (List<List<Token>> sides :
            List.of(
                List.of(left, term.getRemainingTokens()),
                List.of(term.getRemainingTokens(), left))) {
          List<Token> input = unwrapTextFunction(sides.get(1));
          if (inner.findColumn(input).isEmpty() && outer.findColumn(input).isPresent()) {
            inner
                .findColumn(sides.get(0))
                .ifPresent(name -> operandsByName.put(name, sides.get(1)));
          }
        }
      }
    }
    return operandsByName;
  }

  private void require(boolean condition, String obstacle) {
    if (!condition) {
      throw createObstacle(obstacle);
    }
  }

  private ObstacleException createObstacle(String obstacle) {
    return new ObstacleException(Text.format("the statement at line %d %s", line, obstacle));
  }
}
