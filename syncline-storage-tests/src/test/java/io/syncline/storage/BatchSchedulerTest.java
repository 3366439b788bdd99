package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.conflict.ReplacedTimeAnnotator;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A transaction shows only with the rows that it updates (P6), and every batch applies in the end
 * (P3, P7). Each merge and replay of this class checks the first.
 */
class BatchSchedulerTest {
  private static final int STREAM_COUNT = 4;
  private static final int KEY_COUNT = 5;

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica headquarters;

  /** Merges every batch at once and collects nothing. */
  private Replica source;

  private final List<Replica> clones = new ArrayList<>();
  private final List<List<Batch>> streams = new ArrayList<>();

  /** The index of a transaction is its id in {@code ledger}, and orders it by time. */
  private final List<Transaction> transactions = new ArrayList<>();

  /** {@code seenInsertIds} has, by updated key, the transaction that inserted the author's row. */
  private record Transaction(int deletedKey, Map<Integer, Integer> seenInsertIds) {}

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, insert_id, state); CREATE TABLE ledger(id INTEGER PRIMARY KEY)");
    headquarters = fleet.createReplica();
    source = fleet.joinFrom(headquarters);
    IntStream.range(0, STREAM_COUNT).forEach(index -> streams.add(new ArrayList<>()));
  }

  @AfterEach
  void closeFleet() {
    clones.forEach(Replica::close);
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void showsWholeTransactionsInGeneratedHistory(int seed) {
    runHistory(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("full")
  void showsWholeTransactionsInManyGeneratedHistories(int seed) {
    runHistory(seed);
  }

  static IntStream listSeeds() {
    return IntStream.range(5, Integer.getInteger("syncline.scheduler.seedCount", 25));
  }

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void holdsUpdateOfARowThatTheSiteHasFromAnEarlierInsert(WriterMode mode) {
    fleet.commitBatch(source, "INSERT INTO job VALUES (1, 1, 'new')");
    Replica reader = fleet.joinFrom(source).setWriterMode(mode);
    Replica inserter = fleet.joinFrom(source);
    Batch delete = fleet.commitBatch(source, "DELETE FROM job");
    ReplicaFixture.mergeBatches(inserter, delete);
    Batch insert = fleet.commitBatch(inserter, "INSERT INTO job VALUES (1, 2, 'new')");
    Batch update =
        fleet.commitBatch(
            fleet.joinFrom(inserter),
            "UPDATE job SET state = 'done'; INSERT INTO ledger VALUES (1)");

    for (Batch batch : List.of(update, delete, insert)) {
      assertThat(readLedger(reader)).isEmpty();
      ReplicaFixture.mergeBatches(reader, batch);
      reader.replayBatches();
    }
    assertThat(readLedger(reader)).containsExactly(1);
    assertThat(readInsertIds(reader, "state = 'done'")).isEqualTo(Map.of(1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesUpdateOfARowWhoseReplaceIsHeld(boolean isUpdateFirst) {
    fleet.commitBatch(source, "INSERT INTO job VALUES (1, 1, 'new')");
    Replica reader = fleet.joinFrom(source);
    fleet.commitBatch(source, "INSERT INTO job VALUES (2, 3, 'withheld')");
    Batch replace = fleet.commitBatch(source, "REPLACE INTO job VALUES (1, 2, 'new')");
    Batch update =
        fleet.commitBatch(
            fleet.joinFrom(source),
            "UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO ledger VALUES (1)");

    for (Batch batch : isUpdateFirst ? List.of(update, replace) : List.of(replace, update)) {
      ReplicaFixture.mergeBatches(reader, batch);
      reader.replayBatches();
    }
    assertThat(readLedger(reader)).containsExactly(1);
    assertThat(readInsertIds(reader, "state = 'done'")).isEqualTo(Map.of(1, 1));
  }

  /** The reader's row is the second with its key, so each UPDATE names a DELETE. */
  @ParameterizedTest
  @CsvSource({"SQL, false", "PAGE, false", "SQL, true", "PAGE, true"})
  void appliesUpdateOfARowWhoseReplaceIsInTransit(WriterMode mode, boolean isClockCollected) {
    fleet.commitBatch(source, "INSERT INTO job VALUES (1, 0, 'new')");
    fleet.commitBatch(source, "DELETE FROM job; INSERT INTO job VALUES (1, 1, 'new')");
    Replica reader = fleet.joinFrom(source).setWriterMode(mode);
    if (isClockCollected) {
      collectClocks(reader);
    }
    fleet.commitBatch(source, "REPLACE INTO job VALUES (1, 2, 'new')");

    ReplicaFixture.mergeBatches(reader, updateAsNewSite(source));

    assertThat(readLedger(reader)).containsExactly(1);
    assertThat(readInsertIds(reader, "state = 'done'")).isEqualTo(Map.of(1, 1));
  }

  @ParameterizedTest
  @CsvSource({"SQL, false, true", "PAGE, false, false", "SQL, true, false", "PAGE, true, false"})
  void holdsUpdateOfAReinsertedRowWhoseDeleteIsInTransit(
      WriterMode mode, boolean isInsertHeld, boolean isLegacy) {
    fleet.commitBatch(source, "INSERT INTO job VALUES (1, 1, 'new')");
    Replica reader = fleet.joinFrom(source).setWriterMode(mode);
    Batch delete = fleet.commitBatch(source, "DELETE FROM job");
    Replica inserter = fleet.joinFrom(source);
    Batch predecessor = fleet.commitBatch(inserter, "INSERT INTO job VALUES (2, 3, 'new')");
    Batch insert = fleet.commitBatch(inserter, "INSERT INTO job VALUES (1, 2, 'new')");
    Batch update = isLegacy ? encodeAtLevel3(updateAsNewSite(inserter)) : updateAsNewSite(inserter);

    for (Batch batch :
        isInsertHeld
            ? List.of(insert, update, delete, predecessor)
            : List.of(update, predecessor, delete, insert)) {
      assertThat(readLedger(reader)).isEmpty();
      ReplicaFixture.mergeBatches(reader, batch);
      reader.replayBatches();
    }
    assertThat(readLedger(reader)).containsExactly(1);
    assertThat(readInsertIds(reader, "state = 'done'")).isEqualTo(Map.of(1, 2));
  }

  private Batch encodeAtLevel3(Batch batch) {
    return ReplicaFixture.encodeAtLevel3(
        batch, batch.header().getPredecessorHead(), source.getSchema().getCatalog());
  }

  private Batch updateAsNewSite(Replica origin) {
    Replica updater = fleet.joinFrom(origin);
    return fleet.commitBatch(
        updater, "UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO ledger VALUES (1)");
  }

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void commitsLateBatchWithTheUpdateAndTheReleaseThatNeedIt(WriterMode mode) {
    insertJob(headquarters, 1, 0);
    Replica late = fleet.joinFrom(source);
    Replica corrector = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    reader.setWriterMode(mode);
    commitTransaction(
        late,
        1,
        "INSERT INTO job VALUES (2, 1, 'new'); UPDATE job SET state = 'late'",
        -1,
        Map.of());
    pullStreams(headquarters, 1);
    updateJobs(headquarters, "id = 2", 2);
    releaseBatch(fleet.commitBatch(corrector, "UPDATE job SET state = 'corrected'"), 2);
    new GarbageCollectionHorizon(late.getSealedBatches().getChainHead().maxClock() + 1, 1)
        .storeHorizon(reader.getDatabase());

    pullStreams(reader, 1, 2);

    assertConverged(reader);
    assertThat(queryRows(reader, "SELECT state FROM job")).containsExactly("'corrected'", "2");
  }

  /**
   * The reader has the same UPDATE and the same tombstone in both histories; only the cut differs.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesUnseenDeleteFromCollectedSecondInsert(boolean isInsertedAgain) {
    insertJob(headquarters, 1, 0);
    Replica updater = fleet.joinFrom(source);
    Replica inserter = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    deleteJob(headquarters, 1, 0);
    if (isInsertedAgain) {
      insertJob(inserter, 1, 1);
      pullStreams(updater, 1);
    }
    collectClocks(updater);
    insertJob(updater, 2, 2);
    pullStreams(reader, 0, 2);
    updateJobs(updater, "TRUE", 2);

    pullStreams(reader, 2);

    assertThat(readLedger(reader).contains(transactions.size() - 1)).isNotEqualTo(isInsertedAgain);
    pullStreams(reader, 1);
    assertConverged(reader);
  }

  @Test
  void awaitsInsertOfCloneThatPrecedesTheReadersHorizon() {
    Replica original = fleet.joinFrom(source);
    Replica clone = cloneReplica(original);
    Replica reader = fleet.joinFrom(source);
    insertJob(original, 1, 0);
    insertJob(clone, 2, 1);
    pullStreams(headquarters, 0, 1);
    updateJobs(headquarters, "TRUE", 2);
    pullStreams(reader, 1);
    new GarbageCollectionHorizon(clone.getSealedBatches().getChainHead().maxClock(), 1)
        .storeHorizon(reader.getDatabase());

    pullStreams(reader, 2);

    assertThat(readLedger(reader)).containsExactly(1);
    pullStreams(reader, 0);
    assertConverged(reader);
  }

  /** The two histories differ only after the wait has ended. */
  @ParameterizedTest
  @CsvSource({"SQL, false", "PAGE, false", "PAGE, true"})
  void listsUpdateOfRowWhoseInsertNoDepotHas(WriterMode mode, boolean isInsertFound) {
    Replica updater = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    reader.setWriterMode(mode);
    insertJob(headquarters, 1, 0);
    pullStreams(updater, 0);
    updateJobs(updater, "TRUE", 1);
    pullStreams(reader, 1);
    assertThat(readLedger(reader)).isEmpty();

    new AwaitedWrites(reader.getDatabase()).skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    reader.replayBatches();

    assertThat(readLedger(reader)).containsExactly(1);
    assertThat(reader.getQuarantine().listGroups())
        .containsExactly(new Quarantine.Group("lost_row", 1, updater.getSiteId(), 1, null));
    assertThat(reader.getQuarantine().listHeldEdits(0, 10))
        .extracting(Quarantine.Entry::reason)
        .containsExactly("lost_row");
    if (isInsertFound) {
      pullStreams(reader, 0);
      assertConverged(reader);
      assertThat(reader.getQuarantine().listGroups()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE job DROP state | '' | 0",
        "DROP TABLE job | '' | 0",
        "ALTER TABLE job DROP insert_id | '' | 1",
        "ALTER TABLE job DROP label | ALTER TABLE job RENAME state TO label | 0",
        "ALTER TABLE job DROP label | ALTER TABLE job ADD label; UPDATE job SET label = state + 1; ALTER TABLE job DROP state | 0"
      })
  void archivesDroppedValueOfLostRow(String dropSql, String earlierSql, int expectedListedCount) {
    Replica inserter = fleet.joinFrom(source);
    insertJob(inserter, 1, 0);
    updateJobs(fleet.joinFrom(source), "TRUE", 1);
    pullStreams(headquarters, 1);
    new AwaitedWrites(headquarters.getDatabase())
        .skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    headquarters.replayBatches();

    Stream.of(earlierSql, dropSql).filter(sql -> !sql.isEmpty()).forEach(fleet::publishMigration);
    fleet.applyMigrations(headquarters);

    assertThat(headquarters.getQuarantine().listGroups()).hasSize(expectedListedCount);
    assertThat(headquarters.getQuarantine().listHeldEdits(0, 10)).hasSize(expectedListedCount);
    ReplicaSchema schema = headquarters.getSchema();
    Path file =
        new DropArchive(schema).getFile(schema.findMigration(schema.getVersion()).orElseThrow());
    try (Database archive = Database.createWithRollbackJournal(file)) {
      assertThat(
              archive.queryLong("SELECT 1 FROM sqlite_schema WHERE name = 'syncline_late_value'")
                      == 0
                  ? List.of()
                  : archive.queryList(
                      "SELECT value FROM syncline_late_value", row -> row.getInt(0)))
          .isEqualTo(expectedListedCount == 0 ? List.of(1) : List.of());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void awaitsOldInsertInTransitAfterAnotherWasLost(boolean isCorrection) {
    Replica inserter = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    AwaitedWrites awaited = new AwaitedWrites(reader.getDatabase());
    insertJob(inserter, 1, 0);
    insertJob(inserter, 2, 0);
    pullStreams(headquarters, 0);
    updateJobs(headquarters, "id = 1", 1);
    pullStreams(reader, 1);
    if (isCorrection) {
      releaseCorrection(new Random(1), 1);
    }
    fleet.advanceClock(3_600_000);
    awaited.skipLostWrites(fleet.getEpochMillis());
    reader.replayBatches();
    if (!isCorrection) {
      updateJobs(headquarters, "id = 2", 1);
    }

    pullStreams(reader, 1);
    awaited.recordWaitStarts(fleet.getEpochMillis());
    awaited.skipLostWrites(fleet.getEpochMillis());

    assertThat(reader.replayBatches().hasProgress()).isFalse();
    assertThat(queryRows(reader, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("'missing_row'");
    awaited.skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    assertThat(reader.replayBatches().hasProgress()).isTrue();
  }

  /** Without a cut, both histories wait: for the INSERT, or for the proof that no depot has one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void awaitsCollectedSecondInsertBelowFeatureLevel4(boolean isInsertedAgain) {
    insertJob(headquarters, 1, 0);
    Replica updater = fleet.joinFrom(source);
    Replica inserter = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    deleteJob(headquarters, 1, 0);
    if (isInsertedAgain) {
      insertJob(inserter, 1, 1);
      pullStreams(updater, 1);
    }
    collectClocks(updater);
    updateJobs(updater, "TRUE", 2);
    streams.get(2).replaceAll(this::encodeAtLevel3);

    pullStreams(reader, 0, 2);

    assertThat(readLedger(reader)).containsOnly(0, 1);
    if (!isInsertedAgain) {
      new AwaitedWrites(reader.getDatabase()).skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    }
    pullStreams(reader, 1);
    assertConverged(reader);
    assertThat(reader.getQuarantine().listGroups()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SQL, false", "SQL, true", "PAGE, true"})
  void awaitsReplacedWriteOfUpdateThatNamesNoInsert(WriterMode mode, boolean isInsertedAgain) {
    insertJob(headquarters, 1, 0);
    Replica writer = fleet.joinFrom(source);
    Replica reader = fleet.joinFrom(source);
    reader.setWriterMode(mode);
    deleteJob(headquarters, 1, 0);
    if (isInsertedAgain) {
      insertJob(writer, 1, 1);
    } else {
      updateJobs(writer, "TRUE", 1);
    }
    Timestamp replacedTime =
        new Timestamp(
            writer.getSealedBatches().listBatches(0, 1).get(0).header().minClock(),
            writer.getSiteId());
    Timestamp time = new Timestamp(replacedTime.clock() + 1, 99);
    publishBatch(
        buildUpdate(
            time,
            Set.of(1),
            (table, rows) ->
                rows.replaceAll(
                    row ->
                        row.withCells(List.of(row.cells().get(0).withReplacedTime(replacedTime))))),
        2);

    pullStreams(reader, 0, 2);

    assertThat(queryRows(reader, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("'missing_row'");
    pullStreams(reader, 1);
    assertConverged(reader);
  }

  @Test
  @ExpectedFailure("hold16")
  void showsNoPartOfATransactionWhoseRowIsLost() {
    Replica reader = fleet.joinFrom(source);
    insertJob(headquarters, 1, 0);
    Replica updater = fleet.joinFrom(source);
    updateJobs(updater, "TRUE", 1);
    insertJob(updater, 2, 1);
    pullStreams(reader, 1);

    new AwaitedWrites(reader.getDatabase()).skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    reader.replayBatches();

    assertThat(readLedger(reader)).contains(1, 2);
    assertThat(readInsertIds(reader, "state = 1")).containsKey(1);
  }

  @Test
  @ExpectedFailure("hold17")
  void holdsUpdateOfAReinsertedRowWhoseClockIsCollected() {
    insertJob(headquarters, 1, 0);
    Replica reader = fleet.joinFrom(source);
    Replica updater = fleet.joinFrom(source);
    deleteJob(headquarters, 1, 0);
    insertJob(headquarters, 1, 0);
    pullStreams(updater, 0);
    collectClocks(updater);
    updateJobs(updater, "TRUE", 1);

    pullStreams(reader, 1);

    assertThat(readLedger(reader)).containsExactly(0);
  }

  @Test
  void rejectsBatchWithTruncatedCut() {
    Batch batch = fleet.commitBatch(headquarters, "INSERT INTO ledger VALUES (0)");
    Batch damaged =
        new Batch(
            batch.header(),
            batch.hash(),
            ByteSource.concatenate(new byte[] {2, 2, 0}, batch.body()));

    assertThatThrownBy(() -> BatchValidator.validateBatch(damaged, source.getSchema().getCatalog()))
        .isInstanceOf(MalformedDataException.class);
  }

  private void runHistory(int seed) {
    Random random = new Random(seed);
    List<Replica> sites = new ArrayList<>(List.of(headquarters));
    IntStream.range(0, 3).forEach(index -> sites.add(fleet.joinFrom(source)));
    sites.get(1).setWriterMode(WriterMode.PAGE);
    for (int step = 0; step < 90; step++) {
      Replica site = sites.get(random.nextInt(sites.size()));
      int key = random.nextInt(KEY_COUNT);
      int streamIndex =
          random.nextInt(4) == 0
              ? random.nextInt(STREAM_COUNT)
              : sites.indexOf(site) % STREAM_COUNT;
      switch (random.nextInt(17)) {
        case 0, 1 -> insertJob(site, key, streamIndex);
        case 2, 3 -> deleteJob(site, key, streamIndex);
        case 4, 5, 6, 7 -> updateJobs(site, "id >= " + key, streamIndex);
        case 10 -> releaseCorrection(random, streamIndex);
        case 8, 9 -> {
          if (!site.equals(headquarters) && seed % 2 == 0) {
            collectClocks(site);
          } else if (!site.equals(headquarters) && clones.size() < 2) {
            sites.add(cloneReplica(site));
          }
        }
        default ->
            pullStreams(
                site, random.ints(1 + random.nextInt(2), 0, STREAM_COUNT).distinct().toArray());
      }
    }
    for (Replica site : sites) {
      pullStreams(site, IntStream.range(0, STREAM_COUNT).toArray());
      assertConverged(site);
    }
  }

  private void assertConverged(Replica site) {
    assertThat(queryRows(site, "SELECT * FROM syncline_quarantine")).isEmpty();
    assertThat(readLedger(site)).hasSameSizeAs(transactions);
    assertThat(queryRows(site, "SELECT * FROM job"))
        .isEqualTo(queryRows(source, "SELECT * FROM job"));
  }

  private void insertJob(Replica site, int key, int streamIndex) {
    String sql =
        Text.format("INSERT OR REPLACE INTO job VALUES (%d, %d, 'new')", key, transactions.size());
    commitTransaction(site, streamIndex, sql, -1, Map.of());
  }

  private void deleteJob(Replica site, int key, int streamIndex) {
    if (!readInsertIds(site, "id = " + key).isEmpty()) {
      commitTransaction(site, streamIndex, "DELETE FROM job WHERE id = " + key, key, Map.of());
    }
  }

  private void updateJobs(Replica site, String conditionSql, int streamIndex) {
    String sql = "UPDATE job SET state = " + transactions.size() + " WHERE " + conditionSql;
    commitTransaction(site, streamIndex, sql, -1, readInsertIds(site, conditionSql));
  }

  private void commitTransaction(
      Replica site,
      int streamIndex,
      String sql,
      int deletedKey,
      Map<Integer, Integer> seenInsertIds) {
    Batch batch =
        fleet.commitBatch(
            site,
            "BEGIN; " + sql + "; INSERT INTO ledger VALUES (" + transactions.size() + "); COMMIT");
    transactions.add(new Transaction(deletedKey, seenInsertIds));
    publishBatch(batch, streamIndex);
  }

  /** Like a correction, the batch is dated before the INSERTs that it names. */
  private void releaseCorrection(Random random, int streamIndex) {
    int siteId =
        Migration.MIN_RESERVED_SITE_ID
            + (int) headquarters.getSealedBatches().getChainHead().sequence();
    Timestamp time =
        new Timestamp(Timestamp.toClock(fleet.getEpochMillis() - random.nextInt(20_000)), siteId);
    Set<Integer> keys = readInsertIds(headquarters, "TRUE").keySet();
    if (!keys.isEmpty()) {
      releaseBatch(
          buildUpdate(time, keys, new ReplacedTimeAnnotator(headquarters.getDatabase())),
          streamIndex);
    }
  }

  private Batch buildUpdate(
      Timestamp time, Set<Integer> keys, BatchBuilder.RowAnnotator annotator) {
    Catalog catalog = source.getSchema().getCatalog();
    Table table = catalog.findLiveTable("job").orElseThrow();
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(catalog, 1, body::writeBytes);
    builder.setAnnotator(annotator);
    Cell cell = new Cell(table.getCellColumns().get(1).id(), time, Value.NULL);
    for (int key : keys) {
      builder.addEdit(
          table.getId(),
          RowState.ofUpdate(RowKey.of(table, List.of(Value.ofInteger(key))), List.of(cell)));
    }
    return builder.buildBatch(
        time.siteId(),
        ChainHead.EMPTY,
        source.getSchema().getSchemaHash(1),
        () -> ByteSource.of(body.toByteArray()));
  }

  private void releaseBatch(Batch batch, int streamIndex) {
    long sequence = headquarters.getSealedBatches().getChainHead().sequence();
    new UnverifiedBatches(headquarters.getDatabase())
        .releaseBatch(
            batch,
            new UnverifiedBatches.Sender(
                headquarters.getSiteId(), headquarters.getSchema(), fleet));
    publishBatch(headquarters.getSealedBatches().listBatches(sequence, 1).get(0), streamIndex);
    replayBatches(headquarters);
  }

  private void publishBatch(Batch batch, int streamIndex) {
    streams.get(streamIndex).add(batch);
    pullStreams(source, streamIndex);
  }

  /**
   * Merges the streams, and then replays and restores row clocks until neither achieves anything.
   */
  private void pullStreams(Replica site, int... streamIndexes) {
    List<Batch> batches = new ArrayList<>();
    Map<Long, Long> endOffsets = new HashMap<>();
    for (int streamIndex : streamIndexes) {
      List<Batch> stream = streams.get(streamIndex);
      long streamId = streamIndex + 1L;
      batches.addAll(
          stream.subList(
              site.getAppliedVector().getOrDefault(streamId, 0L).intValue(), stream.size()));
      endOffsets.put(streamId, (long) stream.size());
    }
    callAndCheck(site, () -> site.mergeBatches(batches, endOffsets));
    for (int restorationCount = 0; restorationCount < 10; restorationCount++) {
      boolean hasProgress = replayBatches(site);
      boolean isRestored = restoreClocks(site);
      if (!replayBatches(site) && !hasProgress && !isRestored) {
        return;
      }
    }
    throw new AssertionError("restorations of row clocks do not end");
  }

  private boolean replayBatches(Replica site) {
    boolean hasProgress = false;
    while (callAndCheck(site, site::replayBatches).hasProgress()) {
      hasProgress = true;
    }
    return hasProgress;
  }

  private boolean restoreClocks(Replica site) {
    HistoryRestoration restoration =
        new HistoryRestoration(site.getDatabase(), site.getSchema(), site.getOutbox());
    HistoryRestoration.Outcome outcome = HistoryRestoration.Outcome.INCOMPLETE;
    while (restoration.isNeeded() && outcome == HistoryRestoration.Outcome.INCOMPLETE) {
      outcome =
          restoration.acceptReply(
              HistoryQuery.answerQuery(
                  restoration.createQuery(),
                  source.getDatabase(),
                  source.getSchema(),
                  source.getOutbox()));
    }
    return outcome == HistoryRestoration.Outcome.COMPLETE;
  }

  /** An updated row is present, or has a DELETE after the seen INSERT or in the same call. */
  private MergeResult callAndCheck(Replica site, Supplier<MergeResult> merge) {
    Set<Integer> previousIds = readLedger(site);
    MergeResult result = merge.get();
    Set<Integer> ids = readLedger(site);
    Set<Integer> keys = readInsertIds(site, "TRUE").keySet();
    for (int id : ids) {
      transactions
          .get(id)
          .seenInsertIds
          .forEach(
              (key, insertId) ->
                  assertThat(
                          previousIds.contains(id)
                              || keys.contains(key)
                              || ids.stream()
                                  .filter(other -> other > insertId || !previousIds.contains(other))
                                  .anyMatch(other -> transactions.get(other).deletedKey == key))
                      .as(
                          "siteId=%d shows transaction=%d with key=%d of insertId=%d",
                          site.getSiteId(), id, key, insertId)
                      .isTrue());
    }
    return result;
  }

  private void collectClocks(Replica site) {
    fleet.advanceClock(1_000);
    new Collector(site.getDatabase(), site.getSchema(), site.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), 0, true);
    while (site.compactRowClocks()) {
      // Each call is one bounded step.
    }
  }

  private Replica cloneReplica(Replica site) {
    Path file = directory.resolve("clone" + clones.size() + ".db");
    DatabaseFiles.copyPages(site.getDatabase(), file);
    clones.add(Replica.open(file, fleet));
    return clones.get(clones.size() - 1);
  }

  private static Set<Integer> readLedger(Replica site) {
    return Set.copyOf(site.getDatabase().queryList("SELECT id FROM ledger", row -> row.getInt(0)));
  }

  private static Map<Integer, Integer> readInsertIds(Replica site, String conditionSql) {
    Map<Integer, Integer> insertIds = new HashMap<>();
    site.getDatabase()
        .forEachRow(
            "SELECT id, insert_id FROM job WHERE " + conditionSql,
            row -> insertIds.put(row.getInt(0), row.getInt(1)));
    return insertIds;
  }
}
