package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.sqlite.ProgressHandler;

/** A database with capture triggers and no merge, and a model that replays its edits. */
final class CapturedSite implements AutoCloseable {
  static final int SITE_ID = 7;

  final SteppableClock clock = new SteppableClock();
  final Database database;
  final Outbox outbox;
  private final ReplicaSchema schema;

  CapturedSite(Path directory, String ddl) {
    database = Database.create(directory.resolve("data.db"), clock);

    Outbox.createTables(database);
    Metadata.createTables(database);
    ReplicaComponents.ALL.forEach(component -> component.createTables(database));
    QuarantinedBatchStore.createTables(database);
    PendingUpdates.createTables(database);
    ReplicaSchema.createTables(database);
    outbox = new Outbox(database, SITE_ID, clock);
    schema = new ReplicaSchema(database, SITE_ID, clock);
    migrate(ddl);
  }

  void migrate(String ddl) {
    schema.addMigration(MigrationPlanner.planNext(schema.getMigrations(), ddl, clock).migration());
    schema.applyPendingMigrations();
    assertThat(schema.getMigrationFailure()).isEmpty();
    database.executeScript("PRAGMA synchronous = OFF"); // A migration restores the default.
  }

  Catalog getCatalog() {
    return schema.getCatalog();
  }

  Violations createViolations() {
    return new Violations(database, getCatalog());
  }

  /** Returns a counter of the virtual machine instructions that SQLite runs from now on. */
  AtomicLong startCountingSteps() throws SQLException {
    AtomicLong stepCount = new AtomicLong();
    ProgressHandler.setHandler(
        database.getConnection(),
        1,
        new ProgressHandler() {
          @Override
          protected int progress() {
            stepCount.incrementAndGet();
            return 0;
          }
        });
    return stepCount;
  }

  void execute(String sql) {
    database.executeScript(sql);
  }

  /** Writes as a merge does: without triggers and constraint checks. */
  void executeAsMerge(String sql) {
    Capture.removeTriggers(database);
    execute(
        "PRAGMA ignore_check_constraints = ON;" + sql + "; PRAGMA ignore_check_constraints = OFF");
    Capture.installTriggers(database, getCatalog(), SITE_ID);
  }

  List<UnsealedEdit> readEdits() {
    database.runInTransaction(() -> outbox.reconcileRows(getCatalog()));
    List<UnsealedEdit> edits = new ArrayList<>();
    try (EditCursor cursor = outbox.readEdits(getCatalog())) {
      cursor.forEachRemaining(edits::add);
    }
    return edits;
  }

  List<String> describeEdits() {
    return readEdits().stream().map(this::describeEdit).toList();
  }

  List<String> dumpRows(String query) {
    return dumpRows(database, query);
  }

  static List<String> dumpRows(Database source, String query) {
    return source.queryList(query, row -> readValues(row).toString());
  }

  /** Joins all edits and compares the visible rows with the tables, by type and bytes. */
  void assertEditsReproduceTables() {
    List<UnsealedEdit> edits = readEdits();
    for (Table table : getCatalog().getLiveTables()) {
      List<RowState> rows = new ArrayList<>();
      edits.stream()
          .filter(edit -> edit.tableId() == table.getId())
          .forEach(edit -> rows.add(edit.change()));
      RowState.sortAndFold(rows);
      rows.removeIf(row -> !row.isVisible());
      assertThat(
              database.queryLong(
                  "SELECT count(*) FROM " + SqlText.quoteIdentifier(table.getName())))
          .isEqualTo(rows.size());
      for (RowState row : rows) {
        List<Value> stored =
            database
                .queryFirst(
                    CapturedTable.createSelectRowSql(table),
                    CapturedSite::readValues,
                    row.key().getValues().toArray())
                .orElseThrow();
        assertThat(row.cells().stream().map(Cell::requireValue).toList())
            .as("%s%s", table.getName(), row.key())
            .isEqualTo(stored.subList(0, stored.size() - 1));
      }
    }
  }

  private static List<Value> readValues(Statement row) {
    return IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList();
  }

  private String describeEdit(UnsealedEdit edit) {
    Table table = getCatalog().getTable(edit.tableId());
    RowState change = edit.change();
    String operation =
        change.insertTime() != null ? "INSERT" : change.deleteTime() != null ? "DELETE" : "UPDATE";
    return change.cells().stream()
        .map(cell -> " " + table.findColumn(cell.columnId()).name() + "=" + cell.value())
        .collect(Collectors.joining("", operation + " " + table.getName() + change.key(), ""));
  }

  @Override
  public void close() {
    database.close();
  }
}
