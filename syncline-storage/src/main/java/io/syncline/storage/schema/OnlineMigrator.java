package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.page.BulkTransaction;
import io.syncline.storage.page.PageWriter;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.schema.OnlinePlanner.OnlineTable;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.wal.WalManager;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteUpdateListener;

/**
 * Runs DROP COLUMN, CREATE INDEX and DROP TABLE on large tables without a long write lock.
 *
 * <p>The page writer builds the new rows and indexes in copies. The migration's transaction copies
 * the rows that changed meanwhile, runs the steps while the tables are empty, and then exchanges
 * root pages. The page writer finally frees the old rows. Every commit leaves a valid database, and
 * copies that a crash leaves are dropped later.
 */
public final class OnlineMigrator {
  /** SQLite rewrites or indexes a table of this many bytes in about 100 ms. */
  public static final long MIN_TABLE_SIZE = 16 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(OnlineMigrator.class);

  private final Database database;
  private @Nullable Environment environment;
  private @Nullable Attempt attempt;
  private boolean mayHaveCopies = true;

  /**
   * What a replica provides.
   *
   * @param minTableSize the bytes from which a table is worth three more transactions
   */
  public record Environment(
      Supplier<PageWriter> writerFactory, WalManager walManager, long minTableSize) {}

  /**
   * Copies that are ready. The WAL does not show the changes of the migration's own transaction.
   */
  private static final class Attempt implements SQLiteUpdateListener {
    final List<OnlineTable> tables;
    final BulkTransaction copies;
    boolean hasOwnChanges;

    Attempt(List<OnlineTable> tables, BulkTransaction copies) {
      this.tables = tables;
      this.copies = copies;
    }

    @Override
    public void onUpdate(Type type, String databaseName, String tableName, long rowid) {
      hasOwnChanges |=
          tables.stream().anyMatch(table -> SqlText.isSameName(table.name(), tableName));
    }
  }

  OnlineMigrator(Database database) {
    this.database = database;
  }

  /** Without an environment, every migration runs under the write lock. */
  public void setEnvironment(Environment environment) {
    this.environment = environment;
  }

  /** Returns the names in {@code catalog} of the large tables that {@code migration} would scan. */
  List<String> findLargeTables(Catalog catalog, Migration migration) {
    Environment settings = environment;
    long pageSize = database.queryLong("PRAGMA page_size");
    if (settings == null
        || database.isInTransaction()
        || database.queryLong("PRAGMA page_count") * pageSize < settings.minTableSize()) {
      return List.of();
    }
    Set<String> scannedNames =
        migration.getSteps().stream()
            .map(step -> SqlStatement.parse(step.sql()))
            .filter(OnlineMigrator::scansTable)
            .map(statement -> SqlText.foldCase(statement.getTableName()))
            .collect(Collectors.toSet());
    return catalog.getLiveTables().stream()
        .filter(
            table ->
                scannedNames.contains(
                    SqlText.foldCase(migration.getCatalog().getTable(table.getId()).getName())))
        .map(Table::getName)
        .filter(
            name ->
                database.queryLong(
                        "SELECT 1 FROM dbstat WHERE name = ? LIMIT 1 OFFSET ?",
                        name,
                        settings.minTableSize() / pageSize)
                    != 0)
        .toList();
  }

  /** Runs {@code transaction}, which starts with {@code migration}, after preparing its tables. */
  void runMigration(Catalog catalog, Migration migration, Runnable transaction) {
    List<String> tableNames = findLargeTables(catalog, migration);
    Environment settings = environment;
    if (settings == null
        || tableNames.isEmpty()
        || !settings
            .walManager()
            .callBeforeCheckpoint(
                () -> tryRunOnline(settings, tableNames, migration, transaction))) {
      transaction.run();
    }
  }

  /** Runs the {@code steps} of a migration, in its transaction. */
  void runSteps(Runnable steps) {
    Attempt current = attempt;
    if (current == null) {
      steps.run();
      return;
    }
    attempt = null;
    if (current.hasOwnChanges) {
      throw new PageWriteAbortedException("the migration has changed rows before its steps");
    }
    Map<String, String> originals = new LinkedHashMap<>();
    for (OnlineTable table : current.tables) {
      originals.put(table.name(), table.originalName());
    }
    List<TableRebuild> rebuilds = listRebuilds(current.tables);
    for (TableRebuild rebuild : rebuilds) {
      rebuild.refreshRows(database, current.copies.findChangedRanges(rebuild.getCopy()));
    }
    exchangeRootPages(originals);
    steps.run();
    Map<String, String> replacements = new LinkedHashMap<>();
    for (OnlineTable table : current.tables) {
      if (table.rebuild() != null) {
        replacements.putAll(table.rebuild().mapReplacements(database, table.originalName()));
      }
    }
    exchangeRootPages(replacements);
    rebuilds.forEach(rebuild -> rebuild.dropIndexes(database));
  }

  /** Drops the copies that an earlier process or failure has left. */
  void dropAbandonedCopies() {
    Environment settings = environment;
    if (mayHaveCopies && settings != null && !database.isInTransaction()) {
      try (PageWriter writer = settings.writerFactory().get()) {
        dropCopies(writer);
      }
    }
  }

  private boolean tryRunOnline(
      Environment settings, List<String> tableNames, Migration migration, Runnable transaction) {
    try (PageWriter writer = settings.writerFactory().get()) {
      long plannedCookie = database.readSchemaCookie();
      List<OnlineTable> tables =
          OnlinePlanner.planTables(database, tableNames, migration.getSteps());
      if (tables.isEmpty()) {
        return false;
      }
      long expectedCookie = createCopies(tables, plannedCookie);
      try (BulkTransaction copies = writer.beginBulkTransaction()) {
        checkSchemaCookie(expectedCookie);
        copies.copyTables(listRebuilds(tables).stream().map(TableRebuild::getCopy).toList());
        settings.walManager().getInspector().trustFrames(copies.getVerifiedFrameCount());
        runAttempt(new Attempt(tables, copies), transaction);
      } finally {
        dropCopies(writer);
      }
      return true;
    } catch (PageWriteAbortedException e) {
      LOGGER.info("migration {} runs under the write lock: {}", migration, e.getMessage());
      return false;
    }
  }

  /** Returns the schema cookie of the commit that creates the copies. */
  private long createCopies(List<OnlineTable> tables, long plannedCookie) {
    long[] schemaCookie = new long[1];
    runTransaction(
        () -> {
          checkSchemaCookie(plannedCookie);
          if (!listCopyNames().isEmpty()) {
            throw new PageWriteAbortedException("another process is migrating");
          }
          tables.forEach(
              table ->
                  database.executeScript("CREATE TABLE " + table.originalName() + "(first_field)"));
          listRebuilds(tables).forEach(rebuild -> rebuild.createCopy(database));
          schemaCookie[0] = database.readSchemaCookie();
        });
    return schemaCookie[0];
  }

  private void checkSchemaCookie(long expectedCookie) {
    if (database.readSchemaCookie() != expectedCookie) {
      throw new PageWriteAbortedException("a client changed the schema");
    }
  }

  private void runAttempt(Attempt current, Runnable transaction) {
    attempt = current;
    database.getConnection().addUpdateListener(current);
    try {
      transaction.run();
    } finally {
      attempt = null;
      database.getConnection().removeUpdateListener(current);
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
        OnlinePlanner.NAME_PREFIX + "*");
  }

  private void runTransaction(Runnable work) {
    database.runWithoutFsync(() -> database.runInTransaction(work));
  }

  private void exchangeRootPages(Map<String, String> namePairs) {
    String condition = " WHERE rootpage > 0 AND name COLLATE NOCASE IN (?1, ?2)";

    SchemaObject.editSchemaTable(
        database,
        () ->
            namePairs.forEach(
                (first, second) -> {
                  long sum =
                      database.queryLong(
                          "SELECT sum(rootpage) FROM sqlite_schema" + condition, first, second);
                  if (database.execute(
                          "UPDATE sqlite_schema SET rootpage = ?3 - rootpage" + condition,
                          first,
                          second,
                          sum)
                      != 2) {
                    throw new PageWriteAbortedException(first + " or " + second + " is missing");
                  }
                }));
  }

  private static List<TableRebuild> listRebuilds(List<OnlineTable> tables) {
    return tables.stream().flatMap(table -> Stream.ofNullable(table.rebuild())).toList();
  }

  private static boolean scansTable(SqlStatement statement) {
    return switch (statement.getKind()) {
      case CREATE_INDEX, DROP_TABLE -> true;
      case ALTER_TABLE -> statement.skipObjectName().isAt("DROP");
      default -> false;
    };
  }
}
