package io.syncline.storage.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the store with a sorted map under random writes, removals and compaction steps. */
class RowClockStoreTest {
  private static final Table TABLE = createTable(Catalog.NOT_DROPPED);
  private static final Catalog CATALOG = new Catalog(1, List.of(TABLE));

  private final Database database = Database.createInMemory();
  private final RowClockStore store = new RowClockStore(database);
  private final TreeMap<RowKey, RowState> expected = new TreeMap<>();
  private SplittableRandom random = new SplittableRandom(0);
  private String keySuffix = "";

  @BeforeEach
  void createTables() {
    RowClockStore.createTables(database);
    Metadata.createTables(database);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 200, 201, 3_000})
  void equalsSortedMapDuringAndAfterCompaction(int keySuffixLength) {
    random = new SplittableRandom(keySuffixLength);
    keySuffix = "x".repeat(keySuffixLength);
    for (int step = 0; step < 60; step++) {
      RowClocks clocks = new RowClocks(database);
      for (int cursorCount = 1 + random.nextInt(3); cursorCount > 0; cursorCount--) {
        writeClocks(
            clocks.openCursor(TABLE), random.nextInt(8) == 0 ? 40_000 / (20 + keySuffixLength) : 3);
      }
      clocks.flushBlocks();
      store.runCompactionStep(CATALOG, 1 + random.nextInt(60_000));
      checkClocks(new RowClocks(database));
    }
    compactFully(CATALOG);

    checkClocks(new RowClocks(database));
    assertThat(database.queryLong("SELECT count(*) FROM _syncline_clock_run")).isLessThan(12);
    compactFully(new Catalog(2, List.of(createTable(2))));
    assertThat(database.queryLong("SELECT count(*) FROM _syncline_clock_block")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 30_000})
  void compactsSeveralRowsPerStepIfOpeningRunsExceedsByteLimit(int keySuffixLength) {
    keySuffix = "x".repeat(keySuffixLength);
    RowClocks clocks = new RowClocks(database);
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      writeClocks(clocks.openCursor(TABLE), 200);
    }
    clocks.flushBlocks();

    int stepCount = 0;
    while (store.runCompactionStep(CATALOG, 50_000)) {
      stepCount++;
    }

    assertThat(stepCount).isBetween(2, expected.size() / 20);
    checkClocks(new RowClocks(database));
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(ints = {400_000, 1_100_000})
  void limitsBlockSizeAndHeightWithHugeKeys(int keySuffixLength) {
    keySuffix = "x".repeat(keySuffixLength);
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      RowClocks clocks = new RowClocks(database);
      writeClocks(clocks.openCursor(TABLE), 6_000_000 / keySuffixLength);
      clocks.flushBlocks();
    }
    do {
      assertThat(database.queryLong("SELECT max(length(block)) FROM _syncline_clock_block"))
          .isLessThan(3 << 20);
      assertThat(database.queryLong("SELECT max(height) FROM _syncline_clock_run")).isLessThan(7);
      checkClocks(new RowClocks(database));
    } while (store.runCompactionStep(CATALOG, 50_000));
    compactFully(new Catalog(2, List.of(createTable(2))));
    assertThat(database.queryLong("SELECT count(*) FROM _syncline_clock_block")).isZero();
  }

  @Test
  void keepsFewRunsAfterManyMergesOfOneRow() {
    for (int index = 0; index < 1_000; index++) {
      RowClocks clocks = new RowClocks(database);
      writeClocks(clocks.openCursor(TABLE), 1);
      clocks.flushBlocks();
    }

    assertThat(database.queryLong("SELECT count(*) FROM _syncline_clock_run")).isLessThan(12);
    checkClocks(new RowClocks(database));
  }

  @Test
  void laterCursorSeesChangesThatAWriterHasNotCommitted() {
    List<Consumer<InternalRowWriter>> operations = new ArrayList<>();
    InternalRowWriter deferringWriter =
        new InternalRowWriter() {
          @Override
          public void putRow(String tableName, Object... values) {
            operations.add(writer -> writer.putRow(tableName, values));
          }

          @Override
          public void deleteRow(String tableName, Object... keyValues) {
            operations.add(writer -> writer.deleteRow(tableName, keyValues));
          }
        };
    RowClocks clocks = new RowClocks(database);
    for (int index = 0; index < 5; index++) {
      writeClocks(clocks.openCursor(TABLE, database), 500);
      clocks.writeChanges(deferringWriter);
    }
    operations.forEach(operation -> operation.accept(new SqlInternalRowWriter(database)));

    checkClocks(new RowClocks(database));
  }

  @Test
  void reportsAndDiscardsCorruptBlock() {
    RowClocks clocks = new RowClocks(database);
    writeClocks(clocks.openCursor(TABLE), 2_000);
    clocks.flushBlocks();
    database.execute(
        "UPDATE _syncline_clock_block SET block = substr(block, 2) WHERE block_id = 3");

    assertThatThrownBy(() -> listClocks(new RowClocks(database), RowKey.MINIMUM))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("blockId=3");
    store.discardCorruptBlocks(CATALOG);
    assertThat(listClocks(new RowClocks(database), RowKey.MINIMUM))
        .hasSizeBetween(expected.size() - 200, expected.size() - 1)
        .allMatch(clock -> clock.equals(expected.get(clock.key())));
  }

  @Test
  void discardsBlocksThatTwoRunsShareOrThatHaveOtherKeys() {
    RowClocks clocks = new RowClocks(database);
    writeClocks(clocks.openCursor(TABLE), 2_000);
    clocks.flushBlocks();
    database.executeScript(
        """
        INSERT INTO _syncline_clock_run SELECT table_id, 2, 3, 0, 2000, after_key FROM _syncline_clock_run;
        REPLACE INTO _syncline_clock_block SELECT 5, block FROM _syncline_clock_block WHERE block_id = 7""");

    assertThat(store.findCorruptTables(CATALOG)).containsExactly(TABLE);
    store.discardCorruptBlocks(CATALOG);
    assertThat(store.findCorruptTables(CATALOG)).isEmpty();
    assertThat(listClocks(new RowClocks(database), RowKey.MINIMUM))
        .hasSizeBetween(expected.size() - 200, expected.size() - 2)
        .allMatch(clock -> clock.equals(expected.get(clock.key())));
  }

  @Test
  void storesCompactsAndValidatesLargeRecords() {
    for (int step = 0; step < 3; step++) {
      RowClocks clocks = new RowClocks(database);
      writeClocks(clocks.openCursor(TABLE), 300);
      List<Cell> cells = new ArrayList<>();
      for (int byteCount : new int[] {9 << 20, 5, 20_000, random.nextInt(12 << 20), 16_000}) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        cells.add(
            new Cell(
                2 + cells.size(),
                new Timestamp(1 + random.nextInt(2), 1),
                random.nextBoolean() ? Value.ofText(bytes) : Value.ofBlob(bytes)));
      }
      RowState clock = RowState.ofUpdate(createKey(), cells);
      expected.put(clock.key(), clock);
      RowClocks.Cursor cursor = clocks.openCursor(TABLE);
      cursor.putClock(clock, true);
      cursor.finish();
      clocks.flushBlocks();

      ClockBlock.Writer expectedBlock = new ClockBlock.Writer();
      byte[] key = clock.key().getBytes();
      byte[] record = RowClockRecords.encodeClock(TABLE, clock);
      expectedBlock.appendEntry(key, key.length, record, 0, record.length);
      assertThat(
              database.queryLong(
                  "SELECT count(*) FROM _syncline_clock_block WHERE block = ?",
                  Value.ofBlob(expectedBlock.finishBlock())))
          .isOne();
    }
    compactFully(CATALOG);
    checkClocks(new RowClocks(database));

    database.execute(
        "UPDATE _syncline_clock_block SET block = substr(block, 2) WHERE length(block) > 1e6");
    assertThat(store.findCorruptTables(CATALOG)).containsExactly(TABLE);
  }

  private void compactFully(Catalog catalog) {
    while (store.isCompactionDue(catalog)) {
      store.runCompactionStep(catalog, 50_000);
    }
  }

  private void checkClocks(RowClocks clocks) {
    assertThat(store.findCorruptTables(CATALOG)).isEmpty();
    for (RowKey afterKey : List.of(RowKey.MINIMUM, createKey())) {
      assertThat(listClocks(clocks, afterKey))
          .isEqualTo(List.copyOf(expected.tailMap(afterKey, false).values()));
    }
  }

  private static List<RowState> listClocks(RowClocks clocks, RowKey afterKey) {
    List<RowState> rows = new ArrayList<>();
    clocks.forEachClock(TABLE, afterKey, rows::add);
    return rows;
  }

  private void writeClocks(RowClocks.Cursor cursor, int rowCount) {
    for (RowKey key : new TreeSet<>(Stream.generate(this::createKey).limit(rowCount).toList())) {
      assertThat(cursor.findClock(key)).isEqualTo(expected.get(key));
      if (random.nextInt(5) == 0) {
        cursor.removeClock(key);
        expected.remove(key);
      } else {
        expected.put(key, createClock(key));
        cursor.putClock(expected.get(key), true);
      }
    }
    cursor.finish();
  }

  private RowKey createKey() {
    return RowKey.of(
        TABLE,
        List.of(
            Value.ofText(
                Integer.toString(random.nextInt(6_000), 3).replace('2', 'é') + keySuffix)));
  }

  private RowState createClock(RowKey key) {
    List<Timestamp> times =
        Stream.generate(() -> new Timestamp(1 + random.nextLong(1L << 58), 1 + random.nextInt(3)))
            .limit(3)
            .sorted()
            .toList();
    List<Timestamp> replacedTimes = List.of(ReplacedTime.NO_ROW, times.get(1), Timestamp.ZERO);
    List<Cell> cells = new ArrayList<>();
    for (int columnId = 2; columnId <= 6; columnId += 1 + random.nextInt(3) / 2) {
      cells.add(
          new Cell(
              columnId,
              times.get(1 + random.nextInt(2)),
              random.nextInt(3) == 0 ? Value.ofInteger(columnId) : null,
              replacedTimes.get(random.nextInt(3))));
    }
    boolean hasInsert = random.nextBoolean();
    boolean hasDelete = random.nextBoolean();
    return new RowState(
        key,
        hasInsert ? times.get(1) : null,
        hasDelete ? times.get(0) : null,
        cells,
        hasInsert ? replacedTimes.get(random.nextInt(3)) : ReplacedTime.UNKNOWN,
        hasDelete ? new DeletedRow(Timestamp.ZERO, List.of(), true) : DeletedRow.UNKNOWN);
  }

  static Table createTable(int droppedVersion) {
    List<Column> columns =
        IntStream.rangeClosed(1, 6)
            .mapToObj(
                id ->
                    new Column(
                        id,
                        "c" + id,
                        Affinity.TEXT,
                        Collation.BINARY,
                        null,
                        false,
                        Value.NULL,
                        1,
                        Catalog.NOT_DROPPED))
            .toList();
    return new Table(1, "job", columns, List.of(1), 1, droppedVersion);
  }
}
