package io.syncline.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.correction.BatchLog;
import io.syncline.planner.correction.Corrector;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.MigrationDryRun;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.sqlite.PartitionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replicas of a partitioned fleet that exchange batches through one log. Site 1 is headquarters.
 */
final class PartitionedReplicas implements Clock, AutoCloseable {
  static final List<String> REGIONS = List.of("east", "north", "south");

  private final Path directory;
  private final WriterMode writerMode;
  private final List<Replica> replicas = new ArrayList<>();
  private final Map<Hash, Batch> log = new LinkedHashMap<>();
  private final List<Migration> migrations = new ArrayList<>();
  private final Map<Hash, byte[]> blocks = new HashMap<>();
  private long epochMillis = Clock.SYSTEM.getEpochMillis();
  private int directoryCount;

  PartitionedReplicas(Path directory, WriterMode writerMode) {
    this.directory = directory;
    this.writerMode = writerMode;
    addSite();
  }

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return epochMillis * 1_000_000;
  }

  void advanceTime(Duration duration) {
    epochMillis += duration.toMillis();
  }

  /** Adds an empty site, which holds every partition if there are no {@code regions}. */
  Replica addSite(String... regions) {
    Replica replica = addReplica(Replica.create(createFile(), replicas.size() + 1, this));
    PartitionStore store = new PartitionStore(replica.getDatabase());
    store.enablePartitions("region");
    store.addNames(REGIONS);
    if (regions.length > 0) {
      store.setSubscription(Subscription.of(List.of(regions)));
    }
    migrateSite(replica);
    return replica;
  }

  /** Adds a copy of {@code site} with the same site id. */
  Replica cloneSite(Replica site) {
    Path file = createFile();
    DatabaseFiles.copyPages(site.getDatabase(), file);
    return addReplica(Replica.open(file, this));
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  Replica getHeadquarters() {
    return replicas.get(0);
  }

  static Subscription getSubscription(Replica site) {
    return new PartitionStore(site.getDatabase()).getSubscription();
  }

  void commitSql(Replica site, String sql) {
    advanceTime(Duration.ofSeconds(1));
    site.getDatabase().runInTransaction(() -> site.getDatabase().executeScript(sql));
  }

  /** Commits {@code sql}, and returns the result of {@link #pushBatches}. */
  List<Batch> pushSql(Replica site, String sql) {
    commitSql(site, sql);
    return pushBatches(site);
  }

  /** Seals, and returns the batches that are new in the log. */
  List<Batch> pushBatches(Replica site) {
    site.sealEdits();
    List<Batch> newBatches = new ArrayList<>();
    for (Batch sealed : site.getSealedBatches().listBatches(0, Integer.MAX_VALUE)) {
      if (!log.containsKey(sealed.hash())) {
        Batch batch = Batch.decode(sealed.getEncoded().readAll());
        BatchValidator.validateBatch(batch, getHeadquarters().getSchema().getCatalog());
        log.put(batch.hash(), batch);
        newBatches.add(batch);
      }
    }
    return newBatches;
  }

  /** Returns the batches of the log that {@code site} subscribes to. */
  List<Batch> listBatches(Replica site) {
    Subscription subscription = getSubscription(site);
    return log.values().stream()
        .filter(batch -> subscription.contains(batch.header().getPartitionId()))
        .toList();
  }

  static void mergeAndReplay(Replica site, List<Batch> batches) {
    site.mergeBatches(batches, Map.of());
    while (site.replayBatches().hasProgress()) {
      // Each call replays a bounded part.
    }
  }

  /** Publishes {@code sql}, applies it at headquarters only, and returns the plan's text. */
  String publishMigration(String sql) {
    advanceTime(Duration.ofSeconds(1));
    Replica headquarters = getHeadquarters();
    try (MigrationPlanner planner = new MigrationPlanner(migrations, this)) {
      planner.setPartitionColumn("region");
      try (MigrationDryRun dryRun =
          new MigrationWorkflow(headquarters.getSchema())
              .runOnCopy(List.of(planner.planMigration("test", sql)), createDirectory())) {
        Migration migration = Migration.decode(dryRun.stageEdits().get(0).encode());
        migrations.add(migration);
        for (Hash hash : migration.getResidualEffects().listBlockHashes()) {
          blocks.put(
              hash,
              new ResidualBlocks(headquarters.getDatabase())
                  .findBlock(migration, hash)
                  .orElseThrow());
        }
        migrateSite(headquarters);
        return String.join("\n", dryRun.getResults().get(0).describePlan());
      }
    }
  }

  /** Gives {@code site} every migration, with only the blocks of its subscription. */
  void migrateSite(Replica site) {
    addMigrations(site, getSubscription(site));
    site.applyPendingMigrations();
    assertThat(site.getSchema().getMigrationFailure()).isEmpty();
  }

  /** Stores every migration at {@code site}, with only the blocks of {@code subscription}. */
  void addMigrations(Replica site, Subscription subscription) {
    for (Migration migration : migrations) {
      site.getSchema().addMigration(migration);
      List<Hash> hashes = migration.getResidualEffects().listBlockHashes(subscription);
      new ResidualBlocks(site.getDatabase())
          .copyMissingBlocks(
              migration, hash -> Optional.of(hash).filter(hashes::contains).map(blocks::get));
    }
  }

  /** Delivers every migration and edit, and then the corrections. */
  void syncAll() {
    exchangeBatches();
    new Corrector(getHeadquarters())
        .correctLateEdits(
            (intervals, consumer) -> BatchLog.Coverage.TRUNCATED, createDirectory(), () -> {});
    exchangeBatches();
  }

  private void exchangeBatches() {
    replicas.forEach(this::migrateSite);
    replicas.forEach(this::pushBatches);
    replicas.forEach(site -> mergeAndReplay(site, listBatches(site)));
    for (Replica site : replicas) {
      if (site.findCorrectionWait().isPresent()) {
        migrateSite(site);
        mergeAndReplay(site, List.of());
      }
    }
  }

  /** Returns the first column of {@code sql} as sorted texts. */
  static List<String> queryTexts(Replica site, String sql) {
    return site.getDatabase().queryList(sql, row -> row.getString(0)).stream().sorted().toList();
  }

  static List<String> listHoldReasons(Replica site) {
    return queryTexts(site, "SELECT DISTINCT reason FROM syncline_quarantine");
  }

  Path createFile() {
    return createDirectory().resolve("data.db");
  }

  Replica addReplica(Replica replica) {
    replicas.add(replica.setExecutors(StorageExecutors.DIRECT).setWriterMode(writerMode));
    return replica;
  }

  private Path createDirectory() {
    try {
      return Files.createDirectories(directory.resolve("directory-" + directoryCount++));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    replicas.forEach(Replica::close);
  }
}
