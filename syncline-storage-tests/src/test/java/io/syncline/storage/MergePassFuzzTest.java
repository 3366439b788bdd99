package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.PassOptions;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterChoice;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.RowClockStore;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives two copies of one site random schemas and backlogs. One merges in a pass while other
 * connections commit. The other repeats those commits first, and then merges with SQL.
 */
class MergePassFuzzTest {
  private static final int ROUND_COUNT = 7;
  private static final String HELD_SQL = "SELECT hex(hash), error FROM _syncline_held ORDER BY 1";

  /**
   * The exempt keys, the ids of bodies, the column times in a record, and concurrent DELETEs have
   * no defined order.
   */
  private static final Set<String> UNORDERED_TABLES =
      Set.of(
          "_syncline_verified_schema",
          "_syncline_seen",
          "_syncline_conflict",
          "_syncline_body",
          "_syncline_held",
          "_syncline_sealed");

  /** Details of these depend on which batches share a commit. */
  private static final Set<String> COMMIT_DEPENDENT_TABLES =
      Stream.concat(
              UNORDERED_TABLES.stream(),
              Stream.of("chain", "commit_point", "missed", "pending_update")
                  .map(name -> "_syncline_" + name))
          .collect(Collectors.toSet());

  private final Deque<Event> pendingEvents = new ArrayDeque<>();
  private final List<Event> finishedEvents = new ArrayList<>();
  private final List<Batch> undelivered = new ArrayList<>();
  private final List<Batch> delivered = new ArrayList<>();
  private final List<Batch> published = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private Random random;
  private RandomTables tables;
  private ReplicaFixture fleet;
  private List<Replica> authors;
  private Copy sqlSite;
  private Copy passSite;
  private List<String> chainsBeforeMerge;
  private List<String> chainsAfterFirstCommit;
  private Replica markerAuthor;
  private int lastMarkerId = ROUND_COUNT;
  private boolean isInEvent;
  private boolean haveSameCommits = true;

  @TempDir Path directory;

  /** {@code other} stands for another process of the site. */
  private record Copy(Replica replica, Replica other, Database application) {}

  /** {@code canAbortPass} if the SQL writer may take the merge instead. */
  private record Event(Consumer<Copy> action, boolean canAbortPass) {}

  @AfterEach
  void closeSites() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("syncline.pass.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("syncline.pass.seedCount", 16));
  }

  @Tag("full")
  @ParameterizedTest
  @MethodSource("listSeeds")
  void passEqualsSqlWriter(long seed) {
    createSites(seed);
    double withheldFraction = random.nextBoolean() ? 0 : 0.15;
    int migrationRound = 1 + random.nextInt(ROUND_COUNT);
    for (long round = 1; round <= ROUND_COUNT; round++) {
      if (round == migrationRound) {
        fleet.publishMigration(tables.generateMigration());
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        runOnBothSites(generateEvent());
      }
      writeBatches(1 + random.nextInt(8));
      mergeBacklog(round, withheldFraction);
      assertSitesAgree();
      assertThat(new RowClockStore(passSite.application).findCorruptTables(getCatalog())).isEmpty();
      if (!haveSameCommits) {
        replaceSqlSite(round);
      }
      if (random.nextInt(3) == 0) {
        List.of(passSite, sqlSite).forEach(site -> compactRowClocks(site.replica));
      }
    }
    assertNoBlockIsLeaked();
  }

  private void assertSitesAgree() {
    assertEqualResults(HELD_SQL);
    WriterComparison.assertSitesAgree(
        passSite.replica,
        sqlSite.replica,
        haveSameCommits ? UNORDERED_TABLES : COMMIT_DEPENDENT_TABLES,
        haveSameCommits
            ? MergePassFuzzTest::sortColumnTimes
            : MergePassFuzzTest::omitReplacedTimes);
    assertEqualResults(
        "SELECT table_id, row_key, column_id, clock FROM _syncline_conflict WHERE column_id > 0");
    assertThat(new AppliedBatches(passSite.application).getMaxClocks())
        .isEqualTo(new AppliedBatches(sqlSite.application).getMaxClocks());
    if (haveSameCommits) {
      assertEqualResults("SELECT * FROM _syncline_conflict WHERE column_id >= 0");
      assertEqualResults(
          "SELECT table_id, row_key, clock FROM _syncline_conflict WHERE column_id < 0");
      assertEqualResults("SELECT table_id, row_key, length(record) FROM _syncline_seen");
      assertEqualResults("SELECT hash FROM _syncline_sealed ORDER BY sequence");
      assertThat(passSite.replica.getStatus()).isEqualTo(sqlSite.replica.getStatus());
    }
  }

  private static void compactRowClocks(Replica site) {
    while (site.compactRowClocks()) {
      // Each step is one transaction.
    }
  }

  /** After a DELETE of its row, the order of commits can decide whether an UPDATE waits. */
  private void deliverAwaitedBatches() {
    if (!haveSameCommits
        && !ReplicaFixture.queryRows(passSite.replica, HELD_SQL)
            .equals(ReplicaFixture.queryRows(sqlSite.replica, HELD_SQL))) {
      for (Replica site : List.of(passSite.replica, sqlSite.replica)) {
        fleet.applyMigrations(site);
        site.mergeBatches(undelivered, Map.of());
        replayQuarantine(site);
      }
      undelivered.clear();
    }
  }

  /** Makes the next round comparable in every table again. */
  private void replaceSqlSite(long round) {
    Path file = directory.resolve("sql-" + round + ".db");
    DatabaseFiles.copyPages(passSite.application, file);
    Replica replica = Replica.open(file, fleet).setWriterMode(WriterMode.SQL);
    resources.add(replica);
    sqlSite = openCopy(replica);
    passSite.replica.endSegment();
    passSite.other.endSegment();
    haveSameCommits = true;
  }

  private void assertEqualResults(String query) {
    assertThat(ReplicaFixture.queryRows(passSite.replica, query))
        .containsExactlyElementsOf(ReplicaFixture.queryRows(sqlSite.replica, query));
  }

  private static RowState sortColumnTimes(RowState clock) {
    DeletedRow deleted = clock.deletedRow();
    return clock.withDeletedRow(
        new DeletedRow(
            deleted.rowTime(),
            deleted.columnTimes().stream()
                .sorted(Comparator.comparingInt(DeletedRow.ColumnTime::columnId))
                .toList(),
            deleted.isReplacement(),
            deleted.targetPartitionId()));
  }

  private static RowState omitReplacedTimes(RowState clock) {
    return new RowState(
        clock.key(),
        clock.insertTime(),
        clock.deleteTime(),
        clock.cells().stream().map(cell -> cell.withReplacedTime(Timestamp.ZERO)).toList());
  }

  private void createSites(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    tables = new RandomTables(random);
    fleet = new ReplicaFixture(directory);
    resources.add(fleet);
    fleet.publishMigration(tables.generateSchema());
    // Headquarters, whose id is 1, lists the late edits of every author.
    Replica first = fleet.createReplica();
    Replica second = fleet.createReplica();
    boolean isHeadquarters = random.nextBoolean();
    authors =
        List.of(isHeadquarters ? second : first, fleet.createReplica(), fleet.createReplica());
    markerAuthor = fleet.createReplica();
    Replica sqlReplica = isHeadquarters ? first : second;
    Replica passReplica =
        Replica.create(directory.resolve("pass.db"), sqlReplica.getSiteId(), fleet);
    resources.add(passReplica);
    fleet.applyMigrations(passReplica);
    long sortHeapSize =
        List.of(0L, 4_096L, PassOptions.DEFAULT_SORT_HEAP_SIZE).get(random.nextInt(3));
    passReplica
        .setWriterMode(WriterMode.PAGE)
        .setPassOptions(
            new PassOptions(true, sortHeapSize, random.nextInt(4) == 0 ? 0 : Long.MAX_VALUE))
        .setExecutors(
            random.nextInt(5) == 0
                ? StorageExecutors.PARALLEL
                : new StorageExecutors(
                    this::runTaskAndEvent, 1 + random.nextInt(2), Runnable::run));
    sqlSite = openCopy(sqlReplica.setWriterMode(WriterMode.SQL));
    passSite = openCopy(passReplica);
  }

  private Copy openCopy(Replica replica) {
    Path file = replica.getDatabase().getFile();
    Copy copy =
        new Copy(
            replica,
            Replica.open(file, fleet).setWriterMode(WriterMode.SQL),
            Database.open(file, fleet));
    copy.application.executeScript("PRAGMA busy_timeout = 0; PRAGMA synchronous = OFF");
    resources.addAll(0, List.of(copy.other, copy.application));
    return copy;
  }

  private Catalog getCatalog() {
    return sqlSite.replica.getSchema().getCatalog();
  }

  /** The authors see each other's edits, and those of the site, at random times. */
  private void writeBatches(int count) {
    for (int index = 0; index < count; index++) {
      Replica author = authors.get(random.nextInt(authors.size()));
      if (random.nextBoolean()) {
        author.mergeBatches(published, Map.of());
        replayQuarantine(author);
      }
      if (random.nextInt(6) == 0) {
        fleet.applyMigrations(author);
      }
      fleet.executeSql(
          author,
          tables.generateTransaction(
              author.getSchema().getCatalog(), random.nextBoolean() ? 4 : 80));
      List<Batch> batches = sealBatches(author);
      undelivered.addAll(batches);
      published.addAll(batches);
    }
  }

  private static List<Batch> sealBatches(Replica site) {
    long sequence = site.getSealedBatches().getChainHead().sequence();
    return site.getSealedBatches().listBatches(sequence, site.sealEdits().size()).stream()
        .map(batch -> Batch.decode(batch.getEncoded().readAll()))
        .toList();
  }

  /** An event of the site's own replica, between the phases of its pass. */
  private Event generateInterleavedEvent(List<Batch> passBatches) {
    int kind = random.nextInt(4);
    if (kind == 0) {
      return new Event(site -> sealEdits(site, site.replica), false);
    } else if (kind == 1) {
      List<Batch> batches = new ArrayList<>(undelivered);
      batches.removeAll(passBatches);
      return new Event(
          site -> mergeEarly(site, batches),
          // New duplicates change the schema.
          getCatalog().getTables().stream()
              .anyMatch(table -> !table.getUniqueConstraints().isEmpty()));
    }
    return generateEvent();
  }

  /** The SQL site merges those of {@code batches} that the other site has applied. */
  private void mergeEarly(Copy site, List<Batch> batches) {
    if (site.equals(sqlSite)) {
      site.replica.mergeBatches(batches, Map.of());
    } else {
      site.replica.mergeEarly(batches, MergeStart.readState(site.application));
      boolean hasSkippedBatch =
          batches.removeIf(Predicate.not(new AppliedBatches(site.application)::isApplied));
      haveSameCommits &=
          batches.isEmpty()
              || (!hasSkippedBatch && new QuarantinedBatchStore(site.application).isEmpty());
    }
  }

  private Event generateEvent() {
    int kind = random.nextInt(30);
    if (kind == 0) {
      return new Event(site -> fleet.applyMigrations(site.other), true);
    } else if (kind == 1) {
      return new Event(site -> sealEdits(site, site.other), true);
    } else if (kind == 2 && !undelivered.isEmpty()) {
      List<Batch> batches = List.of(undelivered.get(random.nextInt(undelivered.size())));
      return new Event(site -> site.other.mergeBatches(batches, Map.of()), true);
    }
    Catalog catalog = getCatalog();
    // A merge can remove a save without an edit from the outbox.
    String sql =
        tables.generateTransaction(catalog, random.nextInt(5) == 0 ? 40 : 3)
            + Text.format("INSERT INTO marker VALUES (%d)", ++lastMarkerId);
    return new Event(
        site -> {
          if (site.other.getSchema().getVersion() == catalog.getVersion()) {
            site.application.executeScript(sql);
          }
        },
        false);
  }

  private void sealEdits(Copy site, Replica sealer) {
    List<Batch> batches = sealBatches(sealer);
    if (site.equals(passSite)) {
      published.addAll(batches);
    }
  }

  private void runOnBothSites(Event event) {
    fleet.advanceClock(10);
    event.action.accept(passSite);
    event.action.accept(sqlSite);
  }

  /** Delivers the backlog in any order, with duplicates, and without a fraction of it. */
  private void mergeBacklog(long round, double withheldFraction) {
    List<Batch> batches = new ArrayList<>(undelivered);
    batches.removeIf(batch -> random.nextDouble() < withheldFraction);
    undelivered.removeAll(batches);
    delivered.stream().filter(batch -> random.nextInt(10) == 0).forEach(batches::add);
    delivered.addAll(batches);
    Collections.shuffle(batches, random);
    Stream.generate(this::generateEvent).limit(random.nextInt(8)).forEach(pendingEvents::add);
    writeBatches(random.nextInt(4));
    // Saves during the merge can precede the backlog's last edits.
    long delayMillis = random.nextBoolean() ? 500 : -1_500;

    fleet.advanceClock(delayMillis);
    chainsBeforeMerge = readChains();
    MergeResult result =
        passSite.replica.mergeBatches(
            batches,
            MergeStart.readState(passSite.application),
            Map.of(1L, round),
            phase -> {
              phase.exceptionally(failure -> null).join();
              for (int count = random.nextInt(3); count >= 0; count--) {
                runBeforeCommit(() -> generateInterleavedEvent(batches));
              }
              return true;
            });
    pendingEvents.clear();
    haveSameCommits &=
        chainsAfterFirstCommit == null || chainsAfterFirstCommit.equals(readChains());
    chainsAfterFirstCommit = null;

    finishedEvents.forEach(event -> event.action.accept(sqlSite));
    sqlSite.replica.mergeBatches(batches, Map.of(1L, round));
    haveSameCommits &= replayQuarantine(passSite.replica) + replayQuarantine(sqlSite.replica) == 0;
    deliverAwaitedBatches();
    fleet.advanceClock(2_000);

    if (finishedEvents.stream().noneMatch(Event::canAbortPass)) {
      assertThat(result.findWriterChoice().map(WriterChoice::reason).orElse(""))
          .doesNotContain("aborted");
    } else {
      haveSameCommits = false;
    }
    finishedEvents.clear();
    // Only a merge that applies a batch is certain to reconcile the outbox.
    Batch marker = fleet.commitBatch(markerAuthor, "INSERT INTO marker VALUES (" + round + ")");
    for (Replica site : List.of(passSite.replica, sqlSite.replica)) {
      site.mergeBatches(List.of(marker), Map.of());
    }
  }

  /** Returns the number of steps. */
  private static int replayQuarantine(Replica site) {
    int stepCount = 0;
    while (site.replayBatches().hasProgress()) {
      stepCount++;
    }
    return stepCount;
  }

  /** Runs an event after some of the tasks that end outside the write lock, until the commit. */
  private void runTaskAndEvent(Runnable task) {
    task.run();
    if (!pendingEvents.isEmpty() && random.nextInt(3) > 0) {
      runBeforeCommit(pendingEvents::remove);
    }
  }

  private void runBeforeCommit(Supplier<Event> eventSupplier) {
    if (isInEvent || chainsAfterFirstCommit != null || isWriteLockHeld()) {
      return;
    } else if (!readChains().equals(chainsBeforeMerge)) {
      chainsAfterFirstCommit = readChains();
      return;
    }
    isInEvent = true;
    Event event = eventSupplier.get();
    event.action.accept(passSite);
    finishedEvents.add(event);
    chainsBeforeMerge = readChains();
    isInEvent = false;
  }

  private List<String> readChains() {
    return ReplicaFixture.queryRows(passSite.other, "SELECT hex(record) FROM _syncline_chain");
  }

  private boolean isWriteLockHeld() {
    try {
      passSite.application.executeScript("BEGIN IMMEDIATE; COMMIT");
      return false;
    } catch (StorageException e) {
      assertThat(e.isBusy()).as(e.getMessage()).isTrue();
      return true;
    }
  }

  private void assertNoBlockIsLeaked() {
    Database database = passSite.application;
    database.runInTransaction(
        () -> getCatalog().getTables().forEach(new RowClockStore(database)::deleteClocks));
    assertThat(database.queryLong("SELECT count(*) FROM _syncline_clock_block")).isZero();
  }
}
