package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowState;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.RowClocks;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares migrations outside the write lock with the same ones under it. */
class OnlineMigrationTest {
  private static final String DROP_AND_INDEX =
      "ALTER TABLE job DROP COLUMN unused; CREATE INDEX job_note ON job(note)";
  private static final String SAVE =
      """
      BEGIN IMMEDIATE; UPDATE job SET note = 'saved %1$d' WHERE id = %1$d * 37;
      DELETE FROM job WHERE id BETWEEN %1$d * 300 AND %1$d * 300 + 90;
      INSERT INTO job(id, note) VALUES (5000 + %1$d, hex(zeroblob(3000)));
      REPLACE INTO part VALUES ('p%1$d', -%1$d, 'new'); COMMIT""";

  @TempDir Path directory;
  private ReplicaFixture fixture;
  private Replica locked;
  private Replica online;
  private Database client;
  private int saveCount;

  @BeforeEach
  void createReplicas() {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration(
        """
        CREATE TABLE job(unused BLOB, id INTEGER PRIMARY KEY, note TEXT COLLATE NOCASE,
          hours INTEGER, minutes INTEGER AS (hours * 60) STORED);
        CREATE INDEX job_hours ON job(hours);
        CREATE TABLE part(code TEXT NOT NULL PRIMARY KEY, stock INTEGER, unused TEXT)""");
    locked = createFilledReplica().setWriterMode(WriterMode.SQL);
    online = createFilledReplica().setWriterMode(WriterMode.PAGE);
    client = Database.open(online.getDatabase().getFile(), fixture);
    client.executeScript("PRAGMA busy_timeout = 0");
  }

  @AfterEach
  void closeReplicas() {
    client.close();
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DROP_AND_INDEX,
        "CREATE INDEX a ON job(minutes DESC, lower(note)) WHERE hours > 3; CREATE INDEX b ON part(stock)",
        """
        ALTER TABLE part RENAME TO item; ALTER TABLE item RENAME stock TO amount;
        ALTER TABLE item DROP COLUMN unused; ALTER TABLE item ADD COLUMN bin TEXT DEFAULT 'a';
        CREATE INDEX item_bin ON item(bin, amount)""",
        "ALTER TABLE job ADD copy INTEGER; UPDATE job SET copy = hours",
        """
        CREATE TABLE next(code TEXT NOT NULL PRIMARY KEY, stock INTEGER, unused TEXT, copy TEXT);
        INSERT INTO next SELECT *, unused FROM part; DROP TABLE part;
        ALTER TABLE next RENAME TO part""",
        "DROP TABLE job; CREATE INDEX b ON part(stock)"
      })
  void keepsRowsSavedWhileTablesAreCopied(String migration) {
    boolean[] hasMigratedWithCopies = {false};
    migrateBoth(
        migration,
        copyNames -> {
          boolean isMigrated = online.getSchema().getVersion() == 2;
          hasMigratedWithCopies[0] |= isMigrated && !copyNames.isEmpty();
          if (!isMigrated) {
            tryScriptOnBoth(Text.format(SAVE, ++saveCount));
          }
        });
    assertThat(saveCount).isPositive();
    assertThat(hasMigratedWithCopies[0]).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"VACUUM", "CREATE TABLE IF NOT EXISTS local_notes(note)"})
  void migratesUnderLockAfterSchemaChange(String script) {
    migrateBoth(DROP_AND_INDEX, copyNames -> tryScriptOnBoth(script));
  }

  @Test
  void reportsWhetherPendingMigrationIsLong() {
    List<Migration> known = online.getSchema().getMigrations();
    assertThat(online.getSchema().hasLongMigration()).isFalse();
    online
        .getSchema()
        .addMigration(MigrationPlanner.planNext(known, DROP_AND_INDEX, fixture).migration());
    assertThat(online.getSchema().hasLongMigration()).isTrue();
    assertThat(online.setWriterMode(WriterMode.AUTO).getSchema().hasLongMigration()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"hours = hours * 2, true", "note = 'new ' || note, false", "note = NULL, false"})
  void maintainsFullTextIndexThroughTransform(String assignment, boolean expectsCopies) {
    tryScriptOnBoth(
        """
        CREATE VIRTUAL TABLE local_text USING fts5(note, content = job, content_rowid = id);
        INSERT INTO local_text(local_text) VALUES ('rebuild');
        CREATE TRIGGER local_update AFTER UPDATE OF note ON job BEGIN
          INSERT INTO local_text(local_text, rowid, note) VALUES ('delete', old.id, old.note);
          INSERT INTO local_text(rowid, note) VALUES (new.id, new.note);
        END""");
    boolean[] hasCopies = {false};
    migrateBoth("UPDATE job SET " + assignment, names -> hasCopies[0] |= !names.isEmpty());
    assertThat(hasCopies[0]).isEqualTo(expectsCopies);
    client.executeScript("INSERT INTO local_text(local_text, rank) VALUES ('integrity-check', 1)");
  }

  @Test
  void backfillsFromStoredSpellingOfKey() {
    fixture.publishMigration("CREATE TABLE tag(name TEXT COLLATE NOCASE PRIMARY KEY, label TEXT)");
    fixture.applyMigrations(online);
    fixture.executeSql(online, "INSERT INTO tag VALUES ('A', NULL)");
    fixture.publishMigration(
        "UPDATE tag SET label = coalesce(label, name); UPDATE tag SET label = label || name");
    fixture.applyMigrations(online);
    assertThat(queryRows(online, "SELECT label FROM tag")).containsExactly("'AA'");
  }

  @Test
  void removesFieldOfStoredColumnThatLaterVersionAddsAsVirtual() {
    fixture.publishMigration("ALTER TABLE job DROP minutes");
    fixture.publishMigration("ALTER TABLE job ADD minutes INTEGER AS (hours * 60) VIRTUAL");
    fixture.applyMigrations(online);
    fixture.publishMigration("ALTER TABLE job ADD discount DEFAULT 0");
    fixture.applyMigrations(online);
    assertThat(queryRows(online, "SELECT DISTINCT discount FROM job")).containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({"1, 3000000", "160, 100000"})
  void migratesLargeRowsAndIndexEntriesUnderLock(int rowCount, int byteCount) {
    tryScriptOnBoth(
        Text.format("UPDATE job SET note = zeroblob(%d) WHERE id <= %d", byteCount, rowCount));
    migrateBoth(DROP_AND_INDEX, copyNames -> assertThat(online.getSchema().getVersion()).isOne());
  }

  @Test
  void completesMigrationAfterClientCommitsInvalidChecksum() {
    online.getDatabase().executeScript("PRAGMA busy_timeout = 5000");
    client.executeScript("PRAGMA wal_checkpoint(TRUNCATE); PRAGMA wal_autocheckpoint = 0");
    migrateBoth(
        DROP_AND_INDEX,
        copyNames -> {
          if (saveCount++ == 0) {
            tryScriptOnBoth(Text.format(SAVE, 1));
            invertLastWalChecksum();
          }
        });
    assertThat(saveCount).isPositive();
  }

  private void invertLastWalChecksum() {
    try (RandomAccessFile wal = new RandomAccessFile(client.getWalFile().toFile(), "rw")) {
      long position = wal.length() - client.queryLong("PRAGMA page_size") - 1;
      wal.seek(position);
      int storedByte = wal.read();
      wal.seek(position);
      wal.write(~storedByte);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void repeatsHiddenValuesAfterSecondInstanceSealsDuringCopy() {
    try (Replica secondInstance = Replica.open(online.getDatabase().getFile(), fixture)) {
      migrateBoth(
          "UPDATE job SET note = note || hours",
          copyNames -> {
            if (saveCount++ == 0) {
              assertThat(secondInstance.sealEdits()).isNotEmpty();
            }
          });
    }
    List<RowState> clocks = new ArrayList<>();
    new RowClocks(online.getDatabase())
        .forEachClock(online.getSchema().getCatalog().getTable(1), clocks::add);
    assertThat(clocks).hasSize(2000).allMatch(clock -> clock.findCell(3).value() != null);
  }

  @Test
  void letsLocalStatementsReadRows() {
    migrateBoth(
        DROP_AND_INDEX + "; CREATE TABLE local_ids(id); INSERT INTO local_ids SELECT id FROM job",
        copyNames -> {});
    assertThat(queryRows(online, "SELECT count(*) FROM local_ids")).containsExactly("2000");
  }

  @Test
  void completesMigrationAfterCrashBetweenCommits() {
    List<Path> images = new ArrayList<>();
    migrateBoth(
        DROP_AND_INDEX,
        copyNames -> {
          images.add(directory.resolve("image" + images.size()));
          DatabaseFiles.copyPages(client, images.get(images.size() - 1));
        });
    assertThat(images).hasSizeGreaterThan(1);
    for (Path image : images) {
      try (Replica recovered = Replica.open(image, fixture).setWriterMode(WriterMode.PAGE)) {
        assertThat(queryRows(recovered, "PRAGMA integrity_check")).containsExactly("'ok'");
        recovered.applyPendingMigrations();
        assertMigrated(recovered);
      }
    }
  }

  private Replica createFilledReplica() {
    Replica replica = fixture.createReplica();
    fixture.executeSql(
        replica,
        """
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
        INSERT INTO job SELECT zeroblob(iif(i % 50, 40, 9000)), i, char(65 + i % 58), i % 9 FROM n;
        INSERT INTO part SELECT 'p' || id, nullif(hours, 0), note FROM job ORDER BY id""");
    return replica;
  }

  /** Calls {@code listener} after each task of the page writer, with the names of the copies. */
  private void migrateBoth(String migration, Consumer<List<String>> listener) {
    String copiesSql = "SELECT name FROM sqlite_schema WHERE name GLOB '_syncline_copy_*'";
    online.setExecutors(
        new StorageExecutors(
            task -> {
              task.run();
              listener.accept(client.queryList(copiesSql, row -> row.getString(0)));
            },
            1,
            Runnable::run));
    fixture.publishMigration(migration);
    fixture.applyMigrations(online);
    fixture.applyMigrations(locked);
    assertMigrated(online);
  }

  private void tryScriptOnBoth(String script) {
    try {
      client.executeScript(script);
      locked.getDatabase().executeScript(script);
    } catch (StorageException e) {
      assertThat(e.isBusy()).as(e.getMessage()).isTrue();
    }
  }

  private void assertMigrated(Replica replica) {
    assertThat(replica.getSchema().getMigrationFailure()).isEmpty();
    assertThat(replica.getSchema().getVersion()).isEqualTo(2);
    assertThat(replica.getSchema().findDrift()).isEmpty();
    List<String> queries =
        new ArrayList<>(
            List.of("PRAGMA integrity_check", "SELECT name FROM sqlite_schema ORDER BY name"));
    locked
        .getSchema()
        .getCatalog()
        .getLiveTables()
        .forEach(table -> queries.add("SELECT rowid, * FROM " + table.getName() + " ORDER BY 1"));
    for (String sql : queries) {
      assertThat(queryRows(replica, sql)).isEqualTo(queryRows(locked, sql));
    }
  }
}
