package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Three replicas that exchange batches directly. Each SQL call has a later clock than the last. */
abstract class ScenarioTestBase {
  @TempDir Path directory;
  ReplicaDriver first;
  ReplicaDriver second;
  ReplicaDriver third;

  private final AtomicLong elapsedMillis = new AtomicLong();
  private final List<ReplicaDriver> sites = new ArrayList<>();
  private final List<Migration> migrations = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();

  @AfterEach
  void closeSites() {
    sites.forEach(ReplicaDriver::close);
  }

  /** Adopts the database that {@code sql} creates, and joins the three sites. */
  void startFleet(String sql) {
    FleetOrigin origin = FleetOrigin.adoptDatabase(directory, plain -> plain.executeScript(sql));
    migrations.add(origin.migration());
    first = joinSite(origin.snapshotFile());
    second = joinSite(origin.snapshotFile());
    third = joinSite(origin.snapshotFile());
  }

  ReplicaDriver joinFromSnapshot(ReplicaDriver source) {
    batches.addAll(source.sealEdits());
    Path snapshotFile = directory.resolve("snapshot" + sites.size() + ".db");
    source.getReplica().writeSnapshot(snapshotFile);
    return joinSite(snapshotFile);
  }

  /** Adds a second site with the id and the state of {@code site}. */
  ReplicaDriver cloneSite(ReplicaDriver site) {
    Path file = directory.resolve("clone" + sites.size() + ".db");
    site.getApplicationConnection().execute("VACUUM INTO ?", file.toString());
    sites.add(ReplicaDriver.openReplica(file, site.getClock().copyClock()));
    return sites.get(sites.size() - 1);
  }

  /** Closes {@code site} and continues it from another copy of its file. */
  ReplicaDriver replaceSite(ReplicaDriver site, Path file) {
    site.close();
    ReplicaDriver replacement = ReplicaDriver.openReplica(file, site.getClock());
    sites.set(sites.indexOf(site), replacement);
    return replacement;
  }

  void executeSql(ReplicaDriver site, String sql) {
    elapsedMillis.addAndGet(1_000);
    site.getApplicationConnection().executeScript(sql);
  }

  /** Publishes {@code sql} as the next version and applies it on {@code site} only. */
  void applyMigration(ReplicaDriver site, String sql) {
    migrations.add(MigrationPlanner.planNext(migrations, sql, FleetOrigin.CLOCK).migration());
    site.applyMigrations(migrations);
    assertThat(site.getReplica().getSchema().getMigrationFailure()).isEmpty();
  }

  /** Seals the edits of {@code author} and returns all its batches. */
  List<Batch> getBatches(ReplicaDriver author) {
    batches.addAll(author.sealEdits());
    int siteId = author.getReplica().getSiteId();
    return batches.stream().filter(batch -> batch.header().siteId() == siteId).toList();
  }

  /** Delivers the batches of {@code author} and withholds its migrations. */
  void sendBatches(ReplicaDriver author, ReplicaDriver receiver) {
    receiver.mergeBatches(getBatches(author));
    receiver.replayQuarantine();
  }

  /** Delivers the migrations that {@code author} has, then its batches. */
  void syncSites(ReplicaDriver author, ReplicaDriver receiver) {
    receiver.applyMigrations(author.getReplica().getSchema().getMigrations());
    sendBatches(author, receiver);
  }

  /** Delivers everything, then expects equal digests and {@code expectedRows} on every site. */
  void assertConvergedRows(String sql, String... expectedRows) {
    sites.forEach(site -> site.applyMigrations(migrations));
    sites.forEach(author -> sites.forEach(receiver -> sendBatches(author, receiver)));
    for (ReplicaDriver site : sites) {
      assertThat(queryRows(site, sql)).containsExactlyInAnyOrder(expectedRows);
      assertThat(countHeldEdits(site)).isZero();
    }
    assertThat(sites.stream().map(site -> site.getReplica().computeDigest()).distinct()).hasSize(1);
  }

  /** Returns each row as a list of SQL literals, in lexicographic order. */
  static List<String> queryRows(ReplicaDriver site, String sql) {
    List<String> rows =
        site.getApplicationConnection()
            .queryList(
                sql,
                row ->
                    SqlText.formatList(
                        IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList(),
                        ScenarioTestBase::formatValue));
    return rows.stream().sorted().toList();
  }

  static long countHeldEdits(ReplicaDriver site) {
    return site.getReplica().getStatus().quarantinedEditCount();
  }

  static List<String> listDroppedValues(ReplicaDriver site) {
    return site.getReplica().getQuarantine().listDroppedValues(0, 100).stream()
        .flatMap(entry -> entry.edit().values().values().stream())
        .map(ScenarioTestBase::formatValue)
        .toList();
  }

  /** Returns the values written by {@code author} that {@code site} reports as conflicts. */
  List<String> listLostValues(ReplicaDriver site, ReplicaDriver author) {
    return site
        .getReplica()
        .getWriteHistory()
        .listLostWrites(author.getReplica().getSiteId(), batches::forEach)
        .stream()
        .map(write -> formatValue(write.value()))
        .toList();
  }

  static List<String> listViolatedTables(ReplicaDriver site) {
    Replica replica = site.getReplica();
    return new Violations(replica.getDatabase(), replica.getSchema().getCatalog())
        .listViolations(100).stream().map(Violation::tableName).toList();
  }

  /** Returns a WITH clause for the table {@code series(value)} from 1 to {@code rowCount}. */
  static String formatSeries(int rowCount) {
    return Text.format(
        "WITH series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series LIMIT %d) ",
        rowCount);
  }

  private ReplicaDriver joinSite(Path snapshotFile) {
    int siteId = FleetOrigin.HEADQUARTERS_SITE_ID + 1 + sites.size();
    Path file = directory.resolve("site" + siteId + ".db");
    SiteClock clock = new SiteClock(elapsedMillis::get, 0);
    sites.add(ReplicaDriver.joinFromSnapshot(snapshotFile, file, siteId, clock));
    return sites.get(sites.size() - 1);
  }

  private static String formatValue(Value value) {
    return TableContents.convertValue(value).toString();
  }
}
