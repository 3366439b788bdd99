package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.MigrationDryRun;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.migration.ShadowFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.provider.Arguments;

/** Replicas that exchange batches through one log. Site 1 is headquarters. */
final class CorrectionFleet implements Clock, AutoCloseable {
  private final Path directory;
  private final List<Replica> replicas = new ArrayList<>();
  private final Map<Hash, Batch> log = new LinkedHashMap<>();
  private final List<Migration> migrations = new ArrayList<>();
  private final Map<Hash, byte[]> blocks = new HashMap<>();
  private final WriterMode writerMode;
  private volatile long epochMillis = Clock.SYSTEM.getEpochMillis();
  private int directoryCount;
  private boolean awaitsCorrections;
  private int identityVersion = CorrectionRecipe.LATEST_IDENTITY_VERSION;
  private CorrectionCache.@Nullable Mode cacheMode =
      Optional.ofNullable(System.getProperty("syncline.correction.cache"))
          .map(name -> CorrectionCache.Mode.valueOf(name.toUpperCase(Locale.ROOT)))
          .orElse(null);
  private @Nullable CorrectionCache cache;
  private Consumer<Replica> stateListener = site -> {};
  private BatchLog.Coverage logCoverage = BatchLog.Coverage.COMPLETE;

  CorrectionFleet(Path directory, int siteCount, WriterMode writerMode, String schemaSql) {
    this.directory = directory;
    this.writerMode = writerMode;
    for (int siteId = 1; siteId <= siteCount; siteId++) {
      replicas.add(
          configureReplica(Replica.create(createDirectory().resolve("data.db"), siteId, this)));
    }
    publishMigration(schemaSql);
    replicas.forEach(this::migrateSite);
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
    epochMillis = getEpochMillis() + duration.toMillis();
  }

  /** {@code listener} receives a site after each of its migrations, merges and replay steps. */
  void setStateListener(Consumer<Replica> listener) {
    stateListener = listener;
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  Replica getHeadquarters() {
    return replicas.get(0);
  }

  /** Runs {@code sql} on {@code site}, and returns whether that made an edit. */
  boolean editRows(Replica site, String sql) {
    advanceTime(Duration.ofSeconds(1));
    site.getDatabase().runInTransaction(() -> site.getDatabase().executeScript(sql));
    return !site.sealEdits().isEmpty();
  }

  /** Publishes {@code sql}, applies it at headquarters only, and returns the plan's text. */
  /** If {@code isLegacy}, later migrations are those that a fleet stored at feature level 4. */
  void setLegacyRecipes(boolean isLegacy) {
    identityVersion =
        isLegacy
            ? CorrectionRecipe.LEGACY_IDENTITY_VERSION
            : CorrectionRecipe.LATEST_IDENTITY_VERSION;
  }

  String publishMigration(String sql) {
    return publishMigration(sql, () -> {});
  }

  String publishMigration(String sql, Runnable afterDryRun) {
    advanceTime(Duration.ofSeconds(1));
    Replica headquarters = getHeadquarters();
    try (MigrationDryRun dryRun =
        new MigrationWorkflow(headquarters.getSchema(), identityVersion)
            .runOnCopy(
                List.of(MigrationPlanner.planNext(migrations, sql, this)), createDirectory())) {
      afterDryRun.run();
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

  /**
   * Sets whether {@link #migrateSite} awaits corrections. By default it does not, as below feature
   * level 5.
   */
  void setAwaitsCorrections(boolean awaitsCorrections) {
    this.awaitsCorrections = awaitsCorrections;
  }

  /** Returns test arguments of a seed and a wait mode, with both values for each seed. */
  static Stream<Arguments> combineWithWaitModes(LongStream seeds) {
    return seeds
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  void migrateSite(Replica site) {
    for (Migration migration : migrations) {
      site.getSchema().addMigration(migration);
      new ResidualBlocks(site.getDatabase())
          .copyMissingBlocks(migration, hash -> Optional.ofNullable(blocks.get(hash)));
    }
    applyMigrations(site);
  }

  private void applyMigrations(Replica site) {
    if (awaitsCorrections || site.getSiteId() == Migration.AUTHOR_SITE_ID) {
      site.applyPendingMigrations();
    } else {
      site.getSchema().applyPendingMigrations(/* awaitsClocks= */ true);
    }
    assertThat(site.getSchema().getMigrationFailure()).isEmpty();
    stateListener.accept(site);
  }

  void pushBatches(Replica site) {
    for (Batch sealed : site.getSealedBatches().listBatches(0, Integer.MAX_VALUE)) {
      log.computeIfAbsent(
          sealed.hash(),
          hash -> {
            BatchValidator.validateBatch(
                sealed, migrations.get(migrations.size() - 1).getCatalog());
            return Batch.decode(sealed.getEncoded().readAll());
          });
    }
  }

  /** The notice of a correction's input clocks always passes {@code filter}. */
  void pullBatches(Replica site, Predicate<Batch> filter) {
    Predicate<Batch> hasInputClocks =
        batch ->
            MissedWriteNotice.isNotice(batch)
                && ShadowInputs.hasInputClocks(MissedWriteNotice.decode(batch));
    site.mergeBatches(log.values().stream().filter(hasInputClocks.or(filter)).toList(), Map.of());
    do {
      stateListener.accept(site);
      if (site.findCorrectionWait().isPresent()) {
        applyMigrations(site);
      }
    } while (site.replayBatches().hasProgress());
  }

  void correctLateEdits(Runnable stopCheck) {
    while (runCorrectionStep(stopCheck)) {
      // Each call runs a bounded step of the search.
    }
  }

  boolean runCorrectionStep(Runnable stopCheck) {
    return createCorrector().correctLateEdits(this::readLog, createDirectory(), stopCheck);
  }

  /** Corrects the queued edits, and leaves the reviews due. */
  void runCorrections() {
    createCorrector().omitReviews().correctLateEdits(this::readLog, createDirectory(), () -> {});
  }

  /** Reviews through a connection of its own, so {@code stopCheck} can correct meanwhile. */
  void runReviews(Runnable stopCheck) {
    try (Replica reviewer =
        configureReplica(Replica.open(getHeadquarters().getDatabase().getFile(), this))) {
      new Corrector(reviewer).setCache(getCache()).reviewCorrections(createDirectory(), stopCheck);
    }
  }

  Corrector createCorrector() {
    return new Corrector(getHeadquarters()).setCache(getCache());
  }

  /** Restarts the corrections of headquarters with an empty cache, or without one for null. */
  void restartCorrections(CorrectionCache.@Nullable Mode mode) {
    cacheMode = mode;
    cache = null;
  }

  @Nullable CorrectionCache getCache() {
    if (cache == null && cacheMode != null) {
      Path cacheDirectory = createDirectory();
      cache = new CorrectionCache(() -> cacheDirectory, cacheMode);
    }
    return cache;
  }

  /** Makes the log of headquarters lack the batches that it gets in snapshots. */
  void setLogCoverage(BatchLog.Coverage coverage) {
    logCoverage = coverage;
  }

  /** The replicas have no applied vectors, so this passes the whole log. */
  private BatchLog.Coverage readLog(List<Interval> intervals, Consumer<Batch> consumer) {
    if (logCoverage == BatchLog.Coverage.COMPLETE) {
      log.values().forEach(consumer);
    }
    return logCoverage;
  }

  /** Migrates every site, and delivers every edit. */
  void exchangeBatches() {
    replicas.forEach(this::migrateSite);
    replicas.forEach(this::pushBatches);
    replicas.forEach(site -> pullBatches(site, batch -> true));
  }

  /** Delivers every edit, and then its correction. */
  void syncAll() {
    exchangeBatches();
    correctLateEdits(() -> {});
    exchangeBatches();
    assertThat(createCorrector().isDue())
        .as("warnings=%s", listWarnings(getHeadquarters()))
        .isFalse();
  }

  Path backUpHeadquarters() {
    Path backup = createDirectory();
    DatabaseFiles.copyPages(getHeadquarters().getDatabase(), backup.resolve("data.db"));
    copyFiles(getShadowDirectory(), backup.resolve(ShadowFiles.DIRECTORY_NAME));
    return backup;
  }

  void restoreHeadquarters(Path backup) {
    restoreHeadquarters(backup, /* isPinned= */ false);
  }

  void restoreHeadquarters(Path backup, boolean isPinned) {
    getHeadquarters().close();
    Path restored = createDirectory();
    copyFiles(backup, restored);
    copyFiles(
        backup.resolve(ShadowFiles.DIRECTORY_NAME), restored.resolve(ShadowFiles.DIRECTORY_NAME));
    replicas.set(0, configureReplica(Replica.open(restored.resolve("data.db"), this)));
    getHeadquarters().recordRestore();
    cache = null;
    if (isPinned) {
      getHeadquarters().getSchema().setPin(getHeadquarters().getSchema().getVersion());
    }
    migrateSite(getHeadquarters());
  }

  /** Consumes {@code snapshotFile} to replace the database of headquarters. The shadows stay. */
  void replaceHeadquarters(Path snapshotFile) throws IOException {
    Path file = getHeadquarters().getDatabase().getFile();
    getHeadquarters().close();
    DatabaseFiles.deleteDatabase(file);
    Files.move(snapshotFile, file);
    replicas.set(
        0, configureReplica(Replica.createFromSnapshot(file, Migration.AUTHOR_SITE_ID, this)));
    migrateSite(getHeadquarters());
  }

  Path getShadowDirectory() {
    return new ShadowFiles(getHeadquarters().getSchema()).getDirectory();
  }

  void assertRows(String query, String... expectedRows) {
    for (Replica site : getReplicas()) {
      assertThat(CorrectionFleet.queryRows(site.getDatabase(), query))
          .as("siteId=%d", site.getSiteId())
          .containsExactly(expectedRows);
    }
  }

  /**
   * Checks that headquarters and site 2 list {@code expectedWrites} and warn, and no other site.
   */
  void assertListedWrites(String... expectedWrites) {
    for (Replica site : getReplicas()) {
      List<String> expected = site.getSiteId() > 2 ? List.of() : List.of(expectedWrites);
      assertThat(site.getQuarantine().listDroppedValues(0, 100))
          .as("siteId=%d", site.getSiteId())
          .map(entry -> entry.edit().key() + " " + entry.edit().values())
          .isEqualTo(expected);
      assertThat(listWarnings(site).stream().anyMatch(text -> text.contains("missed_migration")))
          .isEqualTo(!expected.isEmpty());
    }
  }

  List<String> listWarnings(Replica site) {
    return FileWarnings.listWarnings(
        site.getDatabase(), site.getSchema().getCatalog(), getEpochMillis());
  }

  static List<String> queryRows(Database database, String sql) {
    return database
        .queryList(
            sql,
            row ->
                IntStream.range(0, row.getColumnCount())
                    .mapToObj(index -> row.getValue(index).toString())
                    .collect(Collectors.joining("|")))
        .stream()
        .sorted()
        .toList();
  }

  static void copyFiles(Path source, Path target) {
    try (Stream<Path> files = Files.list(Files.createDirectories(source))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(
            file,
            Files.createDirectories(target).resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Replica configureReplica(Replica replica) {
    return replica.setExecutors(StorageExecutors.DIRECT).setWriterMode(writerMode);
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
