package io.syncline.sync.warmup;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.MergeResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Small replicas with synthetic rows, which seal, migrate and merge as in a reconnect sync. The
 * compiler omits every branch that it has not seen, so they have each kind of key, value and edit.
 */
final class ScratchFleet {
  private static final int ROW_COUNT = 6_000;
  private static final int AUTHOR_COUNT = 2;

  /** {@code keyValues} is SQL over the row number {@code n}. */
  private record ScratchTable(
      String name, String keyColumns, String keyNames, String keyValues, String options) {}

  private static final List<ScratchTable> TABLES =
      List.of(
          new ScratchTable("job", "id INTEGER", "id", "n * n", ""),
          new ScratchTable("line", "id INT, line INT", "id, line", "n / 4, n % 4", ""),
          new ScratchTable(
              "tag", "id INT, name TEXT", "id, name", "n / 4, hex(n)", "WITHOUT ROWID"),
          new ScratchTable(
              "asset",
              "id TEXT",
              "id",
              "printf('%08x-%027d', n * 2654435761 % 4294967296, n)",
              ""));

  private static final String CREATE_SQL =
      """
      CREATE TABLE %1$s(%2$s, parent INTEGER, state TEXT NOT NULL DEFAULT '', amount REAL NOT NULL DEFAULT 0,
        notes TEXT, data BLOB, time INTEGER, PRIMARY KEY(%3$s)) %4$s;
      CREATE INDEX %1$s_parent ON %1$s(parent);
      """;
  private static final String MIGRATION_SQL =
      """
      ALTER TABLE job ADD priority INTEGER NOT NULL DEFAULT 0; ALTER TABLE asset ADD location TEXT;
      ALTER TABLE tag DROP data; ALTER TABLE line RENAME data TO image; CREATE INDEX tag_time ON tag(time)""";

  /** The values of the row {@code n}, for the seed {@code s}. */
  private static final String CELLS_SQL =
      """
      s % 70000, substr('opendeferred', 1 + s % 7), s % 9973 / 4.0,
      nullif(substr(printf('%.*c', s % 170, 'x') || s, 1, s % 170), ''), 1790000000 + s % 600000""";

  private static final String CELL_NAMES = "parent, state, amount, notes, time";

  private final Path directory;
  private final Clock clock;
  private final Runnable beforeStep;
  private final List<Migration> migrations = new ArrayList<>();
  private final List<byte[]> encodedBatches = new ArrayList<>();
  private int siteCount = 1;

  /** {@code beforeStep} runs before each short step, and can block or throw. */
  ScratchFleet(Path directory, Clock clock, Runnable beforeStep) {
    this.directory = directory;
    this.clock = clock;
    this.beforeStep = beforeStep;
  }

  /** Creates the rows, and the batches of authors on both schema versions. */
  void createBacklog() throws IOException {
    StringBuilder schema = new StringBuilder();
    TABLES.forEach(
        table ->
            schema.append(
                Text.format(
                    CREATE_SQL, table.name, table.keyColumns, table.keyNames, table.options)));
    for (String sql :
        List.of(schema + "CREATE INDEX job_state ON job(parent, state)", MIGRATION_SQL)) {
      beforeStep.run();
      migrations.add(MigrationPlanner.planNext(migrations, sql, clock).migration());
    }
    try (Replica first = Replica.create(directory.resolve("first.db"), siteCount, clock)) {
      applyMigration(first, 0);
      for (ScratchTable table : TABLES) {
        executeSql(first, formatInsert(table, 0, ROW_COUNT));
      }
      first.getDatabase().runInTransaction(first.getOutbox()::clear); // They count as adopted.
      first.writeSnapshot(directory.resolve("snapshot.db"));
    }
    for (int index = 0; index < AUTHOR_COUNT; index++) {
      try (Replica author = joinReplica()) {
        if (index % 2 == 1) {
          applyMigration(author, 1);
        }
        editRows(author, ROW_COUNT / 4);
        author.sealEdits();
        author
            .getSealedBatches()
            .listBatches(0, Integer.MAX_VALUE)
            .forEach(batch -> encodedBatches.add(batch.getEncoded().readAll()));
      }
    }
    try (Replica receiver = joinReplica()) {
      editRows(receiver, ROW_COUNT / 40);
      applyMigration(receiver, 1);
      receiver.sealEdits();
    }
  }

  /** Merges the backlog into a copy of the last replica, which has only its own edits. */
  MergeResult mergeBacklog() throws IOException {
    try (Replica replica = Replica.open(copyDatabase(siteCount + ".db", "copy.db"), clock)) {
      MergeResult result =
          replica.mergeBatches(encodedBatches.stream().map(Batch::decode).toList(), Map.of());
      replica.getStatus();
      return result;
    }
  }

  private Replica joinReplica() throws IOException {
    siteCount++;
    return Replica.createFromSnapshot(
        copyDatabase("snapshot.db", siteCount + ".db"), siteCount, clock);
  }

  private Path copyDatabase(String sourceName, String targetName) throws IOException {
    beforeStep.run();
    return Files.copy(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private void applyMigration(Replica replica, int index) {
    beforeStep.run();
    replica.getSchema().addMigration(migrations.get(index));
    replica.applyPendingMigrations();
  }

  private void editRows(Replica replica, int updateCount) {
    for (ScratchTable table : TABLES) {
      String update = "UPDATE " + table.name + " SET ";
      executeSql(
          replica,
          String.join(
              ";",
              formatInsert(table, siteCount * ROW_COUNT, updateCount / 4),
              update
                  + "time = time + "
                  + siteCount
                  + ", state = 'closed'"
                  + selectRows(table, 1, updateCount / 2),
              update
                  + "amount = amount + 0.25, notes = substr(notes, 9) || time"
                  + selectRows(table, 2, updateCount / 2),
              "DELETE FROM " + table.name + selectRows(table, 3, updateCount / 15)));
    }
  }

  private static String formatInsert(ScratchTable table, int firstRowNumber, int rowCount) {
    return Text.format(
        "INSERT INTO %s(%s, %s) SELECT %s, %s FROM (SELECT i + %d AS n, i * 48271 AS s FROM %s)",
        table.name,
        table.keyNames,
        CELL_NAMES,
        table.keyValues,
        CELLS_SQL,
        firstRowNumber,
        formatSeries(rowCount));
  }

  /** Returns a WHERE clause for pseudorandom rows. Low row numbers are far more frequent. */
  private String selectRows(ScratchTable table, int seed, int rowCount) {
    return Text.format(
        " WHERE (%s) IN (SELECT %s FROM (SELECT r * r / %d AS n FROM (SELECT (i + %d) * (i + 7919) %% 104729 %% %3$d AS r FROM %s)))",
        table.keyNames,
        table.keyValues,
        ROW_COUNT,
        1_000 * (4 * siteCount + seed),
        formatSeries(rowCount));
  }

  private static String formatSeries(int rowCount) {
    return "(WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT "
        + rowCount
        + ") SELECT i FROM series)";
  }

  private void executeSql(Replica replica, String sql) {
    beforeStep.run();
    replica.runWithoutFsync(
        () ->
            replica.getDatabase().runInTransaction(() -> replica.getDatabase().executeScript(sql)));
  }
}
