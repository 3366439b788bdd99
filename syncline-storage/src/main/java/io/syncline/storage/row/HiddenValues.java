package io.syncline.storage.row;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.KeyFormat;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the columns that a migration hides from a table into its row clocks, so that a late edit
 * can be evaluated together with them.
 *
 * <p>A value that no edit wrote is needed only by an expression that also reads another column: an
 * expression with one source is evaluated again only when that source gets a newer value.
 */
public final class HiddenValues {
  /** The heap size of one step's clocks. */
  private static final int STEP_BYTES = 8 << 20;

  private static final int HEAP_BYTES_PER_ROW = 96;
  private static final int HEAP_BYTES_PER_CELL = 56;

  private final Database database;
  private final Table previous;
  private final Table table;
  private final long schemaCookie;
  private final List<Column> sources;
  private final BitSet jointlyReadIds = new BitSet();
  private List<ClockRun> expectedRuns;
  private RowKey lastKey = RowKey.MINIMUM;

  /** Whether another connection has changed the schema or the table's clocks. */
  private boolean isInterrupted;

  private HiddenValues(Database database, Table previous, Table table, long schemaCookie) {
    this.schemaCookie = schemaCookie;
    this.database = database;
    this.previous = previous;
    this.table = table;
    BitSet readIds = new BitSet();
    for (Column column : table.getLineage().getDerivedColumns()) {
      BitSet ids = new BitSet();
      previous.getCellColumns().stream()
          .filter(source -> previous.findColumn(column.id()) == null)
          .filter(source -> table.getLineage().dependsOn(column.id(), source.id()))
          .forEach(source -> ids.set(source.id()));
      readIds.or(ids);
      if (ids.cardinality() > 1) {
        jointlyReadIds.or(ids);
      }
    }
    sources =
        previous.getCellColumns().stream().filter(column -> readIds.get(column.id())).toList();
    expectedRuns = readRuns(database, table);
  }

  /** Call in the migration's transaction, while the stored table still matches {@code previous}. */
  public static void saveValues(Database database, Table previous, Table table) {
    new HiddenValues(database, previous, table, database.readSchemaCookie())
        .trySaveSources(database, Runnable::run);
  }

  /**
   * Does the work of {@link #saveValues} before the migration, in short transactions. The saved
   * values have no effect if the migration does not follow. Call it outside a transaction.
   *
   * @param schemaCookie that of a snapshot in which the stored table matched {@code previous};
   *     nothing is read or written under another
   * @return what to run in the migration's transaction; it repeats the work if another connection
   *     has interrupted it or changed the table's clocks
   */
  public static Runnable saveValuesInSteps(
      Database database,
      Table previous,
      Table table,
      long schemaCookie,
      Consumer<Runnable> transactionRunner) {
    HiddenValues values = new HiddenValues(database, previous, table, schemaCookie);
    boolean isComplete;
    try (Database reader = Database.openReadOnly(database.getFile())) {
      isComplete =
          reader.callInSnapshot(
              () ->
                  reader.readSchemaCookie() == schemaCookie
                      && values.trySaveSources(reader, transactionRunner));
    }
    return () -> {
      if (!isComplete || !values.hasExpectedRuns()) {
        saveValues(database, previous, table);
      }
    };
  }

  /** Scans the table through {@code reader}, unless only the rows with a clock are needed. */
  private boolean trySaveSources(Database reader, Consumer<Runnable> transactionRunner) {
    if (!jointlyReadIds.isEmpty()) {
      try (Statement rows = reader.prepare(formatQuery())) {
        runSteps(step -> step.readScannedRows(rows), transactionRunner);
      }
    } else if (!sources.isEmpty() && !expectedRuns.isEmpty()) {
      runSteps(Step::readEditedRows, transactionRunner);
    }
    return !isInterrupted;
  }

  private void runSteps(Consumer<Step> filler, Consumer<Runnable> transactionRunner) {
    for (boolean hasMoreRows = true; hasMoreRows; ) {
      Step step =
          database.callInSnapshot(
              () -> {
                Step filled = new Step();
                runUnlessInterrupted(() -> filler.accept(filled));
                return filled;
              });
      transactionRunner.accept(() -> runUnlessInterrupted(step::writeClocks));
      hasMoreRows = step.isFull() && !isInterrupted;
    }
  }

  private void runUnlessInterrupted(Runnable work) {
    isInterrupted |= database.readSchemaCookie() != schemaCookie || !hasExpectedRuns();
    if (!isInterrupted) {
      work.run();
    }
  }

  private boolean hasExpectedRuns() {
    return expectedRuns.equals(readRuns(database, table));
  }

  private static List<ClockRun> readRuns(Database database, Table table) {
    return new RowClocks(database).getRuns(table.getId(), database).getRuns();
  }

  /**
   * The clocks of one transaction. They keep the columns that the migration drops, in case it
   * fails.
   */
  private final class Step {
    private final List<RowState> states = new ArrayList<>();
    private long byteCount;

    boolean isFull() {
      return byteCount >= STEP_BYTES;
    }

    void readEditedRows() {
      try (Statement row = database.prepare(formatRowQuery())) {
        new RowClocks(database)
            .forEachClock(
                previous,
                lastKey,
                clock -> {
                  lastKey = clock.key();
                  if (lacksSourceValue(clock)) {
                    row.bindAll(KeyVersions.toStoredValues(previous, lastKey).toArray());
                    if (row.step()) {
                      addClock(addValues(lastKey, clock, row::getValue));
                    }
                    row.reset();
                  }
                  return !isFull();
                });
      }
    }

    void readScannedRows(Statement rows) {
      RowClocks.Cursor cursor = new RowClocks(database).openCursor(previous);
      while (!isFull() && rows.step()) {
        List<Value> keyValues = new ArrayList<>(previous.getKeyColumns().size());
        while (keyValues.size() < previous.getKeyColumns().size()) {
          keyValues.add(rows.getValue(sources.size() + keyValues.size()));
        }
        RowKey key = RowKey.of(table, keyValues);
        addClock(addValues(key, cursor.findClock(key), rows::getValue));
      }
    }

    private void addClock(RowState clock) {
      states.add(clock);
      byteCount += HEAP_BYTES_PER_ROW + clock.key().getBytes().length;
      for (Cell cell : clock.cells()) {
        byteCount += HEAP_BYTES_PER_CELL + (cell.value() == null ? 0 : cell.value().getByteCount());
      }
    }

    /** Needs the write lock from its start, because all tables share one sequence of block ids. */
    void writeClocks() {
      RowClocks clocks = new RowClocks(database);
      RowClocks.Cursor cursor = clocks.openCursor(previous);
      for (RowState state : states) {
        // SQL orders reals among the integers, and RowKey after them.
        if (!cursor.isBefore(state.key())) {
          cursor.finish();
          cursor = clocks.openCursor(previous);
        }
        cursor.putClock(state, true);
      }
      cursor.finish();
      clocks.flushBlocks();
      expectedRuns = readRuns(database, table);
    }
  }

  private boolean lacksSourceValue(RowState clock) {
    for (Column source : sources) {
      Cell cell = clock.findCell(source.id());
      if (cell != null && cell.value() == null) {
        return true;
      }
    }
    return false;
  }

  private String formatRowQuery() {
    return Text.format(
        "SELECT %s FROM main.%s WHERE %s",
        sources.stream().map(column -> quoteIdentifier(column.name())).collect(joining(", ")),
        quoteIdentifier(previous.getName()),
        previous.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()) + " = ? COLLATE " + column.keyCollation())
            .collect(joining(" AND ")));
  }

  private String formatQuery() {
    return Text.format(
        "SELECT %s FROM main.%s ORDER BY %s",
        Stream.concat(sources.stream(), previous.getKeyColumns().stream())
            .map(column -> quoteIdentifier(column.name()))
            .collect(joining(", ")),
        quoteIdentifier(previous.getName()),
        previous.getKeyColumns().stream().map(HiddenValues::formatSortKey).collect(joining(", ")));
  }

  private static String formatSortKey(Column column) {
    if (!column.keyFormat().equals(KeyFormat.PLAIN)) {
      return Text.format("length(%1$s), %1$s", quoteIdentifier(column.name()));
    }
    return Text.format(
        column.isKeyWidenedToText()
            ? "iif(%1$s = '' || CAST(%1$s AS INT), CAST(%1$s AS INT), %1$s)"
            : "%1$s COLLATE %2$s",
        quoteIdentifier(column.name()),
        column.keyCollation());
  }

  /**
   * A stored value may be that of an unsealed edit. That edit is later than the clock's cell, and
   * replaces it when it is sealed.
   */
  private RowState addValues(
      RowKey key, @Nullable RowState clock, IntFunction<Value> sourceValues) {
    RowState state = clock != null ? clock : RowState.ofInsert(key, Timestamp.ZERO, List.of());
    boolean hasTimeZeroValues = state.isVisible() && state.deleteTime() == null;
    List<Cell> cells = new ArrayList<>(state.cells());
    for (int index = 0; index < sources.size(); index++) {
      int columnId = sources.get(index).id();
      Cell cell = state.findCell(columnId);
      if (cell != null && cell.value() == null) {
        cells.set(cells.indexOf(cell), cell.withValue(sourceValues.apply(index)));
      } else if (cell == null && hasTimeZeroValues && jointlyReadIds.get(columnId)) {
        cells.add(new Cell(columnId, Timestamp.ZERO, sourceValues.apply(index)));
      }
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
    return state.withCells(cells);
  }
}
