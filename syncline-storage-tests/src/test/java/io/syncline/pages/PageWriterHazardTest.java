package io.syncline.pages;

import static io.syncline.pages.file.PageCommit.Protocol.LOCKED;
import static io.syncline.pages.file.PageCommit.Protocol.STAGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The ways in which stock clients and a page writer could damage each other's commits. */
class PageWriterHazardTest extends LedgerTestBase {
  private final List<Long> writePositions = new ArrayList<>();

  @Test
  void requestsBackgroundSyncBeforeAnyClientCommits() {
    List<Runnable> syncs = new ArrayList<>();
    WalSettings settings =
        new WalSettings(
            48 * Ledger.PAGE_SIZE, 24 * Ledger.PAGE_SIZE, 10, (path, opened) -> opened, syncs::add);
    try (PageWriter writer =
        new PageWriter(file.path, new CountingClock(), Runnable::run, settings, 1000)) {
      createMerge().mergeGeneration(writer, file.path, 1, false);
    }
    assertThat(syncs).hasSize(1);
    assertGeneration(1);
  }

  @Test
  void refusesSecondPageWriterInThisAndInAnotherProcess() throws Exception {
    try (PageTransaction first = Ledger.planGeneration(openWriter(STAGED), 1)) {
      assertThatThrownBy(() -> Ledger.mergeGeneration(openWriter(STAGED), 2))
          .hasMessage("another page writer is active");
      try (MergeProcess second = new MergeProcess(file.path, createMerge())) {
        assertThat(second.mergeGeneration(STAGED, 2, -1))
            .isEqualTo("another page writer is active");
      }
      first.commit(() -> {});
    }
    assertGeneration(1);
  }

  @Test
  void keepsLocksOfProcessAfterCloseInterruptAndGarbageCollection() {
    PageWriter writer = openWriter(LOCKED, (step, position) -> Thread.currentThread().interrupt());
    assertThatThrownBy(() -> Ledger.mergeGeneration(writer, 1))
        .isInstanceOf(PageWriteAbortedException.class);
    assertThat(Thread.interrupted()).isTrue();
    PageWriter nextWriter = openWriter(LOCKED);
    Ledger.mergeGeneration(nextWriter, 1);

    file.database.runInTransaction(
        () -> {
          nextWriter.close();
          System.gc();
          assertThat(client.tryScript(Ledger.SAVE)).isEqualTo("database is locked");
        });
    assertThat(client.tryScript("PRAGMA journal_mode = DELETE")).isEqualTo("database is locked");
  }

  @Test
  void keepsLocksOnRenamedDatabase() throws IOException {
    client.runScript("PRAGMA wal_checkpoint(TRUNCATE)");
    Path oldPath = Files.write(directory.resolve("old.db"), file.readMainFile());
    try (PageWriter writer = Ledger.createWriter(oldPath, LOCKED, (step, position) -> {})) {
      Ledger.mergeGeneration(writer, 1);
    }
    Path newPath = Files.move(oldPath, directory.resolve("new.db"));
    try (Database renamed = Database.open(newPath, Clock.SYSTEM);
        SqlClient otherClient = SqlClient.startProcess(newPath)) {
      assertThat(Ledger.checkGeneration(renamed)).isOne();
      Ledger.mergeGeneration(openWriter(LOCKED), 1);
      assertThat(otherClient.tryScript("PRAGMA journal_mode = DELETE"))
          .isEqualTo("database is locked");
    }
  }

  @Test
  void keepsSnapshotOfOpenReaderThroughCommitAndCheckpoint() {
    try (Database reader = Database.open(file.path, Clock.SYSTEM)) {
      reader.executeScript("BEGIN; SELECT * FROM progress");
      Ledger.mergeGeneration(openWriter(STAGED), 1);
      client.runScript("PRAGMA wal_checkpoint(TRUNCATE)");
      assertThat(Ledger.checkGeneration(reader)).isZero();
    }
    assertGeneration(1);
  }

  @Test
  void commitsSuccessiveMergesBetweenSaves() {
    PageWriter writer = openWriter(LOCKED);
    for (int generation = 1; generation <= 3; generation++) {
      assertThat(Ledger.mergeGeneration(writer, generation).protocol()).isEqualTo(LOCKED);
      saveReceipt();
      assertGeneration(generation);
    }
  }

  @Test
  void stagesRepeatedAttemptFromAnotherSeed() {
    List<byte[]> firstFrames = new ArrayList<>();
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      Ledger.planGeneration(openRecordingWriter(), 1).close();
      int position = writePositions.get(0).intValue();
      firstFrames.add(Arrays.copyOfRange(file.readWal(), position, position + Ledger.FRAME_SIZE));
    }
    assertThat(Arrays.mismatch(firstFrames.get(0), firstFrames.get(1))).isBetween(16, 23);
  }

  @Test
  void neverWritesDatabaseFile() {
    byte[] expected = file.readMainFile();
    assertThat(Ledger.mergeGeneration(openWriter(STAGED), 1).protocol()).isEqualTo(STAGED);
    assertThat(file.readMainFile()).isEqualTo(expected);
  }

  @Test
  void stagesAgainAfterClientOverwritesOnlyPageOfFirstFrame() throws IOException {
    try (PageTransaction transaction = Ledger.planGeneration(openRecordingWriter(), 1)) {
      invertWalByte(writePositions.get(0) + Ledger.FRAME_SIZE - 1);
      transaction.commit(() -> {});
    }
    assertGeneration(1);
  }

  @Test
  void stagesAgainAfterClientTruncatesWal() throws IOException {
    try (PageTransaction transaction = Ledger.planGeneration(openRecordingWriter(), 1);
        RandomAccessFile wal = new RandomAccessFile(file.database.getWalFile().toFile(), "rw")) {
      wal.setLength(writePositions.get(0) + Ledger.FRAME_SIZE);
      transaction.commit(() -> {});
    }
    assertGeneration(1);
  }

  @Test
  void commitsUnderLockIfClientCrossesEveryGap() {
    boolean[] isPublishing = {false};
    PageWriter writer =
        openWriter(
            STAGED,
            (step, position) -> {
              isPublishing[0] |= step == Step.WRITE_INDEX;
              if (step == Step.SYNC && !isPublishing[0]) {
                client.runScript("BEGIN; INSERT INTO scratch VALUES (zeroblob(1e6)); ROLLBACK");
                saveReceipt();
              }
            });
    assertThat(Ledger.mergeGeneration(writer, 1).protocol()).isEqualTo(LOCKED);
    assertGeneration(1);
  }

  @Test
  void plansAgainAfterClientNarrowsKeyRangeWithoutWritingLeaf() {
    for (int count = 0; count < 3; count++) {
      client.runScript("INSERT INTO scratch VALUES (zeroblob(700))");
    }
    mergeBesideClient(
        RowOperations.ofUpsert("scratch", 100, "body", Value.ofInteger(7)),
        "INSERT INTO scratch VALUES (zeroblob(700))");
    assertQuery("SELECT group_concat(rowid) FROM scratch", "1,2,3,4,100");
  }

  @Test
  void plansAgainAfterClientWritesOnlyOverflowPage() {
    client.runScript(
        "CREATE TABLE wide(number, body); INSERT INTO wide VALUES (2, hex(zeroblob(2000)) || 'a')");
    mergeBesideClient(
        RowOperations.ofUpsert("wide", 1, "number", Value.ofText("n".repeat(1500))),
        "UPDATE wide SET body = hex(zeroblob(2000)) || 'b'");
    assertQuery("SELECT length(number) || substr(body, -1) FROM wide", "1500b");
  }

  @Test
  void movesPagesThatClientAllocates() {
    try (PageTransaction transaction = Ledger.planGeneration(openWriter(STAGED), 1)) {
      saveReceipt();
      saveReceipt();
      assertThat(transaction.commit(() -> {}).rebaseCount()).isOne();
    }
    assertGeneration(1);
  }

  @Test
  void keepsSnapshotOfCheckpointedWalWhileClientCheckpoints() {
    int generation = 0;
    for (String mode : List.of("PASSIVE", "TRUNCATE")) {
      client.runScript("PRAGMA wal_checkpoint(" + mode + ")");
      try (PageTransaction transaction = Ledger.planGeneration(openWriter(STAGED), ++generation)) {
        saveReceipt();
        client.runScript("PRAGMA wal_checkpoint(TRUNCATE)");
        transaction.commit(() -> {});
      }
      assertGeneration(generation);
    }
  }

  @Test
  void writesFramesForAddedPagesThatEndUpFree() {
    client.runScript(
        "CREATE TABLE padding AS SELECT zeroblob(300000); PRAGMA wal_checkpoint(TRUNCATE)");
    try (PageWriter writer = new PageWriter(file.path, Clock.SYSTEM, Runnable::run);
        BulkTransaction transaction = writer.beginBulkTransaction()) {
      transaction.copyTables(
          List.of(new TableCopy("entry", "scratch", Map.of("body", "body"), null)));
    }
    assertThat(file.database.queryLong("PRAGMA freelist_count")).isGreaterThan(250);
    assertGeneration(0);
  }

  @Test
  void checkpointsInvalidChecksumsBeforeMerging() throws IOException {
    commitInvalidChecksum();
    Ledger.mergeGeneration(openWriter(LOCKED), 1);
    assertGeneration(1);
  }

  @Test
  void abortsIfClientCommitsInvalidChecksum() throws IOException {
    try (PageTransaction transaction = Ledger.planGeneration(openWriter(LOCKED), 1)) {
      commitInvalidChecksum();
      assertThatThrownBy(() -> transaction.commit(() -> {}))
          .hasMessageContaining("invalid checksum");
    }
  }

  @Test
  void restartsWalOnlyUnderCheckpointLock() {
    client.runScript("BEGIN; SELECT * FROM progress");
    file.database.checkpointWal();
    byte[] expectedWal = file.readWal();
    assertThatThrownBy(() -> Ledger.mergeGeneration(openWriter(LOCKED), 1))
        .hasMessageContaining("prevent its restart");
    assertThat(file.readWal()).isEqualTo(expectedWal);

    client.runScript("COMMIT");
    openWriter(LOCKED).beginTransaction(() -> {}).close();
    assertThat(file.readWal()).hasSize(32 + Ledger.FRAME_SIZE);
  }

  @Test
  void givesWayToCheckpointThatWaitsForPin() {
    CompletableFuture<Void> checkpoint;
    try (PageTransaction transaction = Ledger.planGeneration(openWriter(LOCKED), 1);
        SqlClient probe = SqlClient.connectInProcess(file.path)) {
      checkpoint =
          CompletableFuture.runAsync(
              () ->
                  client.runScript("PRAGMA busy_timeout = 60000; PRAGMA wal_checkpoint(TRUNCATE)"));
      while (probe.tryScript("BEGIN IMMEDIATE; COMMIT").equals(SqlClient.OK)) {
        Thread.onSpinWait();
      }
      assertThatThrownBy(() -> transaction.commit(() -> {}))
          .isInstanceOf(PageWriteAbortedException.class);
    }
    checkpoint.join();
    assertThat(file.readWal()).isEmpty();
  }

  private PageWriter openRecordingWriter() {
    return openWriter(
        STAGED,
        (step, position) -> {
          if (step == Step.WRITE_WAL) {
            writePositions.add(position);
          }
        });
  }

  private void mergeBesideClient(RowOperations changes, String clientSql) {
    try (PageTransaction transaction = openWriter(LOCKED).beginTransaction(() -> {})) {
      transaction.putRows(changes);
      client.runScript(clientSql);
      transaction.commit(() -> {});
    }
  }

  private void assertQuery(String sql, String expected) {
    file.checkLiveAndRecovered(
        database ->
            assertThat(database.queryFirst(sql, row -> row.getString(0))).contains(expected));
  }

  private void commitInvalidChecksum() throws IOException {
    saveReceipt();
    invertWalByte(file.readWal().length - Ledger.PAGE_SIZE - 1L);
  }

  private void invertWalByte(long position) throws IOException {
    try (RandomAccessFile wal = new RandomAccessFile(file.database.getWalFile().toFile(), "rw")) {
      wal.seek(position);
      int storedByte = wal.read();
      wal.seek(position);
      wal.write(~storedByte);
    }
  }
}
