package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.ExportedEdit.Kind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.capture.ReplaySchema;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.outbox.ReplayMarker;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of an {@link EditExporter} script as a merge would apply their edits: a later
 * write stays, a value passes through the migrations that its author lacked, and no constraint
 * rejects a row. Only the order against a replay on another site is unknown, and the script's write
 * then applies. Each omitted write and each replaced value that can be later is reported.
 *
 * <p>The script runs on another connection, which holds the write lock. So the replica shows the
 * rows as they were before the script.
 */
public final class ExportReplay implements AutoCloseable {
  /** The script's connection. */
  public interface StatementRunner {
    /** Returns the number of changed rows. */
    long executeUpdate(String sql) throws SQLException;
  }

  private static final int MAX_LITERAL_BYTES = 1 << 20;
  private static final String LARGE_VALUE_TABLE = "temp.replayed_large_value";
  private static final Pattern BLOB_LITERAL = Pattern.compile("[xX]'(?:\\p{XDigit}{2})*+'");
  private static final Pattern ENCODED_TEXT =
      Pattern.compile("CAST\\((" + BLOB_LITERAL + ") AS TEXT\\)");

  /** A write without an OR clause, which would need the UNIQUE constraints. */
  private static final Pattern PLAIN_WRITE =
      Pattern.compile("(?i)(UPDATE(?!\\s+OR\\b)|INSERT\\s+INTO|DELETE)\\b");

  private static final Value ROW_EXISTS = Value.ofInteger(1);
  private static final Value ROW_IS_ABSENT = Value.ofInteger(0);

  private final Replica replica;
  private final ExportedSchema exported;
  private final Connection connection;
  private final StatementRunner runner;
  private final SqlLiterals literals;
  private final ExportStatements statements;
  private final List<String> warnings = new ArrayList<>();

  /** A later INSERT of the row has these values too. */
  private final Map<RowReference, List<String>> missingRowWarnings = new LinkedHashMap<>();

  /** The later values that DELETEs have removed, unless the script inserts the row again. */
  private final Map<RowReference, List<String>> deletedRowWarnings = new LinkedHashMap<>();

  /** The cells that the script has written to the inputs of conversions. */
  private final Map<RowReference, RowState> writtenInputs = new HashMap<>();

  private final Set<RowReference> deletedRows = new HashSet<>();
  private final Set<Integer> writtenTableIds = new HashSet<>();

  private @Nullable SnapshotTimestamps snapshotTimestamps;
  private @Nullable Target target;
  private @Nullable Writer writer;
  private boolean hasSkippedTemporaryValues;
  private int largeValueCount;
  private long nextInputClock = Long.MAX_VALUE / 2;

  /** What is read once the script has the write lock. */
  private record Target(ExportTranslator translator, CurrentRows rows, long horizonClock) {}

  /** The script's connection, while its {@code schema} is loaded. */
  private record Writer(Database database, ReplaySchema schema) {}

  /**
   * Starts at the statement {@code pragmaSql}, before the script's transaction.
   *
   * @param runner runs statements on {@code connection}
   */
  public ExportReplay(
      Replica replica, String pragmaSql, Connection connection, StatementRunner runner)
      throws SQLException {
    this.replica = replica;
    this.connection = connection;
    this.runner = runner;
    exported = new ExportedSchema(pragmaSql);
    literals = new SqlLiterals(replica.getDatabase());
    statements = new ExportStatements(this::formatStoredValue);
    replica.getDatabase().removeSqlLengthLimit();
    runner.executeUpdate(ReplayedWrites.CREATE_TABLE_SQL);
    runner.executeUpdate(
        "CREATE TABLE IF NOT EXISTS " + LARGE_VALUE_TABLE + "(id INTEGER PRIMARY KEY, value)");
  }

  /**
   * Sets the source of a depot's snapshot, which dates the site's values for the edits before its
   * horizon. The caller deletes the file after {@link #close}.
   *
   * @param statementSqls the script's statements, as far as they are known. If one has such an
   *     edit, the source is called now, before the script takes the write lock. Otherwise the first
   *     such edit calls it
   */
  public void setSnapshotSource(
      Supplier<Optional<Path>> snapshotSource, Stream<String> statementSqls) {
    snapshotTimestamps = new SnapshotTimestamps(replica.getSchema(), snapshotSource);
    long horizonClock = GarbageCollectionHorizon.readHorizon(replica.getDatabase()).clock();
    if (horizonClock > 0
        && statementSqls.anyMatch(sql -> ExportedEdit.hasClockBefore(sql, horizonClock))) {
      snapshotTimestamps.requestSnapshot();
    }
  }

  /** Returns whether {@code sql} is the statement at which a replay starts. */
  public static boolean isStart(String sql) {
    return sql.startsWith(ExportedSchema.PRAGMA_PREFIX);
  }

  /**
   * Returns false, and runs nothing, unless {@code sql} is a statement that export generates, or
   * can be an adapted one. The caller then calls {@link #finishWrites} before it runs the
   * statement.
   */
  public boolean tryReplayStatement(String sql) throws SQLException {
    if (EditExporter.isTemporaryValueStatement(sql)) {
      hasSkippedTemporaryValues = true; // No UNIQUE constraint is enforced.
      return true;
    }
    Optional<ExportedEdit> edit = ExportedEdit.parseStatement(sql);
    if (edit.isPresent()) {
      new RowReplay(edit.get(), getTarget()).replayEdit();
    } else if (hasSkippedTemporaryValues
        && PLAIN_WRITE.matcher(sql).lookingAt()
        && !SqlStatement.parse(sql).containsSequence("RETURNING")) {
      getWriter(); // An adapted statement can need those values too.
      runner.executeUpdate(sql);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Enforces UNIQUE again, as the transaction needs before it commits. Returns whether that has
   * reloaded the connection's schema, with all its triggers.
   */
  public boolean finishWrites() {
    Writer finished = writer;
    if (finished == null) {
      return false;
    }
    if (finished.schema.finishWrites()) {
      warnings.add("the script has stored UNIQUE duplicates; see 'syncline violations'");
    }
    finished.database.closeStatements();
    writer = null;
    return true;
  }

  /** Runs {@code sql}, which writes at most one row, and returns the number of changed rows. */
  private long executeEdit(String sql) throws SQLException {
    Database database = getWriter().database;
    long sequence = database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
    long rowCount = runner.executeUpdate(sql);
    ReplayMarker.appendMarker(database, sequence);
    if (largeValueCount > 0) {
      database.execute("DELETE FROM " + LARGE_VALUE_TABLE);
      largeValueCount = 0;
    }
    return rowCount;
  }

  private Writer getWriter() {
    if (writer == null) {
      Database database =
          Database.joinTransaction(replica.getDatabase().getFile(), connection)
              .orElseThrow(
                  () ->
                      new SynclineException(
                          "the statements of an export need a transaction; restore the script's BEGIN IMMEDIATE"));
      writer = new Writer(database, new ReplaySchema(database, replica.getSchema().getCatalog()));
    }
    return writer;
  }

  /**
   * The copies of a large literal would exceed the heap, so the next edit reads it from a table.
   */
  private String formatStoredValue(Value value) {
    if (value.getByteCount() <= MAX_LITERAL_BYTES) {
      return literals.formatValue(value);
    }
    getWriter()
        .database
        .execute("REPLACE INTO " + LARGE_VALUE_TABLE + " VALUES (?, ?)", ++largeValueCount, value);
    return Text.format("(SELECT value FROM %s WHERE id = %d)", LARGE_VALUE_TABLE, largeValueCount);
  }

  /** Describes each write that was omitted, or that can have replaced a later one. */
  public List<String> listWarnings() {
    return Stream.of(List.of(warnings), missingRowWarnings.values(), deletedRowWarnings.values())
        .flatMap(Collection::stream)
        .flatMap(List::stream)
        .toList();
  }

  private Target getTarget() {
    if (target == null) {
      Database database = replica.getDatabase();
      target =
          database.callInSnapshot(
              () ->
                  new Target(
                      new ExportTranslator(exported, replica),
                      new CurrentRows(replica),
                      GarbageCollectionHorizon.readHorizon(database).clock()));
    }
    return target;
  }

  private Value evaluateExpression(String sql) {
    if (BLOB_LITERAL.matcher(sql).matches()) { // SQLite would need two more copies of the text.
      return Value.ofBlob(HexFormat.of().parseHex(sql, 2, sql.length() - 1));
    }
    Matcher text = ENCODED_TEXT.matcher(sql);
    if (text.matches()) {
      return Value.ofText(HexFormat.of().parseHex(sql, text.start(1) + 2, text.end(1) - 1));
    }
    try (Statement query = replica.getDatabase().prepare("SELECT " + sql)) {
      query.step();
      return query.getValue(0);
    }
  }

  /** The replay of one statement. */
  private final class RowReplay {
    private final ExportedEdit edit;
    private final ExportTranslator translator;
    private final long horizonClock;
    private final Table table;
    private final RowKey key;
    private final RowReference reference;
    private final RowState stored;
    private final ReplayedWrites replayed;

    /** The statement's values and their clocks, by this site's column. */
    private final Map<Column, Value> values = new LinkedHashMap<>();

    private final Map<Column, Long> clocks = new HashMap<>();

    RowReplay(ExportedEdit edit, Target target) {
      this.edit = edit;
      translator = target.translator;
      horizonClock = target.horizonClock;
      table = translator.resolveTable(edit.tableName());
      Map<Column, Value> keyValues = new HashMap<>();
      edit.keyValues()
          .forEach((name, sql) -> keyValues.put(resolveColumn(name), evaluateExpression(sql)));
      edit.values()
          .forEach(
              (name, sql) -> {
                Column column = resolveColumn(name);
                Value value = evaluateExpression(sql);
                boolean isKey =
                    edit.kind() == Kind.INSERT && table.getKeyColumns().contains(column);
                if (isKey) {
                  keyValues.put(column, value);
                }
                if (!isKey || table.getCellColumns().contains(column)) {
                  values.put(column, value);
                  clocks.put(
                      column, edit.getClock(translator.findExportedId(edit.tableName(), name)));
                }
              });
      List<Value> keyList =
          table.getKeyColumns().stream()
              .takeWhile(keyValues::containsKey)
              .map(keyValues::get)
              .toList();
      if (keyList.size() != keyValues.size()
          || keyList.size() < table.getKeyColumnsAt(translator.getCommonVersion()).size()
          || keyList.contains(Value.NULL)) {
        throw new SynclineException(
            Text.format(
                "the statement does not name a row by the primary key %s that table %s has on this site; add the missing key columns, or remove its comment \"clock\" to run it as written",
                table.getKeyColumns().stream().map(Column::name).toList(), table.getName()));
      }
      key = RowKey.of(table, keyList);
      reference = new RowReference(table.getId(), key);
      RowState row = target.rows.readRow(table, key);
      long minClock = clocks.values().stream().reduce(edit.clock(), Math::min);
      stored =
          snapshotTimestamps != null && minClock < horizonClock
              ? snapshotTimestamps.restoreTimestamps(table, row, horizonClock)
              : row;
      replayed = new ReplayedWrites(replica, table, key);
      if (writtenTableIds.add(table.getId())) {
        warnOfMissedStatements();
      }
    }

    private Column resolveColumn(String name) {
      return translator.resolveColumn(table, edit.tableName(), name);
    }

    private void warnOfMissedStatements() {
      for (int version = translator.getCommonVersion() + 1;
          version <= replica.getSchema().getVersion();
          version++) {
        Migration migration = replica.getSchema().findMigration(version).orElseThrow();
        if (migration.getResidualEffects().findTableUse(table.getId()).isPresent()) {
          warnings.add(
              Text.format(
                  "migration %s ran statements on table %s without the script's edits; repeat them for those rows",
                  migration, table.getName()));
        }
      }
    }

    void replayEdit() throws SQLException {
      Value existence = stored.isVisible() ? ROW_EXISTS : ROW_IS_ABSENT;
      long existenceClock =
          replayed.findWriteClock(
              ReplayedWrites.ROW_COLUMN_ID,
              existence,
              stored.isVisible() ? stored.insertTime() : stored.deleteTime());
      boolean isSuperseded = existenceClock > edit.clock();
      boolean isReplayed = replayed.isReplayed(ReplayedWrites.ROW_COLUMN_ID, existence);
      if (edit.kind() == Kind.DELETE) {
        replayDelete(isSuperseded, isReplayed);
      } else if (isSuperseded && !stored.isVisible()) {
        if (!isReplayed) {
          warnings.add(describeOmission(describeValues(), "the row was deleted later"));
        }
      } else {
        replayValues();
      }
      if (edit.kind() == Kind.INSERT && !isSuperseded) {
        replayed.addEntry(ReplayedWrites.ROW_COLUMN_ID, ROW_EXISTS, edit.clock());
      }
      Optional<String> entrySql = replayed.formatInsert();
      if (entrySql.isPresent()) {
        runner.executeUpdate(entrySql.get());
      }
    }

    /** As in a merge, a DELETE loses only to a later INSERT. */
    private void replayDelete(boolean isSuperseded, boolean isReplayed) throws SQLException {
      if (stored.isVisible() && isSuperseded) {
        if (!isReplayed) {
          warnings.add(describeOmission("the DELETE", "the row was inserted later"));
        }
        return;
      }
      deletedRowWarnings.put(
          reference,
          stored.cells().stream()
              .filter(cell -> stored.isVisible() && cell.value() != null)
              .filter(cell -> mayBeLaterWrite(cell, edit.clock()) || isUndated(cell, edit.clock()))
              .map(cell -> describeReplacement("the DELETE", cell))
              .toList());
      deletedRowWarnings.remove(reference, List.of());
      executeEdit(statements.formatDelete(table, key));
      deletedRows.add(reference);
      writtenInputs.remove(reference);
      missingRowWarnings.remove(reference);
      if (!isSuperseded) {
        replayed.addEntry(ReplayedWrites.ROW_COLUMN_ID, ROW_IS_ABSENT, edit.clock());
      }
    }

    /** As in a merge, a row that violates a CHECK is stored. */
    private long executeWrite(String sql) throws SQLException {
      try {
        return executeEdit(sql);
      } catch (SQLException exception) {
        if (!String.valueOf(exception.getMessage()).contains("CHECK constraint failed")) {
          throw exception;
        }
      }
      runner.executeUpdate("PRAGMA ignore_check_constraints = ON");
      try {
        long rowCount = executeEdit(sql);
        warnings.add(
            Text.format(
                "a statement for %s %s violated a CHECK, and was applied; see 'syncline violations'",
                table.getName(), key));
        return rowCount;
      } finally {
        runner.executeUpdate("PRAGMA ignore_check_constraints = OFF");
      }
    }

    private void replayValues() throws SQLException {
      Map<Column, Value> liveValues = new LinkedHashMap<>();
      Map<Column, Long> liveClocks = new LinkedHashMap<>();
      Map<Column, Long> keptClocks = new LinkedHashMap<>();
      List<Cell> inputs = new ArrayList<>();
      Timestamp inputTime = new Timestamp(nextInputClock++, replica.getSiteId());
      values.forEach(
          (column, value) -> {
            long clock = Objects.requireNonNull(clocks.get(column));
            List<Column> affected = translator.listAffectedColumns(table, column);
            if (affected.isEmpty() && !value.equals(column.defaultValue())) {
              warnings.add(
                  describeOmission(describeValue(column), "a migration has dropped the column"));
            }
            Optional<Cell> winner = findLaterWrite(column, clock);
            if (winner.isPresent()) {
              reportLaterWrite(column, winner.get());
              affected.forEach(
                  live -> keptClocks.merge(live, findWriteClock(winner.get()), Math::max));
            } else {
              reportUnorderedWrites(column, clock);
              inputs.add(new Cell(column.id(), inputTime, value));
              affected.forEach(live -> liveClocks.merge(live, clock, Math::max));
            }
          });
      if (!values.keySet().containsAll(liveClocks.keySet())) {
        inputs.sort(Comparator.comparingInt(Cell::columnId));
        writtenInputs.merge(reference, RowState.ofUpdate(key, inputs), RowState::join);
      }
      liveClocks.forEach(
          (column, clock) -> {
            Value value = values.containsKey(column) ? values.get(column) : deriveValue(column);
            liveValues.put(column, value);
            replayed.addEntry(column.id(), value, clock);
            reportUndatedValue(column, value, clock);
          });
      if (edit.kind() == Kind.INSERT) {
        replayInsert(liveValues, keptClocks);
      } else if (!liveValues.isEmpty()
          && executeWrite(statements.formatUpdate(table, key, liveValues)) == 0) {
        missingRowWarnings
            .computeIfAbsent(reference, unused -> new ArrayList<>())
            .add(describeOmission(describeValues(), "this site lacks the row"));
      }
    }

    /**
     * An existing row gets only the {@code writtenValues}.
     *
     * @param keptClocks the clocks of the later writes, whose values the row also needs if the
     *     script has deleted it
     */
    private void replayInsert(Map<Column, Value> writtenValues, Map<Column, Long> keptClocks)
        throws SQLException {
      List<Column> updatedColumns =
          edit.updatedNames().stream()
              .flatMap(name -> translator.listAffectedColumns(table, resolveColumn(name)).stream())
              .filter(writtenValues::containsKey)
              .distinct()
              .toList();
      Map<Column, Value> rowValues = new LinkedHashMap<>(writtenValues);
      keptClocks.forEach(
          (column, clock) -> {
            if (rowValues.putIfAbsent(column, getStoredValue(column)) == null
                && deletedRows.contains(reference)) {
              replayed.addEntry(column.id(), getStoredValue(column), clock);
            }
          });
      addConstantDerivations(rowValues);
      executeWrite(statements.formatInsert(table, key, rowValues, updatedColumns));
      deletedRowWarnings.remove(reference);
      missingRowWarnings.remove(reference);
      if (!stored.isVisible()) {
        recordInsertedRow(rowValues, writtenValues.keySet());
      }
    }

    /** The INSERT also stamps the columns that its author lacked, which no user has written. */
    private void recordInsertedRow(Map<Column, Value> liveValues, Set<Column> writtenColumns) {
      for (Column column : table.getCellColumns()) {
        if (!writtenColumns.contains(column)) {
          replayed.addEntry(column.id(), liveValues.getOrDefault(column, column.defaultValue()), 0);
        }
      }
      if (replayed.mayBeLaterWrite(
          ReplayedWrites.ROW_COLUMN_ID, ROW_IS_ABSENT, stored.deleteTime(), edit.clock())) {
        warnings.add(
            Text.format(
                "the INSERT of %s %s has restored a row whose DELETE can be later",
                table.getName(), key));
      }
    }

    /** A migration's value for a new row can depend on no written column, or only on the key. */
    private void addConstantDerivations(Map<Column, Value> liveValues) {
      table.getLineage().getDerivedColumns().stream()
          .filter(column -> column.addedVersion() > translator.getCommonVersion())
          .forEach(column -> liveValues.computeIfAbsent(column, this::deriveValue));
    }

    private Value deriveValue(Column column) {
      RowState row = stored.isVisible() ? stored : RowState.ofUpdate(key, List.of());
      return translator.deriveValue(
          table, column, row.join(writtenInputs.getOrDefault(reference, row)));
    }

    /** Returns the stored cells that a write of {@code column} competes with. */
    private Stream<Cell> streamCompetingCells(Column column) {
      ColumnLineage lineage = table.getLineage();
      return stored.cells().stream()
          .filter(cell -> stored.isVisible())
          .filter(
              cell ->
                  cell.columnId() == column.id()
                      || lineage.replaces(cell.columnId(), column.id())
                      || lineage.replaces(column.id(), cell.columnId()));
    }

    private Optional<Cell> findLaterWrite(Column column, long clock) {
      return streamCompetingCells(column)
          .filter(cell -> findWriteClock(cell) > clock)
          .max(Comparator.comparingLong(this::findWriteClock));
    }

    private void reportUnorderedWrites(Column column, long clock) {
      streamCompetingCells(column)
          .filter(cell -> mayBeLaterWrite(cell, clock))
          .filter(cell -> !Objects.equals(values.get(column), cell.value()))
          .forEach(cell -> warnings.add(describeReplacement(describeValue(column), cell)));
    }

    private String describeReplacement(String write, Cell cell) {
      Value value = cell.value();
      return Text.format(
          "%s in %s %s has replaced %s%s, which can be later; write it again to keep it, or run here the script that wrote it",
          write,
          table.getName(),
          key,
          table.getColumn(cell.columnId()).name(),
          value == null ? "" : " = " + literals.formatValue(value));
    }

    private long findWriteClock(Cell cell) {
      return replayed.findWriteClock(cell.columnId(), cell.value(), cell.timestamp());
    }

    private boolean mayBeLaterWrite(Cell cell, long clock) {
      return replayed.mayBeLaterWrite(cell.columnId(), cell.value(), cell.timestamp(), clock);
    }

    /**
     * Returns whether this site can have collected a timestamp of {@code cell} after {@code clock}.
     */
    private boolean isUndated(Cell cell, long clock) {
      return clock < horizonClock
          && (cell.timestamp().clock() == 0
              || cell.timestamp().siteId() == Migration.RESIDUAL_SITE_ID)
          && findWriteClock(cell) == 0;
    }

    /** A later write of another script is from the same history, so it is no conflict. */
    private void reportLaterWrite(Column column, Cell winner) {
      Value value = winner.value();
      if (!replayed.isReplayed(winner.columnId(), value)
          && !Objects.equals(values.get(column), value)) {
        warnings.add(
            describeOmission(
                describeValue(column),
                "this site has the later value"
                    + (value == null ? "" : " " + literals.formatValue(value))));
      }
    }

    private void reportUndatedValue(Column column, Value value, long clock) {
      Cell cell = stored.isVisible() ? stored.findCell(column.id()) : null;
      if (cell != null && isUndated(cell, clock) && !value.equals(cell.value())) {
        warnings.add(
            Text.format(
                "%s = %s in %s %s has replaced %s, which can be later: this site has collected its timestamp",
                column.name(),
                literals.formatValue(value),
                table.getName(),
                key,
                literals.formatValue(getStoredValue(column))));
      }
    }

    private Value getStoredValue(Column column) {
      Cell cell = stored.findCell(column.id());
      return Objects.requireNonNullElse(cell == null ? null : cell.value(), column.defaultValue());
    }

    private String describeValues() {
      return values.keySet().stream().map(this::describeValue).collect(Collectors.joining(", "));
    }

    private String describeValue(Column column) {
      return column.name()
          + " = "
          + literals.formatValue(Objects.requireNonNull(values.get(column)));
    }

    private String describeOmission(String write, String reason) {
      return Text.format("not repeated: %s in %s %s; %s", write, table.getName(), key, reason);
    }
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.database.closeStatements();
    }
    if (target != null) {
      target.translator.close();
    }
    if (snapshotTimestamps != null) {
      snapshotTimestamps.close();
    }
  }
}
