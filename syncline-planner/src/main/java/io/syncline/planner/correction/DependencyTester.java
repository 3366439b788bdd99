package io.syncline.planner.correction;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.correction.WriteCandidates.Position;
import io.syncline.planner.publish.TableDifference;
import io.syncline.storage.batch.LateEditQueue.Row;
import io.syncline.storage.migration.ResidualEdit;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Tests on which candidates of {@code temp.chunk} a value of the file's result depends, by
 * replacing them and running the file.
 *
 * <p>One run proves each candidate whose tracer the file copies. Each other one gets a
 * constant-weight code, and is replaced in the runs whose bit is set. A row of the result that
 * changes in exactly those runs depends on it.
 */
final class DependencyTester {
  /** Limits the time for an aggregate of very many late values, each of which needs a run. */
  private static final int MAX_RUNS_PER_CHUNK = 4096;

  // The values of chunk.state.
  private static final int INEFFECTIVE = 0;
  private static final int PENDING = 1;
  private static final int SAMPLED = 2;
  private static final int EFFECTIVE = 3;

  private final Migration migration;
  private final Database shadow;
  private final Experiments experiments;
  private final Path baselineFile;
  private final Runnable interruptionCheck;
  private final List<Table> resultTables;
  private long groupId;
  private boolean isSourceTable;
  private int runCount;

  /** The values that replace a candidate, in the order of use. */
  private enum Replacement {
    TRACER("tracer", "tracer NOT NULL"),
    NULL("NULL", "is_nullable"),
    ORIGINAL("original", "original NOT NULL");

    private final String valueSql;
    private final String conditionSql;

    Replacement(String valueSql, String conditionSql) {
      this.valueSql = valueSql;
      this.conditionSql = conditionSql;
    }
  }

  /**
   * Creates a tester for the {@link WriteCandidates} of {@code shadow}.
   *
   * @param baselineFile the file's result without replacements
   * @param interruptionCheck precedes each run, and can throw
   */
  DependencyTester(
      Migration migration,
      CorrectionRecipe recipe,
      Database shadow,
      Experiments experiments,
      Path baselineFile,
      Runnable interruptionCheck) {
    this.migration = migration;
    this.shadow = shadow;
    this.experiments = experiments;
    this.baselineFile = baselineFile;
    this.interruptionCheck = interruptionCheck;
    resultTables =
        Stream.concat(
                recipe.writtenTableIds().stream(),
                migration.getResidualEffects().tables().stream()
                    .map(ResidualEffects.TableUse::tableId))
            .distinct()
            .map(migration.getCatalog()::getTable)
            .filter(table -> !table.isDropped())
            .toList();
    shadow.executeScript(
        """
        CREATE TEMP TABLE signature(row_hash INTEGER PRIMARY KEY, mask INTEGER);
        CREATE TEMP TABLE changed_value(value PRIMARY KEY) WITHOUT ROWID""");
  }

  int getRunCount() {
    return runCount;
  }

  /**
   * Tests the chunk, whose candidates have {@code chunkGroupId}.
   *
   * @param isSourceTable whether their table is a source table of a {@link SlicePlan}. A change of
   *     such a row in the result then proves its own candidate, without codes
   */
  void testChunk(long chunkGroupId, boolean isSourceTable) {
    this.isSourceTable = isSourceTable;
    groupId = chunkGroupId;
    int maxRunCount = runCount + MAX_RUNS_PER_CHUNK;
    for (Replacement replacement : Replacement.values()) {
      long pendingCount =
          shadow.execute(
              Text.format(
                  "UPDATE temp.chunk SET state = ? WHERE state < ? AND EXISTS (SELECT 1 FROM temp.candidate WHERE group_id = ? AND row_hash = chunk.row_hash AND %s)",
                  replacement.conditionSql),
              PENDING,
              EFFECTIVE,
              groupId);
      testSamples(replacement, pendingCount, maxRunCount);
    }
  }

  /** Passes each candidate that is not proven effective, and whether the run limit is the cause. */
  void forEachUnprovenCandidate(BiConsumer<Position, Boolean> consumer) {
    shadow.forEachRow(
        "SELECT row_hash, state FROM temp.chunk WHERE state < ?",
        row -> consumer.accept(new Position(groupId, row.getLong(0)), row.getInt(1) == PENDING),
        EFFECTIVE);
  }

  /** The sample size shrinks while rows of the result depend on several sampled candidates. */
  private void testSamples(Replacement replacement, long candidateCount, int maxRunCount) {
    long sampleSize = candidateCount;
    for (long pendingCount = candidateCount; pendingCount > 0 && runCount < maxRunCount; ) {
      long size =
          shadow.execute(
              "UPDATE temp.chunk SET state = ?, code = 0 WHERE row_hash IN (SELECT row_hash FROM temp.chunk WHERE state = ? ORDER BY (row_hash & 0x7FFFFFFF) * ? % 0x7FFFFFFF LIMIT ?)",
              SAMPLED, PENDING, (runCount + 1L) * 0x2545_F491 % Integer.MAX_VALUE, sampleSize);
      boolean isDecided = testSample(replacement, size);
      long unprovenCount =
          shadow.execute(
              "UPDATE temp.chunk SET state = ? WHERE state = ?",
              isDecided ? INEFFECTIVE : PENDING,
              SAMPLED);
      long undecidedCount = isDecided ? 0 : unprovenCount;
      pendingCount -= size - undecidedCount;
      if (undecidedCount * 4 > size * 3) {
        long changedRowCount = shadow.queryLong("SELECT count(*) FROM temp.signature");
        sampleSize = changedRowCount == 0 ? size / 2 : Math.min(size / 2, changedRowCount);
      } else if (undecidedCount * 2 < size && size > 1) {
        sampleSize = size * 2;
      } else if (size == 1 && runCount % 16 == 0) {
        sampleSize = 2;
      }
    }
  }

  /**
   * Marks sampled candidates as effective. Returns whether no row of the result depends on the
   * others.
   */
  private boolean testSample(Replacement replacement, long sampleSize) {
    long size = sampleSize;
    for (long tracedCount = size; tracedCount >= size && size > 0; size -= tracedCount) {
      shadow.executeScript("DELETE FROM temp.signature; DELETE FROM temp.changed_value");
      boolean hasSucceeded = runFile(replacement, 0);
      if (hasSucceeded && shadow.queryLong("SELECT 1 FROM temp.signature") == 0) {
        return true;
      } else if (size == 1) { // A failure also shows that the file depends on the value.
        markEffective("true");
        return true;
      } else if (!hasSucceeded) {
        return false;
      }
      tracedCount =
          markEffective(
              "EXISTS (SELECT 1 FROM temp.candidate JOIN temp.changed_value ON value = tracer WHERE group_id = "
                  + groupId
                  + " AND row_hash = chunk.row_hash)");
      tracedCount +=
          isSourceTable ? markEffective("row_hash IN (SELECT row_hash FROM temp.signature)") : 0;
    }
    return size == 0 || testCodes(replacement, size);
  }

  private boolean testCodes(Replacement replacement, long size) {
    int length = 2;
    while (countCodes(length) < size) {
      length++;
    }
    int weight = length / 2;
    assignCodes(weight);
    for (int bit = 0; bit < length; bit++) {
      if (!runFile(replacement, 1L << bit)) {
        return false;
      }
    }
    markEffective("code IN (SELECT mask FROM temp.signature)");
    boolean[] isDecided = {true};
    shadow.forEachRow(
        "SELECT DISTINCT mask FROM temp.signature",
        row -> isDecided[0] &= Long.bitCount(row.getLong(0)) <= weight);
    return isDecided[0];
  }

  private long markEffective(String conditionSql) {
    return shadow.execute(
        "UPDATE temp.chunk SET state = ? WHERE state = ? AND " + conditionSql, EFFECTIVE, SAMPLED);
  }

  /** Returns the number of codes of {@code length} bits of which half are set. */
  private static long countCodes(int length) {
    long count = 1;
    for (int index = 0; index < length / 2; index++) {
      count = count * (length - index) / (index + 1);
    }
    return count;
  }

  private void assignCodes(int weight) {
    long code = (1L << weight) - 1;
    shadow.executeScript("SAVEPOINT codes");
    for (long rowHash :
        shadow.queryList(
            "SELECT row_hash FROM temp.chunk WHERE state = ?", row -> row.getLong(0), SAMPLED)) {
      shadow.execute("UPDATE temp.chunk SET code = ? WHERE row_hash = ?", code, rowHash);
      long lowestBit = Long.lowestOneBit(code); // Gosper's next integer of the same weight.
      long sum = code + lowestBit;
      code = sum | (((code ^ sum) >> 2) / lowestBit);
    }
    shadow.executeScript("RELEASE codes");
  }

  /**
   * Replaces the sampled candidates whose code has {@code mask}, and adds it to the signature of
   * each row of the result that changes. Returns false if the file fails.
   */
  private boolean runFile(Replacement replacement, long mask) {
    interruptionCheck.run();
    runCount++;
    boolean[] hasSucceeded = {false};
    experiments.runExperiment(
        /* ignoresConflicts= */ true,
        consumer -> forEachEdit(replacement, mask, consumer),
        result -> {
          hasSucceeded[0] = true;
          shadow.executeScript("SAVEPOINT comparison");
          compareWithBaseline(result, mask, replacement == Replacement.TRACER && mask == 0);
          shadow.executeScript("RELEASE comparison");
        });
    return hasSucceeded[0];
  }

  private void forEachEdit(Replacement replacement, long mask, Consumer<Row> consumer) {
    shadow.forEachRow(
        Text.format(
            "SELECT row_key, column_id, clock, %s FROM temp.chunk CROSS JOIN temp.candidate USING (row_hash) WHERE group_id = ?1 AND state = ?2 AND code & ?3 = ?3 AND %s",
            replacement.valueSql, replacement.conditionSql),
        row -> {
          RowKey key = RowKey.fromBytes(row.getBytes(0));
          Timestamp time = new Timestamp(row.getLong(2), migration.getCorrectionSiteId());
          consumer.accept(
              new Row(
                  Position.getTableId(groupId),
                  row.getInt(1) == WriteCandidates.WHOLE_ROW
                      ? RowState.ofDelete(key, time)
                      : RowState.ofUpdate(
                          key, List.of(new Cell(row.getInt(1), time, row.getValue(3))))));
        },
        groupId,
        SAMPLED,
        mask);
  }

  /**
   * A NULL in the baseline, and a row that only {@code result} has, carry no late value. They are
   * the effect of a late NULL, though.
   */
  private void compareWithBaseline(RowReader result, long mask, boolean recordsValues) {
    Database database = result.getDatabase();
    database.execute(
        "ATTACH ? AS " + TableDifference.EXPECTED_SCHEMA, Database.toUri(baselineFile));
    boolean isNullGroup = Position.isNullGroup(groupId);
    for (Table table : resultTables) {
      Consumer<ResidualEdit> recorder =
          edit -> {
            RowState change = edit.toChange(table, new Timestamp(1, 1));
            List<Cell> cells =
                change.cells().stream()
                    .filter(cell -> isNullGroup || !Value.NULL.equals(cell.value()))
                    .toList();
            if (isNullGroup || change.isVisible() || !cells.isEmpty()) {
              RowId row = new RowId(table.getId(), change.key());
              shadow.execute(
                  "INSERT INTO temp.signature VALUES (?1, ?2) ON CONFLICT DO UPDATE SET mask = mask | ?2",
                  row.computeHash(""),
                  mask);
              if (recordsValues && !change.isVisible()) {
                recordValues(result.readValues(row), cells);
              }
            }
          };
      TableDifference difference = new TableDifference(database, table);
      if (isNullGroup) {
        difference.forEachEdit(recorder);
      } else {
        difference.forEachWrite(recorder);
      }
    }
  }

  private void recordValues(Map<Integer, Value> values, List<Cell> changedCells) {
    for (Cell cell : changedCells) {
      shadow.execute(
          "INSERT OR IGNORE INTO temp.changed_value VALUES (?)", values.get(cell.columnId()));
    }
  }
}
