package io.syncline.storage.row;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.Text;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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
  /** Storing this many bytes of clocks holds the write lock for about 10 ms. */
  private static final int STEP_BYTES = 2 << 20;

  private static final int CLOCK_BYTES_PER_ROW = 16;

  private final Table table;

  private final RowClocks clocks;
  private final List<Column> sources;
  private final BitSet jointlyReadIds = new BitSet();
  private final Function<RowClocks, RowClocks.Cursor> cursorOpener;
  private RowClocks.Cursor cursor;
  private long savedByteCount;

  private HiddenValues(
      Database database,
      Table previous,
      Table table,
      Function<RowClocks, RowClocks.Cursor> cursorOpener) {
    this.table = table;
    this.cursorOpener = cursorOpener;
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
    clocks = new RowClocks(database);
    cursor = cursorOpener.apply(clocks);
  }

  /** Call in the migration's transaction, while the stored table still matches {@code previous}. */
  public static void saveValues(Database database, Table previous, Table table) {
    HiddenValues values =
        new HiddenValues(database, previous, table, clocks -> clocks.openCursor(table));
    if (!values.sources.isEmpty()) {
      database.forEachRow(values.formatQuery(previous), values::saveRow);
      values.cursor.finish();
      values.clocks.flushBlocks();
    }
  }

  /**
   * Does the work of {@link #saveValues} before the migration, in short transactions. The saved
   * values have no effect if the migration does not follow. Call it outside a transaction.
   *
   * @return what to run in the migration's transaction; it repeats the work if another connection
   *     has changed the clocks
   */
  public static Runnable saveValuesInSteps(
      Database database, Table previous, Table table, Consumer<Runnable> transactionRunner) {
    RowClockStore store = new RowClockStore(database);
    String[] changeToken = {store.readChangeToken()};
    BooleanSupplier isUnchanged = () -> changeToken[0].equals(store.readChangeToken());
    // The previous version keeps the clocks of the columns that the migration drops.
    Supplier<HiddenValues> stepFactory =
        () ->
            new HiddenValues(
                database, previous, table, clocks -> clocks.openCursor(previous, database));
    HiddenValues plan = stepFactory.get();
    if (!plan.sources.isEmpty()
        && (!plan.jointlyReadIds.isEmpty() || store.getByteCount(previous) > 0)) {
      try (Database reader = Database.openReadOnly(database.getFile());
          Statement rows = reader.prepare(plan.formatQuery(previous))) {
        for (boolean hasMoreRows = true; hasMoreRows; ) {
          HiddenValues step = stepFactory.get();
          hasMoreRows =
              database.callInSnapshot(() -> isUnchanged.getAsBoolean() && step.saveRows(rows));
          transactionRunner.accept(
              () -> {
                if (isUnchanged.getAsBoolean()) {
                  step.clocks.flushBlocks();
                  changeToken[0] = store.readChangeToken();
                }
              });
        }
      }
    }
    return () -> {
      if (!isUnchanged.getAsBoolean()) {
        saveValues(database, previous, table);
      }
    };
  }

  /** Saves the rows of one step, and returns whether {@code rows} can have more. */
  private boolean saveRows(Statement rows) {
    while (savedByteCount < STEP_BYTES && rows.step()) {
      saveRow(rows);
    }
    cursor.finish();
    return savedByteCount >= STEP_BYTES;
  }

  private String formatQuery(Table previous) {
    return Text.format(
        "SELECT %s FROM main.%s ORDER BY %s",
        Stream.concat(sources.stream(), previous.getKeyColumns().stream())
            .map(column -> quoteIdentifier(column.name()))
            .collect(joining(", ")),
        quoteIdentifier(previous.getName()),
        previous.getKeyColumns().stream().map(HiddenValues::formatSortKey).collect(joining(", ")));
  }

  private static String formatSortKey(Column column) {
    return Text.format(
        column.isKeyWidenedToText()
            ? "iif(%1$s = '' || CAST(%1$s AS INT), CAST(%1$s AS INT), %1$s)"
            : "%1$s COLLATE %2$s",
        quoteIdentifier(column.name()),
        column.keyCollation());
  }

  private void saveRow(Statement row) {
    List<Value> keyValues = new ArrayList<>(table.getKeyColumns().size());
    while (keyValues.size() < table.getKeyColumns().size()) {
      keyValues.add(row.getValue(sources.size() + keyValues.size()));
    }
    RowKey key = RowKey.of(table, keyValues);
    if (!cursor.isBefore(key)) { // SQL orders reals among the integers, and RowKey after them.
      cursor.finish();
      cursor = cursorOpener.apply(clocks);
    }
    RowState clock = cursor.findClock(key);
    if (clock != null || !jointlyReadIds.isEmpty()) {
      RowState saved = addValues(key, clock, row);
      cursor.putClock(saved, true);
      savedByteCount += CLOCK_BYTES_PER_ROW + key.getBytes().length;
      for (Cell cell : saved.cells()) {
        savedByteCount += cell.value() == null ? 0 : cell.value().getByteCount();
      }
    }
  }

  /**
   * A stored value may be that of an unsealed edit. That edit is later than the clock's cell, and
   * replaces it when it is sealed.
   */
  private RowState addValues(RowKey key, @Nullable RowState clock, Statement row) {
    RowState state = clock != null ? clock : RowState.ofInsert(key, Timestamp.ZERO, List.of());
    boolean hasTimeZeroValues = state.isVisible() && state.deleteTime() == null;
    List<Cell> cells = new ArrayList<>(state.cells());
    for (int index = 0; index < sources.size(); index++) {
      int columnId = sources.get(index).id();
      Cell cell = state.findCell(columnId);
      if (cell != null && cell.value() == null) {
        cells.set(cells.indexOf(cell), cell.withValue(row.getValue(index)));
      } else if (cell == null && hasTimeZeroValues && jointlyReadIds.get(columnId)) {
        cells.add(new Cell(columnId, Timestamp.ZERO, row.getValue(index)));
      }
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
    return state.withCells(cells);
  }
}
