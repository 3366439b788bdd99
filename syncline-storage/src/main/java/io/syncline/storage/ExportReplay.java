package io.syncline.storage;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.ExportedEdit.Kind;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of an {@link EditExporter} script as a merge would apply their edits: a later
 * write stays, and a value passes through the migrations that its author lacked. Each write that it
 * omits is reported.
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

  private static final Value ROW_EXISTS = Value.ofInteger(1);
  private static final Value ROW_IS_ABSENT = Value.ofInteger(0);

  private final Replica replica;
  private final ExportedSchema exported;
  private final StatementRunner runner;
  private final SqlLiterals literals;
  private final ExportStatements statements;
  private final List<String> warnings = new ArrayList<>();

  /** A later INSERT of the row has these values too. */
  private final Map<RowReference, List<String>> missingRowWarnings = new LinkedHashMap<>();

  /** The cells that the script has written to the inputs of conversions. */
  private final Map<RowReference, RowState> writtenInputs = new HashMap<>();

  private final Set<Integer> writtenTableIds = new HashSet<>();
  private @Nullable Target target;
  private long nextInputClock = Long.MAX_VALUE / 2;

  /** What is read once the script has the write lock. */
  private record Target(ExportTranslator translator, CurrentRows rows, long horizonClock) {}

  /** Starts at the statement {@code pragmaSql}, before the script's transaction. */
  public ExportReplay(Replica replica, String pragmaSql, StatementRunner runner)
      throws SQLException {
    this.replica = replica;
    this.runner = runner;
    exported = new ExportedSchema(pragmaSql);
    literals = new SqlLiterals(replica.getDatabase());
    statements = new ExportStatements(literals);
    replica.getDatabase().removeSqlLengthLimit();
    runner.executeUpdate(ReplayedWrites.CREATE_TABLE_SQL);
  }

  /** Returns whether {@code sql} is the statement at which a replay starts. */
  public static boolean isStart(String sql) {
    return sql.startsWith(ExportedSchema.PRAGMA_PREFIX);
  }

  /** Returns false, and runs nothing, unless {@code sql} is an exported edit. */
  public boolean tryReplayStatement(String sql) throws SQLException {
    Optional<ExportedEdit> edit = ExportedEdit.parseStatement(sql);
    if (edit.isPresent()) {
      new RowReplay(edit.get(), getTarget()).replayEdit();
    }
    return edit.isPresent();
  }

  /** Describes each write that was omitted, or that can have replaced a later one. */
  public List<String> listWarnings() {
    return Stream.concat(
            warnings.stream(), missingRowWarnings.values().stream().flatMap(List::stream))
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
      ExportedEdit.checkForm(
          keyList.size() == keyValues.size()
              && keyList.size() >= table.getKeyColumnsAt(translator.getCommonVersion()).size()
              && !keyList.contains(Value.NULL));
      key = RowKey.of(table, keyList);
      reference = new RowReference(table.getId(), key);
      stored = target.rows.readRow(table, key);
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
          warnings.add(describeOmission(describeValues(), "this site has deleted the row since"));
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

    private void replayDelete(boolean isSuperseded, boolean isReplayed) throws SQLException {
      List<Cell> laterCells =
          stored.cells().stream().filter(cell -> findWriteClock(cell) > edit.clock()).toList();
      if (!stored.isVisible() || (!isSuperseded && laterCells.isEmpty())) {
        runner.executeUpdate(statements.formatDelete(table, key));
        writtenInputs.remove(reference);
        missingRowWarnings.remove(reference);
        if (!isSuperseded) {
          replayed.addEntry(ReplayedWrites.ROW_COLUMN_ID, ROW_IS_ABSENT, edit.clock());
        }
        return;
      }
      if (!(isSuperseded && isReplayed)) {
        warnings.add(describeOmission("the DELETE", "this site has a later write of the row"));
      }
      // The script can have given the row temporary values.
      Map<Column, Value> storedValues = new LinkedHashMap<>();
      table.getCellColumns().forEach(column -> storedValues.put(column, getStoredValue(column)));
      if (!storedValues.isEmpty()) {
        runner.executeUpdate(statements.formatUpdate(table, key, storedValues));
      }
    }

    private void replayValues() throws SQLException {
      Map<Column, Value> liveValues = new LinkedHashMap<>();
      Map<Column, Long> liveClocks = new LinkedHashMap<>();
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
              // The script can have given the column a temporary value.
              affected.forEach(live -> liveValues.putIfAbsent(live, getStoredValue(live)));
            } else {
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
        List<Column> updatedColumns =
            edit.updatedNames().stream()
                .flatMap(
                    name -> translator.listAffectedColumns(table, resolveColumn(name)).stream())
                .distinct()
                .toList();
        addConstantDerivations(liveValues);
        runner.executeUpdate(statements.formatInsert(table, key, liveValues, updatedColumns));
        missingRowWarnings.remove(reference);
      } else if (!liveValues.isEmpty()
          && runner.executeUpdate(statements.formatUpdate(table, key, liveValues)) == 0) {
        missingRowWarnings
            .computeIfAbsent(reference, unused -> new ArrayList<>())
            .add(describeOmission(describeValues(), "this site lacks the row"));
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

    private Optional<Cell> findLaterWrite(Column column, long clock) {
      ColumnLineage lineage = table.getLineage();
      return stored.cells().stream()
          .filter(
              cell ->
                  cell.columnId() == column.id()
                      || lineage.replaces(cell.columnId(), column.id())
                      || lineage.replaces(column.id(), cell.columnId()))
          .filter(cell -> stored.isVisible() && findWriteClock(cell) > clock)
          .max(Comparator.comparingLong(this::findWriteClock));
    }

    private long findWriteClock(Cell cell) {
      return replayed.findWriteClock(cell.columnId(), cell.value(), cell.timestamp());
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
      if (clock < horizonClock
          && cell != null
          && findWriteClock(cell) == 0
          && !value.equals(cell.value())) {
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
    if (target != null) {
      target.translator.close();
    }
  }
}
