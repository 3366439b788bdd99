package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.correction.BatchLog;
import io.syncline.planner.correction.Corrector;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.MigrationDryRun;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.Quarantine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Headquarters, a laptop and a third replica, beside a plain SQLite database that receives each
 * edit when it is made and so defines the result of every migration.
 */
public final class MigrationFleet implements Clock, AutoCloseable {
  public final Replica headquarters;
  public final Replica laptop;
  public final Database plain = Database.createInMemory();
  public final List<Replica> replicas = new ArrayList<>();
  private final Path directory;
  private final Map<Replica, Long> sentSequences = new HashMap<>();
  private long epochMillis = Clock.SYSTEM.getEpochMillis();
  private String fileSuffix = "";

  public MigrationFleet(Path directory) {
    this.directory = directory;
    for (int siteId = 1; siteId <= 3; siteId++) {
      replicas.add(Replica.create(directory.resolve(siteId + ".db"), siteId, this));
    }
    headquarters = replicas.get(0);
    laptop = replicas.get(1);
  }

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return epochMillis * 1_000_000;
  }

  /** Makes later files list the late edits that they miss, instead of correcting them. */
  void disableCorrections() {
    fileSuffix = "\n; PRAGMA syncline_corrections = OFF";
  }

  /** Runs {@code sql} on {@code site} and on the plain database. */
  public void editRows(Replica site, String sql) {
    epochMillis += 10;
    site.getDatabase().runInTransaction(() -> site.getDatabase().executeScript(sql));
    plain.executeScript(sql);
  }

  /**
   * Publishes {@code sql} before any unsynced edit arrives, then syncs. Returns the plan's text.
   */
  public String migrate(String sql, String... unreplicatedTables) {
    String description = publishMigration(sql, unreplicatedTables);
    for (Replica replica : replicas) {
      ReplicaSchema schema = replica.getSchema();
      if (schema.getMigrationFailure().orElse("").contains("waits for edits that preceded it")) {
        exchangeBatches();
        schema.applyPendingMigrations();
      }
      assertThat(schema.getMigrationFailure()).isEmpty();
      assertThat(schema.findDrift()).isEmpty();
    }
    runFile(plain, sql);
    syncAll();
    return description;
  }

  /** Lets every replica try to apply {@code sql}, and delivers no edit. Returns the plan's text. */
  public String publishMigration(String sql, String... unreplicatedTables) {
    epochMillis += 10;
    String description;
    ReplicaSchema schema = headquarters.getSchema();
    try (MigrationPlanner planner =
            new MigrationPlanner(schema.getMigrations(), this, List.of(unreplicatedTables));
        MigrationDryRun dryRun =
            new MigrationWorkflow(schema)
                .runOnCopy(List.of(planner.planMigration("test", sql + fileSuffix)), directory)) {
      description = String.join("\n", dryRun.getResults().get(0).describePlan());
      Migration migration = Migration.decode(dryRun.stageEdits().get(0).encode());
      Map<Hash, byte[]> blocks = TestSite.readBlocks(headquarters.getDatabase(), migration);
      for (Replica replica : replicas) {
        blocks
            .values()
            .forEach(block -> new ResidualBlocks(replica.getDatabase()).addBlock(migration, block));
        replica.getSchema().addMigration(migration);
        replica.getSchema().applyPendingMigrations();
      }
    }
    return description;
  }

  /** Runs a migration file on plain SQLite, in a transaction if it starts by ending its tool's. */
  static void runFile(Database database, String sql) {
    boolean expectsTransaction =
        SqlScript.splitStatements(sql).stream()
            .map(SqlStatement::getKind)
            .filter(kind -> kind == StatementKind.BEGIN || kind == StatementKind.COMMIT)
            .limit(1)
            .anyMatch(StatementKind.COMMIT::equals);
    database.executeScript(expectsTransaction ? "BEGIN;" + sql + "\n; COMMIT" : sql);
    database.executeScript("PRAGMA foreign_keys = OFF; PRAGMA legacy_alter_table = OFF");
  }

  /** Delivers every edit, and then its correction. */
  public void syncAll() {
    exchangeBatches();
    Corrector corrector = new Corrector(headquarters);
    if (corrector.isDue()) {
      corrector.correctLateEdits(
          (intervals, consumer) -> BatchLog.Coverage.TRUNCATED,
          directory.resolve("correction"),
          () -> {});
      assertThat(new LateEditQueue(headquarters.getDatabase()).listClosings(0)).isEmpty();
      exchangeBatches();
    }
  }

  private void exchangeBatches() {
    epochMillis += 10;
    for (Replica sender : replicas) {
      sender.sealEdits();
      List<Batch> batches =
          sender
              .getSealedBatches()
              .listBatches(sentSequences.getOrDefault(sender, 0L), 1_000)
              .stream()
              .map(batch -> Batch.decode(batch.getEncoded().readAll()))
              .toList();
      batches.forEach(
          batch -> BatchValidator.validateBatch(batch, headquarters.getSchema().getCatalog()));
      sentSequences.put(sender, sender.getSealedBatches().getChainHead().sequence());
      replicas.stream()
          .filter(receiver -> !receiver.equals(sender) && !batches.isEmpty())
          .forEach(receiver -> receiver.mergeBatches(batches, Map.of()));
      if (batches.stream().anyMatch(Batch::isEnvelope)) {
        replicas.forEach(Replica::replayBatches);
      }
    }
  }

  public Replica joinFromSnapshot() {
    Path file = directory.resolve((replicas.size() + 1) + ".db");
    headquarters.writeSnapshot(file);
    replicas.add(Replica.createFromSnapshot(file, replicas.size() + 1, this));
    return replicas.get(replicas.size() - 1);
  }

  /** Returns the quarantine entries of {@code site} that have the reason missed_migration. */
  static List<Quarantine.Entry> listMissedEdits(Replica site) {
    return site.getQuarantine().listDroppedValues(0, 100_000).stream()
        .filter(entry -> entry.reason().equals("missed_migration"))
        .toList();
  }

  /** Asserts that every replica has the plain database's columns and rows. */
  public void assertEqualsPlainSqlite() {
    for (Replica replica : replicas) {
      for (Table table : replica.getSchema().getCatalog().getLiveTables()) {
        for (String sql :
            List.of(
                "SELECT * FROM " + quoteIdentifier(table.getName()),
                "SELECT cid, name, type, dflt_value, pk FROM pragma_table_xinfo("
                    + quoteString(table.getName())
                    + ")")) {
          assertThat(TestSite.queryRows(replica.getDatabase(), sql))
              .as("siteId=%d: %s", replica.getSiteId(), sql)
              .containsExactlyInAnyOrderElementsOf(TestSite.queryRows(plain, sql));
        }
      }
      assertThat(TestSite.queryRows(replica.getDatabase(), "PRAGMA integrity_check"))
          .containsExactly("'ok'");
    }
  }

  @Override
  public void close() {
    replicas.forEach(Replica::close);
    plain.close();
  }
}
