package io.syncline.storage;

import static io.syncline.storage.ExportStatements.joinColumns;
import static io.syncline.storage.ExportStatements.mapKeyValues;
import static io.syncline.storage.ExportStatements.quoteName;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.SchemaObject;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a site's edits as a SQL script that repeats them on another site, as one transaction of
 * new edits. It uses the names of the site's schema version, and has the ids and timestamps that
 * {@link ExportReplay} needs.
 */
public final class EditExporter {
  /** The start of every script. */
  public static final String FIRST_LINE = "-- Syncline export";

  /** Makes {@code syncline sql} skip migrations' triggers in the transaction. SQLite ignores it. */
  public static final String SKIP_TRIGGERS_SQL = "PRAGMA syncline_skip_migration_triggers";

  /** The start of a statement that writes temporary values. */
  private static final String TEMPORARY_UPDATE_PREFIX = "UPDATE OR IGNORE /* temporary */ ";

  private static final String TEMPORARY_PRAGMA_PREFIX =
      "PRAGMA /* temporary */ ignore_check_constraints = ";

  private static final int MAX_DELAYED_EDIT_COUNT = 1_000;

  /** At three bytes per character, two stay below the limit of 1,000,000 bytes on a statement. */
  private static final int MAX_CONDITION_LENGTH = 100_000;

  private final Replica replica;
  private final PrintWriter output;
  private final Catalog catalog;
  private final SqlLiterals literals;
  private final ExportStatements statements;

  /** An unsealed write of a UNIQUE column, and the edits after it. */
  private final List<TableEdit> delayedEdits = new ArrayList<>();

  /**
   * Other sites' writes, until the script reaches their clock: those of the UNIQUE columns of
   * exported INSERTs, and the {@link ForeignWrites}.
   */
  private final PriorityQueue<TableEdit> pendingWinners =
      new PriorityQueue<>(Comparator.comparingLong(TableEdit::orderClock));

  private final Map<Integer, List<Set<Integer>>> constraintsByTableId = new HashMap<>();
  private BiFunction<Table, RowState, RowState> writeFilter = (table, change) -> change;
  private @Nullable ForkedKeys forkedKeys;

  /** The tables with keys that can name other rows in the branch that will run the script. */
  private final Set<String> forkedTableNames = new TreeSet<>();

  private long editCount;
  private long lastEpochSecond = -1;

  /**
   * The edits of a chunk are written in the order of {@code orderClock}.
   *
   * @param winners later writes, whose columns an INSERT does not update in an existing row
   */
  private record TableEdit(Table table, RowState change, long orderClock, List<Cell> winners) {
    TableEdit(Table table, RowState change) {
      this(table, change, change.getMaxClock(), List.of());
    }
  }

  private EditExporter(Replica replica, PrintWriter output) {
    this.replica = replica;
    this.output = output;
    catalog = replica.getSchema().getCatalog();
    literals = new SqlLiterals(replica.getDatabase());
    statements = new ExportStatements(literals::formatValue);
  }

  /**
   * Writes the edits that no depot has confirmed, and returns their count.
   *
   * @param includesUnreplicated whether to add those that no second depot is known to have
   */
  public static long exportEdits(
      Replica replica, boolean includesUnreplicated, PrintWriter output) {
    SealedBatches sealed = replica.getSealedBatches();
    return new EditExporter(replica, output)
        .exportBatchesAndOutbox(
            consumer ->
                sealed.forEachUnconfirmedBatch(
                    includesUnreplicated ? sealed.getReplicatedSequence() : Long.MAX_VALUE,
                    consumer),
            batch -> false);
  }

  /**
   * Like {@link #exportEdits}, for a file that a restore has replaced. Adds the batches that {@code
   * restored} lacks although they have a receipt, because the restore can have lost that log.
   *
   * @param isRejected whether {@code restored} has caught up and rejected the edits. Until then it
   *     also lacks batches that another depot holds, which are omitted
   * @param warningListener as in {@link #exportMissingEdits}
   */
  public static long exportDeferredEdits(
      Replica replaced,
      Replica restored,
      boolean isRejected,
      boolean includesUnreplicated,
      PrintWriter output,
      Consumer<String> warningListener) {
    SealedBatches sealed = replaced.getSealedBatches();
    LongPredicate hasOwnReceipt =
        sequence ->
            StreamIds.getDepotId(sealed.getReceiptStreamId(sequence)) == replaced.getSiteId();
    long replicatedSequence = sealed.getReplicatedSequence();
    long afterSequence =
        Math.min(
            includesUnreplicated ? replicatedSequence : Long.MAX_VALUE,
            new AppliedBatches(restored.getDatabase())
                    .selectUnapplied(
                        sealed.listMissing(
                            restored.getAppliedVector(),
                            isRejected ? 0 : replicatedSequence,
                            Integer.MAX_VALUE))
                    .stream()
                    .mapToLong(batch -> batch.header().sequence())
                    .filter(sequence -> isRejected || hasOwnReceipt.test(sequence))
                    .map(sequence -> sequence - 1)
                    .min()
                    .orElse(Long.MAX_VALUE));
    EditExporter exporter = new EditExporter(replaced, output);
    if (isRejected) {
      exporter.forkedKeys = new ForkedKeys(replaced, restored);
    }
    long editCount =
        exporter.exportBatchesAndOutbox(
            consumer -> sealed.forEachUnconfirmedBatch(afterSequence, consumer),
            batch -> !isRejected && hasOwnReceipt.test(batch.header().sequence()));
    exporter.reportForkedTables(warningListener);
    return editCount;
  }

  /**
   * Like {@link #exportEdits}, for a site on an abandoned branch of publications. Writes its edits
   * from the first one that {@code kept}, a site of the other branch, has not applied, and the
   * other authors' writes that only {@code abandoned} shows.
   *
   * @param omissionListener runs for each write that is only a comment, because {@code kept} can
   *     have a later one
   * @param warningListener gets a warning for each table with {@link ForkedKeys} or {@link
   *     MigratedWrites}
   */
  public static long exportMissingEdits(
      Replica abandoned,
      Path abandonedLogFile,
      Replica kept,
      PrintWriter output,
      Runnable omissionListener,
      Consumer<String> warningListener) {
    EditExporter exporter = new EditExporter(abandoned, output);
    exporter.writeFilter =
        new KeptWriteFilter(
                abandoned,
                kept,
                description -> {
                  exporter.writeComment("Not repeated: " + description);
                  omissionListener.run();
                })
            ::selectWrites;
    exporter.forkedKeys = new ForkedKeys(abandoned, kept);
    SealedBatches sealed = abandoned.getSealedBatches();
    AppliedBatches applied = new AppliedBatches(kept.getDatabase());
    // The row clocks identify an applied batch whose hash the other site has forgotten.
    UnverifiedBatches keptBatches = new UnverifiedBatches(kept.getDatabase());
    List<Batch> batches =
        applied.selectUnapplied(sealed.listBatches(0, Integer.MAX_VALUE)).stream()
            .dropWhile(
                batch ->
                    batch.header().schemaHash()
                            == kept.getSchema().getSchemaHash(batch.header().schemaVersion())
                        && keptBatches.isApplied(batch, kept.getSchema().getCatalog()))
            .toList();
    ChainHead deletedHead =
        sealed.listBatches(0, 1).stream()
            .map(batch -> batch.header().getPredecessorHead())
            .findFirst()
            .orElseGet(sealed::getChainHead);
    long editCount =
        exporter.exportBatchesAndOutbox(
            consumer -> {
              exporter.writeMigratedWrites(kept, abandonedLogFile, warningListener);
              ForeignWrites.forEachMissingWrite(abandoned, kept, exporter::addForeignEdit);
              // The site has deleted its oldest batches, but keeps the row clocks of its own
              // writes.
              BatchReconstruction.encodeOwnWrites(
                  abandoned.getSchema(), kept.getSchema(), deletedHead.maxClock(), consumer);
              batches.forEach(consumer);
            },
            batch -> true);
    exporter.reportForkedTables(warningListener);
    return editCount;
  }

  private void writeMigratedWrites(Replica kept, Path logFile, Consumer<String> warningListener) {
    Set<String> tableNames = new TreeSet<>();
    MigratedWrites writes =
        new MigratedWrites(
            replica,
            kept,
            (table, change) -> {
              tableNames.add(table.getName());
              Map<Column, Value> values = mapCellValues(table, change);
              writeComment(
                  "Not repeated: a migration of this branch has moved, dropped or replaced the result of:");
              if (change.isVisible()) {
                writeComment(statements.formatInsert(table, change.key(), values, values.keySet()));
              } else if (change.deleteTime() != null) {
                writeComment(statements.formatDelete(table, change.key()));
              } else {
                writeComment(statements.formatUpdate(table, change.key(), values));
              }
            });
    if (!writes.visitWrites(logFile)) {
      warningListener.accept(
          Text.format(
              "%s lacks edits that the other branch lacks too, so the script cannot name those whose values a migration after the fork has moved, dropped or replaced; compare those columns with the directory archive of that branch's headquarters",
              logFile));
    }
    tableNames.forEach(
        name ->
            warningListener.accept(
                Text.format(
                    "a migration after the fork has moved, dropped or replaced edits of table %s that the other branch lacks. The script has them as comments 'Not repeated'; adapt those that you need",
                    name)));
  }

  private static Map<Column, Value> mapCellValues(Table table, RowState change) {
    Map<Column, Value> values = new LinkedHashMap<>();
    change
        .cells()
        .forEach(cell -> values.put(table.getColumn(cell.columnId()), cell.requireValue()));
    return values;
  }

  private void reportForkedTables(Consumer<String> warningListener) {
    forkedTableNames.forEach(
        name ->
            warningListener.accept(
                Text.format(
                    "migrations have inserted rows of table %s whose keys can name other rows, or none, in the branch that stays. The script has each write of such a key or foreign key as a comment 'Not repeated'; correct its keys and remove the dashes. Also check the columns that refer to the table without a foreign key",
                    name)));
  }

  /** Returns whether {@code sql} only serves a client that enforces UNIQUE for each statement. */
  static boolean isTemporaryValueStatement(String sql) {
    return sql.startsWith(TEMPORARY_UPDATE_PREFIX) || sql.startsWith(TEMPORARY_PRAGMA_PREFIX);
  }

  private void addForeignEdit(Table table, RowState change) {
    editCount++;
    RowState selected = writeFilter.apply(table, change);
    if (selected.getMaxClock() != 0) {
      pendingWinners.add(new TableEdit(table, selected));
    }
  }

  private long exportBatchesAndOutbox(
      Consumer<Consumer<Batch>> batchSource, Predicate<Batch> omitsSupersededWrites) {
    Database database = replica.getDatabase();
    checkSealable(replica);
    if (!replica.getOutbox().isEmpty()) {
      database.runInTransaction(
          () -> replica.getOutbox().reconcileRows(replica.getSchema().getCatalog()));
    }
    return database.callInSnapshot(() -> writeScript(batchSource, omitsSupersededWrites));
  }

  private static void checkSealable(Replica replica) {
    Optional<String> obstacle = replica.findSealObstacle();
    if (obstacle.isPresent()) {
      throw new SynclineException(
          "cannot export the edits, because " + obstacle.get() + "; run 'syncline repair' first");
    }
  }

  private long writeScript(
      Consumer<Consumer<Batch>> batchSource, Predicate<Batch> omitsSupersededWrites) {
    output.print(
        Text.format(
            """
            %s of site id %d, at schema version %d.
            -- Run it with 'syncline sql', which reports later values and converts those of older schema versions.
            -- Any other client does neither, nor does a statement without its comment "clock".
            """,
            FIRST_LINE, replica.getSiteId(), catalog.getVersion()));
    writeTriggerWarning();
    output.print(ExportedSchema.formatPragma(replica.getSchema()) + ";\n");
    // The edits include the effects of every trigger and foreign key action that ran for their
    // author.
    output.print("PRAGMA foreign_keys = OFF;\nBEGIN IMMEDIATE;\n" + SKIP_TRIGGERS_SQL + ";\n");
    batchSource.accept(
        batch -> {
          editCount += batch.header().editCount();
          batch.forEachChunk(chunk -> writeChunk(chunk, omitsSupersededWrites.test(batch)));
        });
    try (EditCursor edits = replica.getOutbox().readEdits(catalog)) {
      edits.forEachRemaining(
          edit -> {
            editCount++;
            Table table = catalog.getTable(edit.tableId());
            RowState change = writeFilter.apply(table, edit.change());
            if (change.getMaxClock() != 0) {
              addUnsealedEdit(new TableEdit(table, change));
            }
          });
    }
    writeDelayedEdits();
    writePendingWinners(Long.MAX_VALUE);
    if (forkedKeys != null) {
      forkedKeys.listAffectedTables().forEach(table -> forkedTableNames.add(table.getName()));
    }
    output.print("COMMIT;\nPRAGMA foreign_keys = ON;\n");
    return editCount;
  }

  private void writeTriggerWarning() {
    for (String name :
        replica
            .getDatabase()
            .queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'trigger'", row -> row.getString(0))) {
      if (!SqlText.isReservedName(name) && !SqlText.isLocalName(name)) {
        writeComment(
            "Trigger " + name + " must not run again. Use 'syncline sql', which skips it.");
      }
    }
  }

  /**
   * The outbox has the DELETEs of a REPLACE, and their cascades, after the write that needs them.
   */
  private void addUnsealedEdit(TableEdit edit) {
    RowState change = edit.change;
    boolean writesUniqueColumn =
        constraintsByTableId
            .computeIfAbsent(edit.table.getId(), id -> listUniqueColumnIds(edit.table))
            .stream()
            .flatMap(Set::stream)
            .anyMatch(id -> change.findCell(id) != null);
    if (writesUniqueColumn
        || change.insertTime() != null
        || delayedEdits.size() == MAX_DELAYED_EDIT_COUNT
        || !change.cells().stream().allMatch(cell -> cell.requireValue().equals(Value.NULL))) {
      writeDelayedEdits();
    }
    boolean isReplacedRow =
        change.deleteTime() != null
            && !delayedEdits.isEmpty()
            && delayedEdits.get(0).table.getId() == edit.table.getId()
            && !delayedEdits.get(0).change.key().equals(change.key());
    if (writesUniqueColumn || (!delayedEdits.isEmpty() && !isReplacedRow)) {
      delayedEdits.add(edit);
    } else {
      writeEdit(edit);
    }
  }

  private void writeDelayedEdits() {
    delayedEdits.forEach(this::writeEdit);
    delayedEdits.clear();
  }

  /** A chunk has one folded edit per row, in key order. */
  private void writeChunk(Chunk chunk, boolean omitsSupersededWrites) {
    List<TableEdit> edits = new ArrayList<>();
    for (Section section : chunk.decodeSections()) {
      Table table = catalog.getTable(section.getTableId());
      List<Set<Integer>> constraints = listUniqueColumnIds(table);
      Set<Integer> uniqueColumnIds =
          constraints.stream().flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new));
      List<RowState> rows = new ArrayList<>();
      section.forEachRow(rows::add);
      Map<RowKey, List<Cell>> winnersByKey =
          omitsSupersededWrites
              ? SupersededWriteFilter.removeWrites(replica, table, rows, uniqueColumnIds)
              : Map.of();
      rows.replaceAll(row -> writeFilter.apply(table, row));
      rows.removeIf(row -> row.getMaxClock() == 0);
      winnersByKey.forEach((key, winners) -> addPendingWinners(table, key, winners));
      writeValueReleases(table, constraints, rows);
      rows.forEach(
          row -> {
            // Another row can have taken a freed UNIQUE value before this row's last write.
            row.cells().stream()
                .filter(cell -> uniqueColumnIds.contains(cell.columnId()))
                .map(Cell::timestamp)
                .max(Comparator.naturalOrder())
                .filter(
                    time ->
                        time.clock() < row.getMaxClock()
                            && row.insertTime() == null
                            && row.deleteTime() == null)
                .ifPresent(time -> edits.add(new TableEdit(table, row, time.clock(), List.of())));

            Timestamp deleteTime = row.deleteTime();
            if (deleteTime != null) {
              edits.add(new TableEdit(table, RowState.ofDelete(row.key(), deleteTime)));
            }
            if (deleteTime == null || row.isVisible()) {
              RowState change = new RowState(row.key(), row.insertTime(), null, row.cells());
              edits.add(
                  new TableEdit(
                      table,
                      change,
                      change.getMaxClock(),
                      winnersByKey.getOrDefault(row.key(), List.of())));
            }
          });
    }
    edits.sort(Comparator.comparingLong(TableEdit::orderClock));
    edits.forEach(this::writeEdit);
  }

  private void addPendingWinners(Table table, RowKey key, List<Cell> winners) {
    for (List<Cell> cells :
        winners.stream().collect(Collectors.groupingBy(Cell::timestamp)).values()) {
      pendingWinners.add(new TableEdit(table, RowState.ofUpdate(key, cells)));
    }
  }

  private void writePendingWinners(long beforeClock) {
    List<TableEdit> edits = new ArrayList<>();
    Map<Table, List<RowState>> rowsByTable = new LinkedHashMap<>();
    while (!pendingWinners.isEmpty() && pendingWinners.element().orderClock < beforeClock) {
      TableEdit edit = pendingWinners.remove();
      edits.add(edit);
      rowsByTable.computeIfAbsent(edit.table, table -> new ArrayList<>()).add(edit.change);
    }
    rowsByTable.forEach(
        (table, rows) -> writeValueReleases(table, listUniqueColumnIds(table), rows));
    edits.forEach(this::writeEditStatements);
  }

  private void writeValueReleases(
      Table table, List<Set<Integer>> constraints, List<RowState> rows) {
    constraints.stream()
        .flatMap(Set::stream)
        .distinct()
        .sorted()
        .forEach(id -> writeValueRelease(table, table.getColumn(id), constraints, rows));
  }

  /** Returns the columns of each UNIQUE constraint. */
  private List<Set<Integer>> listUniqueColumnIds(Table table) {
    return table.getUniqueConstraints().stream()
        .flatMap(
            constraint ->
                SchemaObject.find(replica.getDatabase(), "index", constraint.indexName()).stream())
        .map(
            index ->
                table.getLiveColumns().stream()
                    .filter(column -> index.containsName(column.name()))
                    .map(Column::id)
                    .collect(Collectors.toSet()))
        .toList();
  }

  /**
   * A section lacks intermediate values, so a row can take a UNIQUE value before the edit of the
   * row that has it. That row gets a temporary value, which its edit overwrites.
   */
  private void writeValueRelease(
      Table table, Column column, List<Set<Integer>> constraints, List<RowState> rows) {
    if (table.getKeyColumns().contains(column)) {
      return;
    }
    Set<Integer> relatedIds =
        constraints.stream()
            .filter(ids -> ids.contains(column.id()))
            .flatMap(Set::stream)
            .collect(Collectors.toSet());
    Set<String> values = new LinkedHashSet<>();
    List<RowState> writingRows = new ArrayList<>();
    List<RowState> releasingRows = new ArrayList<>();
    rows.forEach(
        row -> {
          Cell cell = row.findCell(column.id());
          if (cell != null) {
            values.add(literals.formatValue(cell.requireValue()));
          }
          if (relatedIds.stream().anyMatch(id -> row.findCell(id) != null)) {
            writingRows.add(row);
          }
          if (row.deleteTime() != null || cell != null) {
            releasingRows.add(row);
          }
        });
    if (writingRows.isEmpty()
        || releasingRows.isEmpty()
        || Stream.concat(writingRows.stream(), releasingRows.stream())
                .map(RowState::key)
                .distinct()
                .count()
            == 1) {
      return;
    }
    String valueCondition = formatValueCondition(column, values);
    boolean usesValues =
        valueCondition.length() <= MAX_CONDITION_LENGTH
            && writingRows.stream().allMatch(row -> row.findCell(column.id()) != null);
    writeTemporaryValues(table, column, releasingRows, usesValues ? valueCondition : "");
  }

  private static String formatValueCondition(Column column, Collection<String> literals) {
    return Text.format(
        " AND %s COLLATE NOCASE IN (%s)", quoteName(column), String.join(", ", literals));
  }

  /** No CHECK applies to a temporary value, since a narrow one can reject every unused value. */
  private void writeTemporaryValues(
      Table table, Column column, List<RowState> allRows, String valueCondition) {
    List<RowState> rows = allRows.stream().filter(row -> !isOmitted(table, row)).toList();
    String keyColumns =
        joinColumns(
            table.getKeyColumns(), key -> quoteName(key) + " COLLATE " + key.keyCollation(), ", ");
    String value =
        column.isNotNull()
            ? Text.format(
                "iif(typeof(%s) = 'blob', randomblob(16), abs(random() / 1024))", quoteName(column))
            : "NULL";
    writeComment("Temporary values, which the later statements for these rows overwrite:");
    writeStatement(TEMPORARY_PRAGMA_PREFIX + "ON;", table.isDropped());
    for (Iterator<RowState> remaining = rows.iterator(); remaining.hasNext(); ) {
      StringJoiner keys = new StringJoiner(", ");
      while (remaining.hasNext() && keys.length() < MAX_CONDITION_LENGTH) {
        keys.add(
            mapKeyValues(table, remaining.next().key()).values().stream()
                .map(literals::formatValue)
                .collect(Collectors.joining(", ", "(", ")")));
      }
      writeStatement(
          Text.format(
              "%s%s SET %s = %s WHERE (%s) IN (VALUES %s)%s;",
              TEMPORARY_UPDATE_PREFIX,
              quoteName(table),
              quoteName(column),
              value,
              keyColumns,
              keys,
              valueCondition),
          table.isDropped());
    }
    writeStatement(TEMPORARY_PRAGMA_PREFIX + "OFF;", table.isDropped());
  }

  private boolean isOmitted(Table table, RowState change) {
    if (forkedKeys == null) {
      return false;
    }
    Map<Column, Value> values = mapCellValues(table, change);
    addDerivedValues(table, change, values);
    return forkedKeys.findUnsafeTable(table, change.key(), values).isPresent();
  }

  private void writeEdit(TableEdit edit) {
    writePendingWinners(edit.orderClock);
    writeEditStatements(edit);
    // A write that the winner has replaced can have freed the inserted value at any time since.
    for (Cell winner : edit.winners) {
      Column column = edit.table.getColumn(winner.columnId());
      Value inserted = Objects.requireNonNull(edit.change.findCell(column.id())).requireValue();
      writeTemporaryValues(
          edit.table,
          column,
          List.of(edit.change),
          formatValueCondition(column, List.of(literals.formatValue(inserted))));
    }
  }

  private void writeEditStatements(TableEdit edit) {
    Table table = edit.table;
    RowState change = edit.change;
    long epochSecond = Timestamp.toEpochMillis(change.getMaxClock()) / 1_000;
    if (epochSecond != lastEpochSecond) {
      lastEpochSecond = epochSecond;
      writeComment(Instant.ofEpochSecond(epochSecond).toString());
    }
    Map<Column, Value> liveValues = new LinkedHashMap<>();
    Map<Column, Value> droppedValues = new LinkedHashMap<>();
    for (Cell cell : change.cells()) {
      Column column = table.getColumn(cell.columnId());
      if (!column.isDropped()) {
        liveValues.put(column, cell.requireValue());
      } else if (!table.getLineage().isContinued(column.id())) {
        droppedValues.put(column, cell.requireValue());
      }
    }
    addDerivedValues(table, change, liveValues);
    String sql = "";
    if (change.deleteTime() != null) {
      sql = statements.formatDelete(table, change.key());
    } else if (change.insertTime() != null) {
      Set<Column> updatedColumns = new LinkedHashSet<>(liveValues.keySet());
      edit.winners.forEach(winner -> updatedColumns.remove(table.getColumn(winner.columnId())));
      sql = statements.formatInsert(table, change.key(), liveValues, updatedColumns);
    } else if (!liveValues.isEmpty()) {
      sql = statements.formatUpdate(table, change.key(), liveValues);
    }
    Optional<Table> unsafeTable =
        sql.isEmpty() || forkedKeys == null
            ? Optional.empty()
            : forkedKeys.findUnsafeTable(table, change.key(), liveValues);
    if (unsafeTable.isPresent()) {
      forkedTableNames.add(unsafeTable.get().getName());
      writeComment(
          "Not repeated: a key of table "
              + unsafeTable.get().getName()
              + " can name another row in the other branch:");
      writeComment(ExportedEdit.addClocks(sql, change));
    } else if (!sql.isEmpty()) {
      writeStatement(ExportedEdit.addClocks(sql, change), table.isDropped());
    }
    if (!droppedValues.isEmpty()) {
      writeStatement(statements.formatUpdate(table, change.key(), droppedValues), true);
    }
  }

  /** A migration has converted the writes of hidden columns, and the table shows the results. */
  private void addDerivedValues(Table table, RowState change, Map<Column, Value> values) {
    List<Column> columns =
        table.getLineage().getDerivedColumns().stream()
            .filter(column -> !values.containsKey(column))
            .filter(
                column ->
                    change.insertTime() != null
                        || change.cells().stream()
                            .anyMatch(
                                cell -> table.getLineage().dependsOn(column.id(), cell.columnId())))
            .toList();
    if (columns.isEmpty() || table.isDropped()) {
      return;
    }
    try (TableRows rows = new TableRows(replica.getDatabase(), table)) {
      List<Value> storedValues = rows.findValues(change.key());
      columns.forEach(
          column ->
              values.put(
                  column,
                  storedValues == null
                      ? column.getFallbackValue()
                      : storedValues.get(table.getCellColumns().indexOf(column))));
    }
  }

  private void writeStatement(String sql, boolean isDropped) {
    if (isDropped) {
      writeComment("Dropped by a migration: " + sql);
    } else {
      output.print(sql);
      output.print('\n');
    }
  }

  private void writeComment(String text) {
    text.lines().forEach(line -> output.print("-- " + line + "\n"));
  }
}
