package io.syncline.pages;

import static io.syncline.pages.file.PageCommit.Protocol.LOCKED;
import static io.syncline.pages.file.PageCommit.Protocol.STAGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageWriterTest extends LedgerTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE t(v, w NOT NULL)                          | does not accept a NULL
          CREATE TABLE t(v INT) STRICT                           | does not accept a TEXT
          CREATE TABLE t(v UNIQUE); INSERT INTO t VALUES ('{')   | violates unique index
          CREATE TABLE t(v, w AS (json(v)))                      | malformed JSON
          CREATE TABLE t(v, w DEFAULT CURRENT_TIME)              | non-constant default
          CREATE TABLE t(v); CREATE INDEX i ON t(v) WHERE oid > 1 | reads the rowid
          CREATE VIRTUAL TABLE t USING fts5(v)                   | no ordinary table
          CREATE TABLE t(w)                                      | no writable column v
          CREATE TABLE t(v); PRAGMA auto_vacuum = FULL; VACUUM   | auto_vacuum
          """)
  void abortsWithReason(String schema, String expectedReason) {
    file.database.executeScript(schema);
    assertThatThrownBy(() -> commitRows(RowOperations.ofUpsert("t", 5, "v", Value.ofText("{"))))
        .isInstanceOf(PageWriteAbortedException.class)
        .hasMessageContaining(expectedReason);
    assertThat(file.database.queryLong("SELECT count(*) FROM t WHERE rowid = 5")).isZero();
    saveReceipt();
    assertGeneration(0);
  }

  /** A kernel with such pages lets SQLite map only a wal-index that fills its last one. */
  @Test
  void extendsWalIndexToMultipleOf64KiB() throws IOException {
    file.database.executeScript("CREATE TABLE t(v)");
    commitRows(RowOperations.ofUpsert("t", 1, "v", Value.ofText("saved")));
    assertThat(Files.size(Path.of(file.path + "-shm")) % 65_536).isZero();
  }

  @Test
  void convertsTextWithNulLikeBundledSqlite() {
    file.database.executeScript("CREATE TABLE t(v INT)");
    for (String text : List.of("7\0", "7\0x", "1.5\0", "\0", "x\0")) {
      file.database.execute("REPLACE INTO t(rowid, v) VALUES (1, ?)", text);
      commitRows(RowOperations.ofUpsert("t", 2, "v", Value.ofText(text)));
      List<Value> values = file.database.queryList("SELECT v FROM t", row -> row.getValue(0));
      assertThat(values.get(1)).isEqualTo(values.get(0));
    }
  }

  @Test
  void exchangesUniqueValues() {
    file.database.executeScript(
        "CREATE TABLE t(v ANY UNIQUE) STRICT; INSERT INTO t VALUES ('1'), (1)");
    commitRows(
        RowOperations.ofUpsert("t", 1, "v", Value.ofInteger(1)),
        RowOperations.ofUpsert("t", 2, "v", Value.ofText("1")));
    LiveFile.checkIntegrity(file.database);
    assertThat(file.database.queryList("SELECT v FROM t ORDER BY rowid", row -> row.getValue(0)))
        .containsExactly(Value.ofInteger(1), Value.ofText("1"));
  }

  @Test
  void abortsIfClientTakesUniqueValue() {
    file.database.executeScript("CREATE TABLE t(v UNIQUE)");
    try (PageTransaction transaction = openWriter(LOCKED).beginTransaction(() -> {})) {
      transaction.putRows(RowOperations.ofUpsert("t", 5, "v", Value.ofInteger(1)));
      client.runScript("INSERT INTO t VALUES (1.0)");
      assertThatThrownBy(() -> transaction.commit(() -> {})).hasMessageContaining("unique index");
    }
  }

  @Test
  void skipsLockBytePage() throws IOException {
    int pageCount = (1 << 30) / Ledger.PAGE_SIZE - 3;
    Path sparseFile = copyLedger();
    try (RandomAccessFile sparse = new RandomAccessFile(sparseFile.toFile(), "rw")) {
      sparse.setLength((long) pageCount * Ledger.PAGE_SIZE);
      sparse.seek(28);
      sparse.writeInt(pageCount);
    }
    Value expected = Value.ofText("0123456789".repeat(20_000));
    try (PageWriter writer = new PageWriter(sparseFile, Clock.SYSTEM, Runnable::run);
        PageTransaction transaction = writer.beginTransaction(() -> {})) {
      transaction.putRows(RowOperations.ofUpsert("scratch", 1, "body", expected));
      transaction.commit(() -> {});
    }
    try (Database database = Database.open(sparseFile, Clock.SYSTEM)) {
      assertThat(database.queryFirst("SELECT body FROM scratch", row -> row.getValue(0)))
          .contains(expected);
    }
    try (RandomAccessFile sparse = new RandomAccessFile(sparseFile.toFile(), "r")) {
      sparse.seek(1 << 30);
      assertThat(sparse.readLong()).isZero();
    }
  }

  @Test
  void reportsCorruptPagesAsAborts() throws IOException {
    Path copy = copyLedger();
    byte[] original = Files.readAllBytes(copy);
    Random random = new Random(1);
    int abortCount = 0;
    for (int count = Integer.getInteger("pages.corruptionCount", 100); count > 0; count--) {
      byte[] content = original.clone();
      int pageIndex = 1 + random.nextInt(content.length / Ledger.PAGE_SIZE - 1);
      for (int byteCount = 1 + RandomValues.chooseSize(random, 100); byteCount > 0; byteCount--) {
        int offset = RandomValues.chooseSize(random, Ledger.PAGE_SIZE - 1);
        offset = random.nextBoolean() ? offset : Ledger.PAGE_SIZE - 1 - offset;
        content[(count % 2 == 0 ? pageIndex : 1 + pageIndex % 2) * Ledger.PAGE_SIZE + offset] =
            (byte) random.nextInt(256);
      }
      DatabaseFiles.deleteDatabase(copy);
      Files.write(copy, content);
      try (PageWriter writer = Ledger.createWriter(copy, LOCKED, (step, position) -> {})) {
        Ledger.mergeGeneration(writer, 1);
      } catch (PageWriteAbortedException e) {
        abortCount++;
      }
    }
    assertThat(abortCount).isGreaterThan(20);
  }

  @Test
  @Tag("full")
  void commitsBesideClientsThatNeverPause() {
    AtomicBoolean isDone = new AtomicBoolean();
    Runnable saveLoop =
        () -> {
          while (!isDone.get()) {
            saveCount += client.tryScript(Ledger.SAVE).equals(SqlClient.OK) ? 1 : 0;
          }
        };
    Runnable readLoop =
        () -> {
          try (Database reader = Database.open(file.path, Clock.SYSTEM)) {
            while (!isDone.get()) {
              reader.callInSnapshot(() -> Ledger.checkGeneration(reader));
            }
          }
        };
    List<CompletableFuture<Void>> loops =
        List.of(saveLoop, readLoop).stream()
            .map(loop -> CompletableFuture.runAsync(loop, task -> new Thread(task).start()))
            .toList();
    int mergeCount = Integer.getInteger("pages.contendedMergeCount", 10);
    try {
      List<PageWriter> writers = List.of(openWriter(LOCKED), openWriter(STAGED));
      for (int generation = 1; generation <= mergeCount; generation++) {
        Ledger.mergeGeneration(writers.get(generation % 2), generation);
      }
    } finally {
      isDone.set(true);
      loops.forEach(CompletableFuture::join);
    }
    assertGeneration(mergeCount);
  }

  @Test
  void passesSelfTestAndLeavesNoFile() throws IOException {
    Path testDirectory = Files.createDirectory(directory.resolve("self test"));
    PlatformSelfTest.runSelfTest(testDirectory.resolve("test.db"));
    assertThat(testDirectory).isEmptyDirectory();
  }

  private Path copyLedger() throws IOException {
    file.database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    return Files.write(directory.resolve("other.db"), file.readMainFile());
  }

  private void commitRows(RowOperations... changes) {
    try (PageTransaction transaction = openWriter(LOCKED).beginTransaction(() -> {})) {
      List.of(changes).forEach(transaction::putRows);
      transaction.commit(() -> {});
    }
  }
}
