package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The order in which local triggers see the changes of one transaction: by level, then by rank.
 *
 * <p>The rank puts all DELETEs first, child tables before their parents, and then each table's
 * UPDATEs and INSERTs, parents before their children. A change has level 0 unless a foreign key or
 * a UNIQUE constraint requires it to wait for a change that the rank does not put first. The
 * dependency graph stays in temporary tables, so its size is not limited by the heap.
 */
final class ChangeOrder {
  /** A node of the graph is a rank, shifted by this many bits, plus the id of a change. */
  private static final int ID_BIT_COUNT = 40;

  private static final long ID_MASK = (1L << ID_BIT_COUNT) - 1;
  private static final String EDGES = "temp._syncline_change_edge";

  /** Stands for each edge that {@link RowLookups} has found. */
  private static final Dependency EVALUATED_LOOKUP =
      Dependency.ofValue(0, List.of(), Predecessor.ANY_CHANGE, Strength.UNREAD_PARENT);

  /** Stands for each edge of a {@link ReferenceTrace}, which stores the index -1. */
  private static final Dependency TRACED_TRANSFER =
      Dependency.ofValue(0, List.of(), Predecessor.ANY_CHANGE, Strength.READ_VALUE);

  /** Stands for each edge of {@link ReferenceTrace#forEachRefillEdge}. */
  private static final Dependency TRACED_REFILL =
      Dependency.ofValue(0, List.of(), Predecessor.ANY_CHANGE, Strength.REFILLED_CHILD);

  /**
   * The changes of a table that add values of {@code columns} (with operation I) or remove them
   * (with D). An UPDATE of one of the columns does both.
   */
  private record Side(int tableIndex, char operation, List<String> columns) {}

  /** A change of {@code second} follows the change of {@code first} that has the same values. */
  private record Dependency(
      Side first,
      Side second,
      List<IndexColumn> key,
      Predecessor predecessor,
      Strength strength,
      List<SchemaObject> parentReaders) {
    /**
     * A dependency within the table at {@code tableIndex}, in which a row takes the values of
     * {@code key} from another.
     */
    static Dependency ofValue(
        int tableIndex, List<IndexColumn> key, Predecessor predecessor, Strength strength) {
      return new Dependency(
          createSide(tableIndex, 'D', key),
          createSide(tableIndex, 'I', key),
          key,
          predecessor,
          strength,
          List.of());
    }

    /**
     * A dependency between a parent and a child, whose triggers have {@code queries} on the parent
     * and {@code modifications} of its local rows.
     */
    static Dependency ofReference(
        Side first,
        Side second,
        List<IndexColumn> key,
        List<TriggerQuery> queries,
        List<TriggerQuery> modifications) {
      String rowName = first.operation() == 'D' ? "old" : "new";
      List<SchemaObject> readers =
          queries.stream()
              .filter(query -> query.names().contains(rowName))
              .map(TriggerQuery::trigger)
              .distinct()
              .toList();
      boolean isRead =
          !readers.isEmpty()
              || modifications.stream().anyMatch(query -> query.names().contains(rowName));
      return new Dependency(
          first,
          second,
          key,
          Predecessor.ANY_CHANGE,
          isRead ? Strength.READ_PARENT : Strength.UNREAD_PARENT,
          readers);
    }
  }

  /**
   * Whether a trigger uses what a dependency protects. A cycle loses its weakest edge; the weakest
   * comes first.
   */
  private enum Strength {
    REFILLED_CHILD,
    UNREAD_PARENT,
    UNREAD_VALUE,
    READ_PARENT,
    READ_VALUE
  }

  private record Edge(long source, long target, Dependency dependency) {}

  /** The changes of a dependency's first side that count. */
  private enum Predecessor {
    ANY_CHANGE,
    DELETE,
    /** A DELETE whose timestamp precedes that of the other change. */
    EARLIER_DELETE
  }

  private final Database database;
  private final List<StagedChanges> tables;

  private final TriggerMonitor monitor;

  /** The strongest come first. An edge stores the least index that requires it. */
  private final List<Dependency> dependencies = new ArrayList<>();

  /**
   * {@code tables} has parents before their children. {@code monitor} lists the firings that lack a
   * parent.
   */
  ChangeOrder(Database database, List<StagedChanges> tables, TriggerMonitor monitor) {
    this.database = database;
    this.tables = tables;
    this.monitor = monitor;
  }

  long getRank(int tableIndex, char operation) {
    return operation == 'D'
        ? tables.size() - 1L - tableIndex
        : tables.size() + 2L * tableIndex + (operation == 'U' ? 0 : 1);
  }

  /** Stores the level of each change, and returns the greatest one. */
  long assignLevels(LocalTriggerSchema schema) {
    addDependencies(schema);
    Optional<ReferenceTrace> trace = monitor.findReferenceTrace();
    if (trace.isEmpty()
        && dependencies.stream().noneMatch(this::canOpposeRank)
        && tables.stream()
            .allMatch(
                table -> database.queryLong("SELECT 1 FROM " + table.getLookupTableName()) == 0)) {
      return 0;
    }
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS temp._syncline_change_edge(source INTEGER, target INTEGER, dependency INTEGER, PRIMARY KEY(source, target)) WITHOUT ROWID;
        CREATE INDEX IF NOT EXISTS temp._syncline_change_edge_target ON _syncline_change_edge(target)""");
    dependencies.stream().filter(this::canOpposeRank).forEach(this::addEdges);
    addLookupEdges();
    trace.ifPresent(this::addTracedEdges);
    String delayedSql =
        Text.format(
            "SELECT target FROM %1$s WHERE source >> %2$d >= target >> %2$d", EDGES, ID_BIT_COUNT);
    if (database.queryFirst(delayedSql, row -> true).isEmpty()) {
      database.execute("DELETE FROM " + EDGES);
      return 0;
    }
    dependencies.stream().filter(dependency -> !canOpposeRank(dependency)).forEach(this::addEdges);
    // The rank satisfies an edge from a change of level 0 to one of a greater rank.
    database.execute(
        Text.format(
            """
            DELETE FROM %1$s WHERE source >> %2$d < target >> %2$d AND source NOT IN (
              WITH RECURSIVE delayed(node) AS (%3$s UNION SELECT target FROM delayed JOIN %1$s ON source = node)
              SELECT node FROM delayed)""",
            EDGES, ID_BIT_COUNT, delayedSql));
    return sortTopologically();
  }

  /** Adds the results of {@link RowLookups}, with the index after the last dependency. */
  private void addLookupEdges() {
    for (int index = 0; index < tables.size(); index++) {
      database.execute(
          "INSERT OR IGNORE INTO "
              + EDGES
              + " SELECT ?1 + parent_id, ?1 + child_id, ?2 FROM "
              + tables.get(index).getLookupTableName(),
          getRank(index, 'I') << ID_BIT_COUNT,
          dependencies.size());
    }
  }

  /**
   * Makes a child that refers to the next parent with a value wait until the previous parent has
   * released it, and run its action. Makes the refill of a parent wait for the children that leave
   * it, with the index after that of {@link #addLookupEdges}.
   */
  private void addTracedEdges(ReferenceTrace trace) {
    for (int index = 0; index < tables.size(); index++) {
      int tableIndex = index;
      StagedChanges table = tables.get(index);
      database.forEachRow(
          table.selectRowKeys(),
          row ->
              trace.addNode(
                  table.getTarget().tableName(),
                  row.getString(2),
                  (getRank(tableIndex, row.getString(1).charAt(0)) << ID_BIT_COUNT)
                      + row.getLong(0)));
    }
    BiConsumer<Long, Long> addRefillEdge =
        (source, target) ->
            database.execute(
                "INSERT OR IGNORE INTO " + EDGES + " VALUES (?, ?, ?)",
                source,
                target,
                dependencies.size() + 1);
    trace.forEachEdge(/* isRefill= */ true, addRefillEdge);
    trace.forEachEdge(
        /* isRefill= */ false,
        (source, target) ->
            database.execute("REPLACE INTO " + EDGES + " VALUES (?, ?, -1)", source, target));
    trace.forEachRefillEdge(addRefillEdge);
  }

  /** Kahn's algorithm, which consumes the edges. */
  private long sortTopologically() {
    long level = 0;
    List<Long> readyNodes =
        listNodes(
            "SELECT DISTINCT source FROM "
                + EDGES
                + " WHERE source NOT IN (SELECT target FROM "
                + EDGES
                + ")");
    while (true) {
      List<Long> nextNodes = new ArrayList<>();
      for (long node : readyNodes) {
        listNodes("DELETE FROM " + EDGES + " WHERE source = ? RETURNING target", node).stream()
            .filter(successor -> findEdgeTo(successor).isEmpty())
            .forEach(nextNodes::add);
      }
      while (nextNodes.isEmpty()) {
        List<Long> waitingNodes = listNodes("SELECT target FROM " + EDGES + " ORDER BY 1 LIMIT 1");
        if (waitingNodes.isEmpty()) {
          return level;
        }
        long node = breakCycle(waitingNodes.get(0));
        if (findEdgeTo(node).isEmpty()) {
          nextNodes.add(node);
        }
      }
      level++;
      for (long node : nextNodes) {
        storeLevel(node, level);
      }
      readyNodes = nextNodes;
    }
  }

  /**
   * Removes the weakest edge of a cycle for which {@code waitingNode} waits, and returns its
   * target.
   */
  private long breakCycle(long waitingNode) {
    Map<Long, Edge> edgesByTarget = new LinkedHashMap<>();
    long node = waitingNode;
    while (!edgesByTarget.containsKey(node)) {
      Edge edge = findEdgeTo(node).orElseThrow();
      edgesByTarget.put(node, edge);
      node = edge.source();
    }
    long cycleStart = node;
    Edge weakest =
        edgesByTarget.values().stream()
            .dropWhile(edge -> edge.target() != cycleStart)
            .min(
                Comparator.comparing((Edge edge) -> edge.dependency().strength())
                    .thenComparingLong(this::findRefillClock)
                    .thenComparingLong(Edge::target))
            .orElseThrow();
    database.execute(
        "DELETE FROM " + EDGES + " WHERE source = ? AND target = ?",
        weakest.source(),
        weakest.target());
    listAbsentParent(weakest);
    return weakest.target();
  }

  /**
   * Returns the clock of the target of a refill's edge, and 0 for another edge. A cycle of such
   * edges starts with its earliest change, so it keeps each child that the authors' order keeps.
   */
  private long findRefillClock(Edge edge) {
    return edge.dependency().strength() != Strength.REFILLED_CHILD
        ? 0
        : database.queryLong(
            "SELECT clock FROM " + getStagingName(edge.target()) + " WHERE rowid = ?",
            edge.target() & ID_MASK);
  }

  private void listAbsentParent(Edge edge) {
    Dependency dependency = edge.dependency();
    boolean isOldParent = dependency.first().operation() == 'D';
    Side child = isOldParent ? dependency.first() : dependency.second();
    Side parent = isOldParent ? dependency.second() : dependency.first();
    long node = isOldParent ? edge.source() : edge.target();
    String event =
        node >> ID_BIT_COUNT == getRank(child.tableIndex(), 'U')
            ? "UPDATE"
            : isOldParent ? "DELETE" : "INSERT";
    for (SchemaObject trigger : dependency.parentReaders()) {
      if (trigger.hasTriggerEvent(event)) {
        monitor.listFiring(
            trigger,
            tables.get(child.tableIndex()),
            node & ID_MASK,
            Text.format(
                "it ran while the row's %s parent was absent from %s, because their changes wait for each other in a cycle",
                isOldParent ? "old" : "new",
                tables.get(parent.tableIndex()).getTarget().tableName()));
      }
    }
  }

  private Optional<Edge> findEdgeTo(long node) {
    return database.queryFirst(
        "SELECT source, dependency FROM " + EDGES + " WHERE target = ?",
        row -> new Edge(row.getLong(0), node, getDependency(row.getInt(1))),
        node);
  }

  private Dependency getDependency(int index) {
    if (index < 0) {
      return TRACED_TRANSFER;
    }
    if (index > dependencies.size()) {
      return TRACED_REFILL;
    }
    return index < dependencies.size() ? dependencies.get(index) : EVALUATED_LOOKUP;
  }

  private List<Long> listNodes(String sql, Object... parameters) {
    return database.queryList(sql, row -> row.getLong(0), parameters);
  }

  private String getStagingName(long node) {
    int rank = (int) (node >> ID_BIT_COUNT);
    int tableIndex = rank < tables.size() ? tables.size() - 1 - rank : (rank - tables.size()) / 2;
    return tables.get(tableIndex).getStagingName();
  }

  private void storeLevel(long node, long level) {
    database.execute(
        "UPDATE " + getStagingName(node) + " SET level = ? WHERE rowid = ?", level, node & ID_MASK);
  }

  private void addDependencies(LocalTriggerSchema schema) {
    for (int index = 0; index < tables.size(); index++) {
      StagedChanges.Target target = tables.get(index).getTarget();
      for (List<IndexColumn> key : target.uniqueKeys()) {
        Strength strength =
            schema.usesColumn(target.tableName(), key)
                ? Strength.READ_VALUE
                : Strength.UNREAD_VALUE;
        dependencies.add(Dependency.ofValue(index, key, Predecessor.ANY_CHANGE, strength));
      }
      for (List<IndexColumn> key : schema.listMirroredUniqueKeys(target.tableName())) {
        dependencies.add(Dependency.ofValue(index, key, Predecessor.DELETE, Strength.READ_VALUE));
      }
      for (String name : schema.listColumnsReadOnDelete(target.tableName())) {
        List<IndexColumn> key = List.of(new IndexColumn(name, "BINARY", false));
        dependencies.add(
            Dependency.ofValue(index, key, Predecessor.EARLIER_DELETE, Strength.READ_VALUE));
      }
      for (int parentIndex = 0; parentIndex < tables.size(); parentIndex++) {
        addReferences(schema, index, parentIndex);
      }
    }
    List<List<String>> shapesByTable = tables.stream().map(table -> table.listShapes(0)).toList();
    Predicate<Side> hasChanges = side -> hasChanges(side, shapesByTable.get(side.tableIndex()));
    dependencies.removeIf(
        dependency ->
            !hasChanges.test(dependency.first()) || !hasChanges.test(dependency.second()));
    dependencies.sort(Comparator.comparing(Dependency::strength).reversed());
  }

  private void addReferences(LocalTriggerSchema schema, int childIndex, int parentIndex) {
    String childName = tables.get(childIndex).getTarget().tableName();
    String parentName = tables.get(parentIndex).getTarget().tableName();
    List<LocalTriggerSchema.Reference> references =
        new ArrayList<>(schema.listUndeclaredReferences(childName, parentName));
    schema.listReferences(childName).stream()
        .filter(reference -> isSameName(reference.parentName(), parentName))
        .forEach(references::add);
    for (LocalTriggerSchema.Reference reference : references) {
      List<IndexColumn> key = reference.parentKey();
      List<TriggerQuery> queries = schema.listQueries(childName, parentName);
      List<TriggerQuery> modifications = schema.listModifications(childName, parentName);
      dependencies.add(
          Dependency.ofReference(
              createSide(parentIndex, 'I', key),
              new Side(childIndex, 'I', reference.columnNames()),
              key,
              queries,
              modifications));
      dependencies.add(
          Dependency.ofReference(
              new Side(childIndex, 'D', reference.columnNames()),
              createSide(parentIndex, 'D', key),
              key,
              queries,
              modifications));
    }
  }

  private static Side createSide(int tableIndex, char operation, List<IndexColumn> key) {
    return new Side(tableIndex, operation, key.stream().map(IndexColumn::name).toList());
  }

  /** Returns false for a generated column or an expression, whose new value is not staged. */
  private boolean hasChanges(Side side, List<String> shapes) {
    List<Integer> indexes =
        side.columns().stream()
            .map(tables.get(side.tableIndex()).getTarget()::findColumnIndex)
            .toList();
    return !indexes.isEmpty()
        && !indexes.contains(-1)
        && shapes.stream()
            .anyMatch(
                shape ->
                    shape.charAt(0) == 'U'
                        ? indexes.stream().anyMatch(index -> shape.charAt(index + 1) == '1')
                        : shape.charAt(0) == side.operation());
  }

  private boolean canOpposeRank(Dependency dependency) {
    return dependency.predecessor() == Predecessor.ANY_CHANGE
        && (dependency.first().operation() == 'D'
            || dependency.first().tableIndex() >= dependency.second().tableIndex());
  }

  /** Duplicates of a key have no edges, whose number could be quadratic. */
  private void addEdges(Dependency dependency) {
    boolean isSecondUnique = dependency.second().operation() == 'D';
    String firstSql =
        selectValues(
            dependency.first(),
            dependency.key(),
            dependency.predecessor() == Predecessor.ANY_CHANGE);
    String secondSql = selectValues(dependency.second(), dependency.key(), true);
    database.executeScript(
        Text.format(
            """
            CREATE TABLE IF NOT EXISTS %1$s(node INTEGER, clock INTEGER, value TEXT PRIMARY KEY) WITHOUT ROWID;
            INSERT INTO %1$s SELECT * FROM (%3$s) WHERE value NOT NULL GROUP BY value HAVING count(*) = 1;
            INSERT INTO %2$s SELECT %5$s, %7$d FROM (%4$s) AS many CROSS JOIN %1$s AS one USING (value) WHERE one.node <> many.node AND %6$s
              ON CONFLICT DO UPDATE SET dependency = min(dependency, %7$d);
            DELETE FROM %1$s""",
            "temp._syncline_change_value",
            EDGES,
            isSecondUnique ? secondSql : firstSql,
            isSecondUnique ? firstSql : secondSql,
            isSecondUnique ? "many.node, one.node" : "one.node, many.node",
            dependency.predecessor() == Predecessor.EARLIER_DELETE ? "one.clock < many.clock" : "1",
            dependencies.indexOf(dependency)));
  }

  /** Returns a query for the nodes of {@code side}, with their values as one text. */
  private String selectValues(Side side, List<IndexColumn> key, boolean includesUpdates) {
    StagedChanges table = tables.get(side.tableIndex());
    List<String> changeTests = new ArrayList<>();
    List<String> values = new ArrayList<>();
    for (String name : side.columns()) {
      int index = table.getTarget().findColumnIndex(name);
      String digit = Text.format("substr(source.shape, %d, 1)", index + 2);
      changeTests.add(includesUpdates ? digit + " = '1'" : "0");
      String oldValue = "own." + quoteIdentifier(name);
      String value =
          side.operation() == 'D'
              ? oldValue
              : Text.format("iif(%s = '0', %s, source.c%d)", digit, oldValue, index);
      values.add(
          switch (key.get(values.size()).collation()) {
            case "NOCASE" -> "lower(" + value + ")";
            case "RTRIM" -> "rtrim(" + value + ")";
            default -> value;
          });
    }
    return Text.format(
        "SELECT iif(source.shape = '%1$s', %2$d, %3$d) + source.rowid AS node, source.clock AS clock, %4$s || '' AS value FROM %5$s AS source LEFT JOIN %6$s AS own ON %7$s WHERE source.shape = '%1$s' OR %8$s",
        side.operation(),
        getRank(side.tableIndex(), side.operation()) << ID_BIT_COUNT,
        getRank(side.tableIndex(), 'U') << ID_BIT_COUNT,
        String.join(" || char(31) || ", values),
        table.getStagingName(),
        table.getTarget().getQualifiedName(),
        table.formatKeyMatch("own"),
        String.join(" OR ", changeTests));
  }
}
