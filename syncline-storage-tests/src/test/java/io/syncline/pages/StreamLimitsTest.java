package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class StreamLimitsTest extends LedgerTestBase {
  private static final int GAP_FRAME_COUNT = 200;

  private boolean isPublishing;

  @Test
  void keepsFramesWhileSavesExceedGapManyTimes() {
    try (PageWriter writer = createWriter(this::saveReceipt);
        StreamTransaction transaction = beginLongPass(writer)) {
      transaction.commit(() -> {});

      assertThat(transaction.getRestartCount()).isZero();
    }
    assertThat(saveCount).isGreaterThan(GAP_FRAME_COUNT / 2);
    assertGeneration(1);
  }

  @Test
  void keepsFramesIfClientOverwritesOnlyPadding() {
    int[] syncCount = {-1};
    Runnable rollBack =
        () -> {
          if (syncCount[0] >= 0 && ++syncCount[0] == 10) {
            client.runScript("BEGIN; INSERT INTO scratch VALUES (zeroblob(150000)); ROLLBACK");
          }
        };
    try (PageWriter writer = createWriter(rollBack);
        StreamTransaction transaction = beginLongPass(writer)) {
      syncCount[0] = 0;
      PageCommit commit = transaction.commit(() -> {});

      assertThat(commit.protocol()).isEqualTo(PageCommit.Protocol.STAGED);
      assertThat(transaction.getRestartCount()).isZero();
    }
    assertThat(syncCount[0]).isGreaterThan(10);
    assertGeneration(1);
  }

  @Test
  void writesPagesAgainWithoutTheCallerIfClientCrossesGap() {
    try (PageWriter writer = createWriter(() -> {});
        StreamTransaction transaction = beginLongPass(writer)) {
      client.runScript("BEGIN; INSERT INTO scratch VALUES (zeroblob(500000)); ROLLBACK");
      saveReceipt();
      transaction.commit(() -> {});

      assertThat(transaction.getRestartCount()).isOne();
    }
    assertGeneration(1);
  }

  /**
   * REINDEX of an edited definition stands in for a SQLite version that encodes reals otherwise.
   */
  @Test
  void deletesRowWhoseIndexEntryClientEncodesDifferently() {
    file.database.executeScript(
        "CREATE TABLE t(v REAL); INSERT INTO t VALUES (2), (3); CREATE INDEX t_v ON t(v)");
    String editIndex =
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE INDEX t_v ON t(%s)'"
            + " WHERE name = 't_v'; PRAGMA writable_schema = RESET;";
    RowOperations deletion = new RowOperations("t", List.of("rowid"), List.of("v"));
    deletion.operations.add(
        new RowOperations.Operation(
            RowOperations.Kind.DELETE, List.of(Value.ofInteger(1)), Map.of()));

    try (PageWriter writer = createWriter(() -> {});
        StreamTransaction transaction = writer.beginStreamTransaction(() -> {})) {
      transaction.putRows(deletion);
      client.runScript(
          editIndex.replace("%s", "v * 1.0") + "REINDEX t_v;" + editIndex.replace("%s", "v"));
      transaction.commit(() -> {});
    }

    LiveFile.checkIntegrity(file.database);
    assertThat(file.database.queryLong("SELECT sum(v) FROM t INDEXED BY t_v WHERE v > 0"))
        .isEqualTo(3);
  }

  /** Each hold of the lock writes 8 frames, and {@code onSync} runs after every second. */
  private PageWriter createWriter(Runnable onSync) {
    ObservedFile.Observer observer =
        (step, position) -> {
          isPublishing |= step == Step.WRITE_INDEX;
          if (step == Step.SYNC && !isPublishing) {
            onSync.run();
          }
        };
    WalSettings settings =
        new WalSettings(
            48 * Ledger.PAGE_SIZE,
            GAP_FRAME_COUNT * Ledger.PAGE_SIZE,
            Long.MAX_VALUE / 4,
            (path, opened) -> new ObservedFile(path, opened, observer));
    return new PageWriter(file.path, new CountingClock(), Runnable::run, settings, 1000);
  }

  private static StreamTransaction beginLongPass(PageWriter writer) {
    StreamTransaction transaction = writer.beginStreamTransaction(() -> {});
    transaction.expectClientCommits();
    Ledger.createChanges(1).forEach(transaction::putRows);
    transaction.putRows(
        RowOperations.ofUpsert("scratch", 1, "body", Value.ofBlob(new byte[2_000_000])));
    return transaction;
  }

  @Test
  @Tag("full")
  void writesRowsOf32MebibytesOnEightThreadsInDefaultHeap() throws Exception {
    checkInProcess(512, 6, 32 << 20);
  }

  @Test
  @Tag("full")
  void writesMillionRowsIn48Megabytes() throws Exception {
    checkInProcess(48, 1_000_000, 40);
  }

  private void checkInProcess(int heapMegabytes, int rowCount, int bodySize)
      throws IOException, InterruptedException {
    file.database.executeScript(
        "CREATE TABLE t(k TEXT PRIMARY KEY, n INT, body BLOB); CREATE INDEX t_n ON t(n)");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMegabytes + "m",
                "-XX:+UseParallelGC",
                "-XX:MaxDirectMemorySize=64m",
                "-cp",
                System.getProperty("java.class.path"),
                StreamLimitsTest.class.getName(),
                file.path.toString(),
                String.valueOf(rowCount),
                String.valueOf(bodySize))
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().lines().toList();

    assertThat(process.waitFor()).as(String.join("\n", output)).isZero();
    LiveFile.checkIntegrity(file.database);
    assertThat(
            file.database.queryLong(
                "SELECT count(*) FROM t WHERE length(body) = ? AND n = k + 1", bodySize))
        .isEqualTo(rowCount);
  }

  /** Inserts the rows in random order, and then updates each beside a save of one. */
  public static void main(String[] arguments) {
    Path path = Path.of(arguments[0]);
    int rowCount = Integer.parseInt(arguments[1]);
    ExecutorService threads = Executors.newFixedThreadPool(8);
    try (PageWriter writer = new PageWriter(path, Clock.SYSTEM, threads);
        Database application = Database.open(path, Clock.SYSTEM)) {
      for (int increment = 0; increment < 2; increment++) {
        try (StreamTransaction transaction = writer.beginStreamTransaction(() -> {})) {
          transaction.setMinGapSize(64 << 20);
          addRows(
              transaction,
              rowCount,
              increment,
              increment == 0 ? Integer.parseInt(arguments[2]) : 0);
          transaction.awaitRows();
          application.execute("UPDATE t SET n = -1 WHERE k = '1'");
          transaction.commit(() -> {});
        }
      }
    } finally {
      threads.shutdown();
    }
  }

  private static void addRows(
      StreamTransaction transaction, int rowCount, int increment, int bodySize) {
    RowResolver resolver =
        (operation, row) -> {
          row.insertRow();
          row.setInteger(0, operation.readVarint());
          int size = operation.getRemaining();
          if (size > 0) {
            row.setBytes(1, false, operation.getBuffer(), operation.skipBytes(size), size);
          }
        };
    byte[] body = new byte[bodySize];
    new Random(1).nextBytes(body);
    ByteWriter operation = new ByteWriter();
    try (RowSink sink = transaction.openSink("t", List.of(), List.of("n", "body"), resolver)) {
      for (long index = 0; index < rowCount; index++) {
        long key = index * 7919 % rowCount;
        operation.clear();
        operation.writeVarint(key + increment);
        operation.writeBytes(body);
        sink.addRow(List.of(Value.ofText(String.valueOf(key))), operation);
      }
    }
  }
}
