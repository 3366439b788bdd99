package io.syncline.storage.rebuild.load;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.ShadowedRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot file turned into a private copy of a live replica, in which some tables are already
 * overwritten by the snapshot's. All writes stay in the file's WAL, which closing discards, so the
 * snapshot can be loaded again.
 */
final class StagedReplica implements AutoCloseable {
  static final List<String> CLOCK_TABLES = List.of("_syncline_clock_run", "_syncline_clock_block");

  /** They stay empty: the copy reads the unsealed edits of the live replica. */
  static final List<String> OUTBOX_TABLES = List.of("_syncline_outbox", "_syncline_outbox_state");

  /**
   * Other connections write single rows of these small tables, which {@link #mergeLiveRows} takes
   * over.
   */
  static final List<String> SHARED_TABLES =
      ReplicaComponents.listTableNames(ComponentTable.Policy.SHARED_DURING_LOAD, "_syncline_meta");

  private static final String SEQUENCE_TABLE = "sqlite_sequence";
  static final int CACHE_KIBIBYTES = 8 << 10;
  private static final int SAMPLE_CLOCK_COUNT = 500;
  private static final double MAX_COLLECTED_FRACTION = 0.1;

  private final MergeStores live;
  private final Path file;

  /** Its read transaction shows the original file and prevents every checkpoint. */
  private final Database snapshot;

  private final List<String> mirroredTables = new ArrayList<>();
  private @Nullable MergeStores stores;

  /** A row of sqlite_schema. */
  private record Definition(
      String type, String name, String tableName, String sql, boolean hasTree) {
    boolean isStoredTable() {
      return hasTree && type.equals("table");
    }
  }

  StagedReplica(MergeStores live, Path file) {
    this.live = live;
    this.file = file;
    setJournalMode("WAL");
    snapshot = Database.openReadOnly(file);
    snapshot.executeScript("BEGIN; SELECT 1 FROM sqlite_schema LIMIT 1");
  }

  /** Replaces {@code file} by a base without rows, whose pages fit those of {@code live}. */
  static void createEmptyBase(MergeStores live, Path file) {
    DatabaseFiles.deleteDatabase(file);
    try (Database base = Database.createWithRollbackJournal(file)) {
      base.executeScript("PRAGMA page_size = " + live.database.queryLong("PRAGMA page_size"));
      RowClockStore.createTables(base);
    }
  }

  /** Returns the result of {@link #mirrorReplica}. */
  MergeStores getStores() {
    return Objects.requireNonNull(stores);
  }

  Database getSnapshot() {
    return snapshot;
  }

  /** Returns the tables that {@link #mirrorReplica} has copied from the live replica. */
  List<String> getMirroredTables() {
    return mirroredTables;
  }

  /**
   * Replaces everything but the rows and clocks of {@code copiedTables} with the live replica's.
   *
   * @param includesLocalTables whether local triggers will fire
   * @param liveClockTables the tables whose row clocks are mirrored
   */
  MergeStores mirrorReplica(
      List<Table> copiedTables, List<Table> liveClockTables, boolean includesLocalTables) {
    Set<String> keptNames = new HashSet<>(CLOCK_TABLES);
    copiedTables.forEach(table -> keptNames.add(SqlText.foldCase(table.getName())));
    try (Database database = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      configureConnection(database);
      database.executeScript("PRAGMA synchronous = OFF; PRAGMA ignore_check_constraints = ON");
      database.runInTransaction(
          () -> {
            List<Definition> definitions =
                selectDefinitions(readDefinitions(database, "live"), includesLocalTables);
            dropOtherObjects(database, keptNames, definitions);
            for (Definition definition : definitions) {
              if (definition.isStoredTable()
                  && !keptNames.contains(SqlText.foldCase(definition.name))) {
                database.executeScript(definition.sql);
                mirroredTables.add(definition.name);
              }
            }
            live.database.callInSnapshot(
                () -> {
                  new RowClockStore(database).copyClocks(liveClockTables, live.database);
                  return true;
                });
            if (database.queryLong(
                    "SELECT 1 FROM main.sqlite_schema JOIN live.sqlite_schema USING (name) WHERE name = ?",
                    SEQUENCE_TABLE)
                != 0) {
              mirroredTables.add(SEQUENCE_TABLE);
            }
            mirroredTables.removeAll(OUTBOX_TABLES);
            mirroredTables.forEach(name -> mirrorRows(database, name));
            copiedTables.forEach(table -> new ShadowedRows(database).removeTable(table.getId()));
            createDependentObjects(database, definitions);
          });
    } catch (StorageException e) {
      throw new PageWriteAbortedException("cannot copy the site's own tables", e);
    }
    MergeStores opened = live.openStagedCopy(file);
    stores = opened;
    configureConnection(opened.database);
    opened.database.setDurable(false);
    SHARED_TABLES.forEach(
        name ->
            opened.database.executeScript(
                Text.format("CREATE TEMP TABLE %1$s_base AS SELECT * FROM main.%1$s", name)));
    return opened;
  }

  /**
   * Removes the clocks before the site's horizon from those of {@code copiedTables} that have many,
   * so that the file does not grow to the depot's history. Compaction removes the others later.
   */
  void omitCollectedClocks(List<Table> copiedTables) {
    Database database = Objects.requireNonNull(stores).database;
    long horizonClock = GarbageCollectionHorizon.readHorizon(database).clock();
    new RowClockStore(database)
        .copyClocks(
            copiedTables.stream()
                .filter(table -> horizonClock > 0 && hasManyClocksBefore(table, horizonClock))
                .toList(),
            snapshot);
  }

  private boolean hasManyClocksBefore(Table table, long horizonClock) {
    List<Long> sample = new ArrayList<>();
    new RowClocks(snapshot)
        .forEachClock(
            table,
            RowKey.MINIMUM,
            clock -> sample.add(clock.getMaxClock()) && sample.size() < SAMPLE_CLOCK_COUNT);
    return sample.stream().filter(clock -> clock < horizonClock).count()
        > sample.size() * MAX_COLLECTED_FRACTION;
  }

  /** Gives the empty outbox the live one's last {@code sequence}, as if a seal had removed it. */
  static void recordOutboxEnd(Database database, long sequence) {
    OUTBOX_TABLES.forEach(name -> database.execute("DELETE FROM main." + name));
    database.execute(
        "INSERT INTO main._syncline_outbox(sequence, operation) VALUES (?, 0)", sequence);
    database.execute("INSERT INTO main._syncline_outbox_state VALUES (?)", sequence);
  }

  /** Makes a table equal to that of the live replica, with its rowids. */
  static void mirrorRows(Database database, String tableName) {
    List<String> columnNames =
        database.queryList(
            """
        SELECT * FROM (SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
          WHERE column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1, 'main'))
            AND NOT EXISTS (SELECT 1 FROM pragma_index_info(?1, 'main')) LIMIT 1)
        UNION ALL SELECT name FROM pragma_table_xinfo(?1, 'main') WHERE NOT hidden""",
            row -> SqlText.quoteIdentifier(row.getString(0)),
            tableName);
    database.executeScript(
        Text.format(
            "DELETE FROM main.%1$s; INSERT OR FAIL INTO main.%1$s(%2$s) SELECT %2$s FROM live.%1$s",
            SqlText.quoteIdentifier(tableName), String.join(", ", columnNames)));
  }

  /**
   * Repeats the live replica's changes to one of the {@link #SHARED_TABLES} since the previous
   * call.
   */
  static void mergeLiveRows(Database database, String tableName) {
    List<String> keyNames =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main') WHERE pk ORDER BY pk",
            row -> row.getString(0),
            tableName);
    if (database.queryLong(
            Text.format(
                """
        SELECT count(*) FROM (SELECT * FROM live.%1$s EXCEPT SELECT * FROM temp.%1$s_base)
          JOIN (SELECT * FROM main.%1$s EXCEPT SELECT * FROM temp.%1$s_base) USING (%2$s)""",
                tableName, String.join(", ", keyNames)))
        > 0) {
      throw new PageWriteAbortedException(
          "both the snapshot and another connection changed a row of table " + tableName);
    }
    database.executeScript(
        Text.format(
            """
        DELETE FROM main.%1$s WHERE (%2$s) IN (SELECT %2$s FROM temp.%1$s_base EXCEPT SELECT %2$s FROM live.%1$s);
        REPLACE INTO main.%1$s SELECT * FROM live.%1$s EXCEPT SELECT * FROM temp.%1$s_base;
        DELETE FROM temp.%1$s_base;
        INSERT INTO temp.%1$s_base SELECT * FROM live.%1$s""",
            tableName, String.join(", ", keyNames)));
  }

  /** A read-only attachment is never locked for writing. */
  private void configureConnection(Database database) {
    database.executeScript(
        "PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -" + CACHE_KIBIBYTES);
    database.execute("ATTACH ? AS live", Database.toUri(live.database.getFile()) + "?mode=ro");
  }

  private List<Definition> selectDefinitions(
      List<Definition> definitions, boolean includesLocalTables) {
    Catalog catalog = live.schema.getCatalog();
    Set<String> omittedNames =
        definitions.stream()
            .filter(
                definition ->
                    !includesLocalTables
                        && definition.type.equals("table")
                        && !SqlText.isReservedName(definition.name)
                        && catalog.findLiveTable(definition.name).isEmpty())
            .map(definition -> SqlText.foldCase(definition.name))
            .collect(Collectors.toSet());
    return definitions.stream()
        .filter(definition -> !omittedNames.contains(SqlText.foldCase(definition.tableName)))
        .toList();
  }

  private static void dropOtherObjects(
      Database database, Set<String> keptNames, List<Definition> liveDefinitions) {
    SchemaTable.editRows(
        database,
        () -> database.executeScript("DELETE FROM main.sqlite_schema WHERE rootpage = 0"));
    for (Definition definition : readDefinitions(database, "main")) {
      if (definition.isStoredTable()
          ? !keptNames.contains(SqlText.foldCase(definition.name))
          : !liveDefinitions.contains(definition)) {
        database.executeScript(
            Text.format(
                "DROP %s IF EXISTS main.%s",
                definition.type, SqlText.quoteIdentifier(definition.name)));
      }
    }
  }

  /** A virtual table is only declared, because its shadow tables are mirrored already. */
  private static void createDependentObjects(Database database, List<Definition> definitions) {
    Set<Definition> existing = Set.copyOf(readDefinitions(database, "main"));
    definitions.stream()
        .filter(definition -> definition.type.equals("index") && !existing.contains(definition))
        .forEach(definition -> database.executeScript(definition.sql));
    SchemaTable.editRows(
        database,
        () ->
            definitions.stream()
                .filter(definition -> !definition.hasTree)
                .forEach(
                    definition ->
                        database.execute(
                            "INSERT INTO main.sqlite_schema VALUES (?, ?, ?, 0, ?)",
                            definition.type,
                            definition.name,
                            definition.tableName,
                            definition.sql)));
  }

  private static List<Definition> readDefinitions(Database database, String schemaName) {
    return database.queryList(
        "SELECT type, name, tbl_name, sql, rootpage > 0 FROM "
            + schemaName
            + ".sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY rowid",
        row ->
            new Definition(
                row.getString(0),
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getBoolean(4)));
  }

  private void setJournalMode(String mode) {
    try (Database database = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      database.loadStubSchema();
      database.executeScript("PRAGMA synchronous = OFF; PRAGMA journal_mode = " + mode);
    }
  }

  /** The read-only connection closes last, because any other would checkpoint the WAL. */
  @Override
  public void close() {
    if (stores != null) {
      stores.connection.close();
    }
    snapshot.close();
    DatabaseFiles.deleteJournals(file);
    DatabaseFiles.deleteDatabase(file.resolveSibling(file.getFileName() + "-mutex"));
    setJournalMode("DELETE");
  }
}
