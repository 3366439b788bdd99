package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.inspect.Violation.Kind;
import io.syncline.storage.schema.ApplicationStubs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rows that break a UNIQUE, FOREIGN KEY or CHECK constraint. Nothing is stored, so a case
 * disappears as soon as an edit resolves it. Each constraint costs a scan of its index or table.
 */
public final class Violations {
  /** A list of violations ends once its keys and values have this size. */
  public static final long MAX_LISTED_BYTES = 64 << 20;

  /**
   * The rows {@code t} of a table that satisfy {@code clauses}, and the values to report.
   *
   * @param guardedClauses like {@code clauses}, but selects the rows that have {@link
   *     CheckFailures}
   * @param rowClauses like {@code clauses}, but fast for a single row; empty if only a scan can
   *     test one
   * @param parentTableName empty unless the constraint is a foreign key
   * @param inputSql a list of the expressions on the row that decide whether it is a violation
   */
  record Query(
      Kind kind,
      String tableName,
      List<String> key,
      String constraint,
      List<String> values,
      String clauses,
      String guardedClauses,
      String rowClauses,
      String parentTableName,
      String inputSql) {
    Query(
        Kind kind,
        CapturedTable table,
        String constraint,
        List<String> values,
        String clauses,
        String guardedClauses,
        String rowClauses,
        String inputSql) {
      this(
          kind,
          table.table().getName(),
          table.getKeyValues("t"),
          constraint,
          values,
          clauses,
          guardedClauses,
          rowClauses,
          "",
          inputSql);
    }
  }

  /** The number of rows that break one constraint. */
  public record ConstraintCount(Kind kind, String tableName, String constraint, long rowCount) {}

  private record ForeignKeyColumn(int id, String parentTable, String name, String parentName) {}

  private final Database database;
  private final Catalog catalog;
  private long scanCount;

  public Violations(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /**
   * Returns up to {@code maxCount} violations by table, or fewer if their values are very large.
   * Rows of one clash are adjacent.
   */
  public List<Violation> listViolations(int maxCount) {
    return database.callInSnapshot(
        () -> {
          List<Violation> violations = new ArrayList<>();
          long[] byteCount = {0};
          for (Query query : createQueries()) {
            int startIndex = violations.size();
            long startByteCount = byteCount[0];
            Consumer<Violation> collector =
                violation -> {
                  if (violations.size() < maxCount && byteCount[0] < MAX_LISTED_BYTES) {
                    violations.add(violation);
                    byteCount[0] += countBytes(violation);
                  }
                };
            try {
              selectRows(query, query.clauses, maxCount - startIndex, collector);
            } catch (StorageException e) {
              violations.subList(startIndex, violations.size()).clear();
              byteCount[0] = startByteCount;
              checkEachRow(query, e, collector);
            }
          }
          return violations;
        });
  }

  /** Passes every violation of a replicated row, in the order of {@link #listViolations}. */
  public void checkAllRows(Consumer<Violation> consumer) {
    for (Query query : createReplicatedQueries()) {
      if (query.kind == Kind.CHECK) {
        try {
          // A failure must occur before consumer has received a row.
          if (database.queryLong("SELECT count(*) " + query.clauses) == 0) {
            continue;
          }
        } catch (StorageException e) {
          checkEachRow(query, e, consumer);
          continue;
        }
      }
      selectRows(query, query.clauses, -1, consumer);
    }
  }

  /**
   * Passes the violations of the rows that {@code keySource} gives to its second argument, for each
   * replicated table. It scans a table only once for each UNIQUE index that permits no lookup.
   * {@code keySource} must run in a snapshot.
   */
  public void checkRows(
      BiConsumer<Table, Consumer<List<Value>>> keySource, Consumer<Violation> consumer) {
    Map<Integer, List<Consumer<List<Value>>>> checksByTableId = new HashMap<>();
    for (Table table : catalog.getLiveTables()) {
      keySource.accept(
          table,
          key ->
              checksByTableId
                  .computeIfAbsent(
                      table.getId(),
                      id ->
                          createTableQueries(table).stream()
                              .map(query -> createRowCheck(table, query, consumer))
                              .toList())
                  .forEach(check -> check.accept(key)));
    }
  }

  /** Returns whether a row of {@code table} can be a violation. */
  public boolean hasConstraints(Table table) {
    return !createTableQueries(table).isEmpty();
  }

  private Consumer<List<Value>> createRowCheck(
      Table table, Query query, Consumer<Violation> consumer) {
    String keyTest =
        IntStream.range(0, query.key.size())
            .mapToObj(
                index ->
                    query.key.get(index)
                        + " = ? COLLATE "
                        + table.getKeyColumns().get(index).keyCollation())
            .collect(Collectors.joining(" AND "));
    String testSql = Text.format("SELECT 1 %s AND %s", query.rowClauses, keyTest);
    Predicate<List<Value>> rowTest =
        query.rowClauses.isEmpty()
            ? scanViolatingKeys(table, query)
            : key -> isViolated(testSql, key);
    String valuesSql =
        Text.format(
            "SELECT %s FROM %s AS t WHERE %s",
            String.join(",", Stream.concat(query.key.stream(), query.values.stream()).toList()),
            quoteIdentifier(query.tableName),
            keyTest);
    return key -> {
      if (rowTest.test(key)) {
        database.forEachRow(
            valuesSql, row -> consumer.accept(readViolation(query, row)), key.toArray());
      }
    };
  }

  /**
   * Stores the keys that {@code query} selects in a temporary table, and returns a lookup in it.
   */
  private Predicate<List<Value>> scanViolatingKeys(Table table, Query query) {
    long scanId = ++scanCount;
    database.execute(
        "CREATE TABLE IF NOT EXISTS temp._syncline_violating_key(scan_id, row_key, PRIMARY KEY(scan_id, row_key)) WITHOUT ROWID");
    database.execute("DELETE FROM temp._syncline_violating_key WHERE scan_id = ?", scanId);
    selectRows(
        query,
        query.clauses,
        -1,
        violation ->
            database.execute(
                "INSERT INTO temp._syncline_violating_key VALUES (?, ?)",
                scanId,
                RowKey.of(table, violation.key()).getBytes()));
    return key ->
        database.queryLong(
                "SELECT 1 FROM temp._syncline_violating_key WHERE scan_id = ? AND row_key = ?",
                scanId,
                RowKey.of(table, key).getBytes())
            != 0;
  }

  private static Violation readViolation(Query query, Statement row) {
    return new Violation(
        query.kind,
        query.tableName,
        query.constraint,
        readValues(row, 0, query.key.size()),
        readValues(row, query.key.size(), row.getColumnCount()));
  }

  /** Returns the number of rows that break a constraint, once for each constraint. */
  public long countViolations() {
    return countViolationsByConstraint().stream().mapToLong(ConstraintCount::rowCount).sum();
  }

  /** Returns every constraint that a row breaks. */
  public List<ConstraintCount> countViolationsByConstraint() {
    return database.callInSnapshot(
        () ->
            createQueries().stream()
                .map(
                    query ->
                        new ConstraintCount(
                            query.kind, query.tableName, query.constraint, countRows(query)))
                .filter(count -> count.rowCount > 0)
                .toList());
  }

  private long countRows(Query query) {
    long[] rowCount = {0};
    try {
      scanTables(
          query, reader -> rowCount[0] = reader.queryLong("SELECT count(*) " + query.clauses));
    } catch (StorageException e) {
      checkEachRow(query, e, violation -> rowCount[0]++);
    }
    return rowCount[0];
  }

  /**
   * The key of a local WITHOUT ROWID table can need the application's collation, even for a scan.
   */
  private void scanTables(Query query, Consumer<Database> scan) {
    ApplicationStubs.scanTables(database, List.of(query.tableName, query.parentTableName), scan);
  }

  /** Evaluates a CHECK that has raised {@code failure} row by row. A failing row violates it. */
  private void checkEachRow(Query query, StorageException failure, Consumer<Violation> consumer) {
    if (query.kind != Kind.CHECK || !failure.isStatementError()) {
      throw failure;
    }
    String rowSql =
        Text.format("SELECT 1 %s AND %s = ?", query.clauses, String.join(" = ? AND ", query.key));
    selectRows(
        query,
        "FROM " + quoteIdentifier(query.tableName) + " AS t",
        -1,
        row -> {
          if (isViolated(rowSql, row.key())) {
            consumer.accept(row);
          }
        });
  }

  private boolean isViolated(String rowSql, List<Value> key) {
    try {
      return database.queryLong(rowSql, key.toArray()) != 0;
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return true;
    }
  }

  public static long countBytes(Violation violation) {
    return Stream.concat(violation.key().stream(), violation.values().stream())
        .mapToLong(value -> value instanceof Value.BytesValue bytes ? bytes.getBytes().length : 0)
        .sum();
  }

  private void selectRows(Query query, String clauses, int maxCount, Consumer<Violation> consumer) {
    List<String> columns = new ArrayList<>(query.key);

    String order = String.join(",", columns);
    if (query.kind == Kind.UNIQUE) {
      order = String.join(",", query.values) + "," + order;
    }
    columns.addAll(query.values);
    String sql =
        Text.format("SELECT %s %s ORDER BY %s LIMIT ?", String.join(",", columns), clauses, order);
    scanTables(
        query,
        reader ->
            reader.forEachRow(sql, row -> consumer.accept(readViolation(query, row)), maxCount));
  }

  List<Query> createReplicatedQueries() {
    return catalog.getLiveTables().stream()
        .flatMap(table -> createTableQueries(table).stream())
        .toList();
  }

  List<Query> createTableQueries(Table table) {
    List<Query> queries = new ArrayList<>();
    CapturedTable captured = CapturedTable.load(database, table);
    UniqueIndex.loadAll(database, captured).forEach(index -> queries.add(createUniqueQuery(index)));
    queries.addAll(createForeignKeyQueries(table.getName(), captured.getKeyValues("t")));
    for (Constraint check : captured.definition().getConstraints(Constraint.Kind.CHECK)) {
      String expression = SqlText.getSource(captured.definition().sql(), check.operand());
      if (!expression.equals(AssignedKeys.IS_NOT_MARKER)) {
        queries.add(createCheckQuery(captured, check, expression));
      }
    }
    return queries;
  }

  private List<Query> createQueries() {
    List<Query> queries = new ArrayList<>(createReplicatedQueries());
    // A merge runs no ON DELETE action, so it can also leave rows of the site's own tables behind.
    for (String name : listLocalChildTables()) {
      // The key can have a collation that only the application defines.
      List<String> key =
          database.queryList(
              "SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY pk",
              row -> "t." + quoteIdentifier(row.getString(0)) + " COLLATE BINARY",
              name);
      queries.addAll(createForeignKeyQueries(name, key.isEmpty() ? List.of("t._rowid_") : key));
    }
    return queries;
  }

  private List<String> listLocalChildTables() {
    return database
        .queryList(
            "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND sql LIKE '%REFERENCES%' ORDER BY name",
            row -> row.getString(0))
        .stream()
        .filter(name -> catalog.findLiveTable(name).isEmpty())
        .toList();
  }

  private List<Query> createForeignKeyQueries(String tableName, List<String> key) {
    List<ForeignKeyColumn> columns = readForeignKeyColumns(tableName);
    return columns.stream()
        .map(ForeignKeyColumn::id)
        .distinct()
        .map(
            id ->
                createForeignKeyQuery(
                    tableName, key, columns.stream().filter(column -> column.id == id).toList()))
        .toList();
  }

  private static Query createUniqueQuery(UniqueIndex index) {
    String clauses = index.formatDuplicateClauses();
    return new Query(
        Kind.UNIQUE,
        index.table(),
        index.getDescription(),
        index.getTerms("t"),
        clauses,
        clauses,
        index.formatRowDuplicateClauses(),
        String.join(",", index.getTerms("t")) + "," + index.getPredicate("t"));
  }

  private List<ForeignKeyColumn> readForeignKeyColumns(String tableName) {
    return database.queryList(
        """
        SELECT id, "table", "from", coalesce("to", (
          SELECT name FROM pragma_table_info(reference."table") WHERE pk = reference.seq + 1))
        FROM pragma_foreign_key_list(?) AS reference ORDER BY id DESC, seq""",
        row ->
            new ForeignKeyColumn(
                row.getInt(0), row.getString(1), row.getString(2), row.getString(3)),
        tableName);
  }

  private Query createForeignKeyQuery(
      String tableName, List<String> key, List<ForeignKeyColumn> columns) {
    String parentTable = columns.get(0).parentTable;
    List<String> values = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    List<String> matches = new ArrayList<>();
    for (ForeignKeyColumn column : columns) {
      String value = "t." + quoteIdentifier(column.name);
      values.add(value);
      conditions.add(value + " IS NOT NULL");
      // The unary plus makes the parent's affinity apply, as it does in SQLite's own check.
      matches.add(
          Text.format(
              "parent.%s = +%s COLLATE %s",
              quoteIdentifier(column.parentName), value, findParentCollation(column)));
    }
    if (database.queryLong(
                "SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
                parentTable)
            > 0
        && !columns.get(0).parentName.isEmpty()) {
      conditions.add(
          Text.format(
              "NOT EXISTS(SELECT 1 FROM %s AS parent WHERE %s)",
              quoteIdentifier(parentTable), String.join(" AND ", matches)));
    }
    String description =
        Text.format(
            "(%s) REFERENCES %s",
            String.join(", ", columns.stream().map(ForeignKeyColumn::name).toList()), parentTable);
    String clauses =
        Text.format(
            "FROM %s AS t WHERE %s", quoteIdentifier(tableName), String.join(" AND ", conditions));
    return new Query(
        Kind.FOREIGN_KEY,
        tableName,
        key,
        description,
        values,
        clauses,
        clauses,
        clauses,
        parentTable,
        String.join(",", values));
  }

  private Collation findParentCollation(ForeignKeyColumn column) {
    return catalog.findLiveTable(column.parentTable).stream()
        .flatMap(parent -> parent.getKeyColumns().stream())
        .filter(keyColumn -> SqlText.isSameName(keyColumn.name(), column.parentName))
        .map(Column::keyCollation)
        .findFirst()
        .orElse(Collation.BINARY);
  }

  private static Query createCheckQuery(CapturedTable table, Constraint check, String expression) {
    List<String> names = table.definition().columns().stream().map(ColumnDefinition::name).toList();
    var inputNames = table.definition().findInputColumns(check.operand());
    List<String> values =
        names.stream()
            .filter(name -> inputNames.contains(SqlText.foldCase(name)))
            .map(name -> "t." + quoteIdentifier(name))
            .toList();
    String prefix = "FROM " + table.getQuotedName() + " AS t WHERE ";
    String condition = "NOT (" + table.qualifyExpression(check.operand(), "t") + ")";
    String guardedCondition =
        CheckFailures.findCondition(table, check.operand())
            .map(
                failure ->
                    Text.format("CASE WHEN %s THEN 1 WHEN %s THEN 1 END", failure, condition))
            .orElse(condition);
    return new Query(
        Kind.CHECK,
        table,
        expression,
        values,
        prefix + condition,
        prefix + guardedCondition,
        prefix + condition,
        expression);
  }

  private static List<Value> readValues(Statement row, int startColumn, int endColumn) {
    return IntStream.range(startColumn, endColumn).mapToObj(row::getValue).toList();
  }
}
