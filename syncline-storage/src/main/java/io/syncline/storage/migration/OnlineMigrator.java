package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.BulkTransaction;
import io.syncline.pages.PageWriter;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.wal.WalManager;
import io.syncline.storage.row.HiddenValues;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates large tables without a long write lock.
 *
 * <p>The page writer builds the new rows and indexes in copies. The migration's transaction copies
 * the rows that changed meanwhile, runs the steps while the tables are empty, and then exchanges
 * root pages. The page writer finally frees the old B-trees. Every commit leaves a valid database,
 * and copies that a crash leaves are dropped later.
 */
public final class OnlineMigrator {
  /** SQLite rewrites or indexes this many bytes in about 70 ms. */
  public static final long MIN_TABLE_SIZE = 20 << 20;

  /** Of a migration that is too large for the lock, tables below this fraction stay under it. */
  private static final int NEGLIGIBLE_SIZE_DIVISOR = 16;

  /** A client's schema change or blocking checkpoint aborts an attempt. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(OnlineMigrator.class);

  private final Database database;
  private final ScanEstimator estimator;
  private @Nullable Environment environment;
  private @Nullable PreparedTables preparedTables;
  private boolean mayHaveCopies = true;

  /**
   * What a replica provides.
   *
   * @param minTableSize the scanned bytes from which a migration is worth four more commits
   */
  public record Environment(
      Supplier<PageWriter> writerFactory, WalManager walManager, long minTableSize) {}

  OnlineMigrator(Database database) {
    this.database = database;
    estimator = new ScanEstimator(database);
  }

  /** Without an environment, every migration runs under the write lock. */
  public void setEnvironment(Environment environment) {
    this.environment = environment;
  }

  /** Replaces the environment's page writers, for example by ones that inject faults. */
  public void setWriterFactory(Supplier<PageWriter> writerFactory) {
    Environment settings = Objects.requireNonNull(environment);
    environment = new Environment(writerFactory, settings.walManager(), settings.minTableSize());
  }

  /** Returns the bytes that {@code group} would scan under the lock, by id in {@code catalog}. */
  private Map<Integer, Long> estimateScans(Catalog catalog, List<Migration> group) {
    // Another process can have applied the group since it was chosen.
    boolean isNext = !group.isEmpty() && group.get(0).getVersion() == catalog.getVersion() + 1;
    return !canUsePageWriter() || !isNext ? Map.of() : estimator.estimateMigrations(catalog, group);
  }

  private boolean canUsePageWriter() {
    return environment != null
        && !database.isInTransaction()
        && !environment.walManager().getWritePause().isActive();
  }

  boolean exceedsLockLimit(Catalog catalog, List<Migration> group) {
    return exceedsLockLimit(estimateScans(catalog, group).values());
  }

  private boolean exceedsLockLimit(Collection<Long> scanSizes) {
    return environment != null
        && scanSizes.stream().mapToLong(size -> size).sum() > environment.minTableSize();
  }

  /** Runs {@code transaction}, which applies {@code group}, after preparing the large tables. */
  void runMigration(Catalog catalog, List<Migration> group, Runnable transaction) {
    Map<Integer, Long> scanSizes = estimateScans(catalog, group);
    Environment settings = environment;
    if (settings != null && exceedsLockLimit(scanSizes.values())) {
      List<Table> tables =
          catalog.getLiveTables().stream()
              .filter(table -> !isNegligible(settings, scanSizes.getOrDefault(table.getId(), 0L)))
              .toList();
      if (settings
          .walManager()
          .callBeforeCheckpoint(
              () ->
                  tryRunOnline(settings, catalog, tables, group, transaction, MAX_ATTEMPT_COUNT))) {
        return;
      }
    }
    transaction.run();
  }

  /** Returns what was prepared for the migrations of the open transaction. */
  Optional<PreparedTables> findPreparedTables() {
    return Optional.ofNullable(preparedTables);
  }

  /** Runs statements before the steps. The WAL cannot tell the copies what they have changed. */
  void runEarlyStatements(Runnable statements) {
    long changeCount = database.queryLong("SELECT total_changes()");
    statements.run();
    if (preparedTables != null && database.queryLong("SELECT total_changes()") != changeCount) {
      throw new PageWriteAbortedException("the migration has changed rows before its steps");
    }
  }

  /** Drops the copies that an earlier process or failure has left. */
  void dropAbandonedCopies() {
    Environment settings = environment;
    if (mayHaveCopies && settings != null && canUsePageWriter()) {
      try (PageWriter writer = settings.writerFactory().get()) {
        dropCopies(writer);
      }
    }
  }

  private static boolean isNegligible(Environment settings, long scanSize) {
    return scanSize <= settings.minTableSize() / NEGLIGIBLE_SIZE_DIVISOR;
  }

  private boolean tryRunOnline(
      Environment settings,
      Catalog catalog,
      List<Table> tables,
      List<Migration> group,
      Runnable transaction,
      int attemptCount) {
    List<TableRebuild> rebuilds = new ArrayList<>();
    try (PageWriter writer = settings.writerFactory().get()) {
      long plannedCookie =
          database.callInSnapshot(() -> planRebuilds(settings, catalog, tables, group, rebuilds));
      if (rebuilds.isEmpty()) {
        return false;
      }
      Map<Integer, Runnable> completions =
          saveHiddenValues(
              settings.walManager(), rebuilds, group.get(0).getCatalog(), plannedCookie);
      long expectedCookie = createCopies(rebuilds, plannedCookie);
      try (BulkTransaction copies = writer.beginBulkTransaction()) {
        checkSchemaCookie(expectedCookie);
        copies.copyTables(
            rebuilds.stream().flatMap(rebuild -> rebuild.getCopies().stream()).toList());
        settings.walManager().getInspector().trustFrames(copies.getVerifiedFrameCount());
        preparedTables =
            new PreparedTables(
                database,
                rebuilds,
                copies,
                completions,
                group,
                name -> isNegligible(settings, estimator.estimateDrop(name) / 4));
        settings.walManager().runWithPinnedSnapshot(transaction);
      } finally {
        preparedTables = null;
        dropCopies(writer);
      }
      return true;
    } catch (PageWriteAbortedException e) {
      if (rebuilds.isEmpty() || attemptCount == 1) {
        LOGGER.info("migration {} runs under the write lock: {}", group.get(0), e.getMessage());
        return false;
      }
    } finally {
      rebuilds.forEach(TableRebuild::close);
    }
    return tryRunOnline(settings, catalog, tables, group, transaction, attemptCount - 1);
  }

  /** Adds to {@code rebuilds}, and returns the schema cookie for which they are valid. */
  private long planRebuilds(
      Environment settings,
      Catalog catalog,
      List<Table> tables,
      List<Migration> group,
      List<TableRebuild> rebuilds) {
    if (new MigrationStore(database).getAppliedVersion() == group.get(0).getVersion() - 1) {
      rebuilds.addAll(
          OnlinePlanner.planTables(
              database,
              catalog,
              tables,
              group,
              name -> !isNegligible(settings, estimator.estimateDrop(name))));
    }
    return database.readSchemaCookie();
  }

  /** Returns, by table id, what remains for the migration's transaction. */
  private Map<Integer, Runnable> saveHiddenValues(
      WalManager walManager, List<TableRebuild> rebuilds, Catalog catalog, long plannedCookie) {
    Map<Integer, Runnable> completions = new HashMap<>();
    for (TableRebuild rebuild : rebuilds) {
      Table successor = catalog.getTable(rebuild.getTable().getId());
      if (!successor.isDropped() && successor.getLineage().hasDerivedColumns()) {
        completions.put(
            successor.getId(),
            HiddenValues.saveValuesInSteps(
                database,
                rebuild.getTable(),
                successor,
                plannedCookie,
                work -> walManager.runWithPinnedSnapshot(() -> runTransaction(work))));
      }
    }
    return completions;
  }

  /** Returns the schema cookie of the commit that creates the copies. */
  private long createCopies(List<TableRebuild> rebuilds, long plannedCookie) {
    long[] schemaCookie = new long[1];
    runTransaction(
        () -> {
          checkSchemaCookie(plannedCookie);
          if (!listCopyNames().isEmpty()) {
            throw new PageWriteAbortedException("another process is migrating");
          }
          rebuilds.forEach(rebuild -> rebuild.createCopies(database));
          schemaCookie[0] = database.readSchemaCookie();
        });
    return schemaCookie[0];
  }

  private void checkSchemaCookie(long expectedCookie) {
    if (database.readSchemaCookie() != expectedCookie) {
      throw new PageWriteAbortedException("a client changed the schema");
    }
  }

  /** A failure only postpones the release of their space. */
  private void dropCopies(PageWriter writer) {
    try {
      List<String> names = listCopyNames();
      if (!names.isEmpty()) {
        try (BulkTransaction deletion = writer.beginBulkTransaction()) {
          deletion.clearTables(names);
        } catch (PageWriteAbortedException e) {
          LOGGER.debug("dropping {} under the write lock: {}", names, e.getMessage());
        }
        runTransaction(
            () -> names.forEach(name -> database.executeScript("DROP TABLE IF EXISTS " + name)));
      }
      mayHaveCopies = false;
    } catch (SynclineException e) {
      mayHaveCopies = true;
      LOGGER.warn("cannot drop the table copies of a migration: {}", e.getMessage());
    }
  }

  private List<String> listCopyNames() {
    return database.queryList(
        "SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB ?",
        row -> row.getString(0),
        SchemaObject.PREPARED_NAME_PREFIX + "*");
  }

  private void runTransaction(Runnable work) {
    database.runWithoutFsync(() -> database.runInTransaction(work));
  }
}
