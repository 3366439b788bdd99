package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.RecordLayout;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fires local triggers for changes that the replicated table itself cannot replay. They run on a
 * TEMP table of the same name, which has no constraints and which their queries read instead.
 */
public final class DetachedTable {
  private final Database database;
  private final TableInfo table;
  private final String quotedName;

  /** Empty for a WITHOUT ROWID table. */
  private final Optional<String> rowidName;

  /** Takes the present definition of {@code tableName}. */
  public DetachedTable(Database database, String tableName) {
    this.database = database;
    table = TableInfo.readTable(database, tableName);
    quotedName = quoteIdentifier(tableName);
    rowidName = table.findRowidName(database);
  }

  /** Fires {@code triggers} as if each stored row were inserted into the empty table. */
  public void fireInserts(List<SchemaObject> triggers) {
    fireForDifference(
        triggers,
        selectStoredRows(true) + " LIMIT 0",
        selectStoredRows(true),
        listIdentityNames(),
        true);
  }

  /** Fires {@code triggers} as if each stored row were deleted. */
  public void fireDeletes(List<SchemaObject> triggers) {
    fireForDifference(
        triggers,
        selectStoredRows(true),
        selectStoredRows(true) + " LIMIT 0",
        listIdentityNames(),
        true);
  }

  /**
   * Fires {@code triggers} for the changes that turn {@code oldRowsSql}, a query for {@link
   * #listColumnNames}, into the stored rows. {@code keyNames} must be unique in both.
   */
  public void fireChanges(
      List<SchemaObject> triggers,
      String oldRowsSql,
      List<String> keyNames,
      boolean includesRowid) {
    fireForDifference(
        triggers, oldRowsSql, selectStoredRows(includesRowid), keyNames, includesRowid);
  }

  public List<String> listColumnNames(boolean includesRowid) {
    return Stream.concat(
            table.columns().stream().map(ColumnInfo::name),
            rowidName.filter(name -> includesRowid).stream())
        .toList();
  }

  private void fireForDifference(
      List<SchemaObject> triggers,
      String oldRowsSql,
      String newRowsSql,
      List<String> keyNames,
      boolean includesRowid) {
    if (triggers.isEmpty()) {
      return;
    }
    TriggerMonitor monitor = new TriggerMonitor(database);
    List<SchemaObject> monitoredTriggers = monitor.instrumentTriggers(triggers);
    List<String> names = listColumnNames(includesRowid);
    List<IndexColumn> key =
        keyNames.stream().map(name -> new IndexColumn(name, "BINARY", false)).toList();
    createTable(key);
    database.executeScript(
        Text.format(
            """
            INSERT INTO temp.%1$s(%2$s) %3$s;
            CREATE TEMP TABLE _syncline_new_rows AS %4$s;
            CREATE INDEX temp._syncline_new_rows_key ON _syncline_new_rows(%5$s)""",
            quotedName, joinNames(names), oldRowsSql, newRowsSql, joinNames(keyNames)));
    monitoredTriggers.forEach(this::createTrigger);
    RowChangeQueue queue = new RowChangeQueue(database, new LocalTriggerSchema(database), monitor);
    queue
        .addTable(new StagedChanges.Target("temp", table.name(), names, key, List.of()))
        .addDifference("temp._syncline_new_rows");
    monitor.runMonitored(queue::applyChanges);
    database.executeScript("DROP TABLE temp._syncline_new_rows; DROP TABLE temp." + quotedName);
  }

  /** A generated column becomes an ordinary one, so that OLD has the old definition's value. */
  private void createTable(List<IndexColumn> key) {
    RecordLayout layout = RecordLayout.readLayout(database, table.name());
    Set<List<IndexColumn>> indexes = new LinkedHashSet<>(List.of(key));
    database
        .queryList(
            "SELECT name FROM pragma_index_list(?, 'main') WHERE NOT partial",
            row -> row.getString(0),
            table.name())
        .forEach(name -> indexes.add(TableInfo.readIndexColumns(database, name)));
    indexes.removeIf(
        columns -> columns.stream().anyMatch(column -> table.findColumn(column.name()).isEmpty()));
    database.executeScript(
        Text.format(
            "CREATE TEMP TABLE %s(%s)",
            quotedName,
            table.columns().stream()
                .map(
                    column ->
                        Text.format(
                            "%s %s %s",
                            quoteIdentifier(column.name()),
                            column.getAffinity(),
                            layout.getClauseSql(column.name(), Constraint.Kind.COLLATE)))
                .collect(joining(", "))));
    int indexNumber = 0;
    for (List<IndexColumn> columns : indexes) {
      database.executeScript(
          Text.format(
              "CREATE INDEX temp._syncline_detached_%d ON %s(%s)",
              indexNumber++,
              quotedName,
              columns.stream().map(IndexColumn::formatTerm).collect(joining(", "))));
    }
  }

  private void createTrigger(SchemaObject trigger) {
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    List<Token> event = cursor.readUntil("ON");
    cursor.readToken();
    cursor.readQualifiedName();
    database.executeScript(
        Text.format(
            "CREATE TEMP TRIGGER %s %s ON temp.%s %s",
            quoteIdentifier(trigger.name()),
            SqlText.getSource(trigger.sql(), event),
            quotedName,
            trigger.sql().substring(cursor.readToken().start())));
  }

  private List<String> listIdentityNames() {
    return rowidName
        .map(List::of)
        .orElseGet(() -> table.key().stream().map(IndexColumn::name).toList());
  }

  private String selectStoredRows(boolean includesRowid) {
    return listColumnNames(includesRowid).stream()
        .map(name -> Text.format("%1$s AS %1$s", quoteIdentifier(name)))
        .collect(joining(", ", "SELECT ", " FROM main." + quotedName + " NOT INDEXED"));
  }

  private static String joinNames(List<String> names) {
    return names.stream().map(SqlText::quoteIdentifier).collect(joining(", "));
  }
}
