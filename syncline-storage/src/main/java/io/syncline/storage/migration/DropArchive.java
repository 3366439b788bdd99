package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.TableInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Saves the data that a migration drops or deletes in a SQLite file, whenever headquarters applies
 * it. The file is written under the write lock of the transaction that applies the drop, so each
 * value is in the archive or arrives after the drop and enters the quarantine.
 */
public final class DropArchive {
  /** The directory beside the replica that keeps the data that migrations dropped. */
  public static final String DIRECTORY_NAME = "archive";

  private final ReplicaSchema schema;
  private final Path directory;

  public DropArchive(ReplicaSchema schema) {
    this.schema = schema;
    directory = schema.getDatabase().getFile().resolveSibling(DIRECTORY_NAME);
  }

  /** Returns the archive's path, which exists once a migration that drops data is applied. */
  public Path getFile(Migration migration) {
    return directory.resolve(
        Text.format("V%d-%.8s.db", migration.getVersion(), migration.getHash()));
  }

  /**
   * Returns whether the steps of the known {@code migration} can remove data that this site
   * archives.
   */
  boolean mayNeedArchive(Migration migration) {
    return schema.getSiteId() == Migration.AUTHOR_SITE_ID
        && (!findDrops(migration).isEmpty() || new LocalRemovals(migration).canRemoveData());
  }

  private List<DroppedData> findDrops(Migration migration) {
    return DroppedData.findAll(
        schema
            .findMigration(migration.getVersion() - 1)
            .map(Migration::getCatalog)
            .orElse(Catalog.EMPTY),
        migration.getCatalog());
  }

  /** Adds the data in one transaction, which is durable when this method returns. */
  public void writeArchive(Migration migration) {
    if (schema.getSiteId() != Migration.AUTHOR_SITE_ID) {
      return;
    }
    // The steps of version 1 do not run on an adopted file.
    List<String> localTables =
        migration.getHeader().isAdopted()
            ? List.of()
            : new LocalRemovals(migration).listTables(schema);
    List<DroppedData> drops = findDrops(migration);
    List<ResidualBatch> deletions = findDeletions(migration);
    if (!drops.isEmpty() || !deletions.isEmpty() || !localTables.isEmpty()) {
      writeDurably(
          migration,
          archive -> {
            drops.forEach(drop -> addPendingValues(drop, archive));
            new ArchiveRewrite(archive)
                .writeTables(
                    choosePreference(migration),
                    () -> {
                      localTables.forEach(name -> copyLocalTable(name, archive));
                      for (DroppedData drop : drops) {
                        boolean deletesRows =
                            deletions.removeIf(batch -> batch.tableId() == drop.table().getId());
                        copyColumns(
                            drop.table(),
                            deletesRows ? drop.table().getLiveColumns() : drop.columns(),
                            archive);
                      }
                      deletions.forEach(batch -> copyDeletedRows(migration, batch, archive));
                    });
          });
    }
  }

  /** The merged updates of a row whose INSERT is missing are only in that row's clock. */
  private void addPendingValues(DroppedData drop, Database archive) {
    Table table = drop.table();
    IntPredicate isDropped =
        columnId ->
            drop.columns().stream()
                .anyMatch(
                    column ->
                        column.id() == columnId
                            || table.getLineage().dependsOn(column.id(), columnId));
    PendingUpdates.forEachRow(
        schema.getDatabase(), table, row -> addLateValues(table, row, isDropped, archive));
  }

  private ArchiveRewrite.Preference choosePreference(Migration migration) {
    ShadowInputs inputs = new ShadowInputs(schema.getDatabase());
    if (!inputs.findIncompleteAuthors(migration).isEmpty()) {
      return ArchiveRewrite.Preference.ONLY_EXISTING_ROWS;
    }
    return inputs.isRestoredSince(migration)
        ? ArchiveRewrite.Preference.EXISTING_ROWS
        : ArchiveRewrite.Preference.NEW_ROWS;
  }

  /**
   * On a site other than headquarters, durably adds each local table from which a statement of the
   * next {@code migrations} can remove data. No other site has those rows.
   */
  void writeLocalArchives(List<Migration> migrations) {
    if (schema.getSiteId() == Migration.AUTHOR_SITE_ID
        || schema.getVersion() == 0
        || new LocalRemovals(migrations, schema.getCatalog()).listTables(schema).isEmpty()) {
      return;
    }
    List<String> archivedNames = new ArrayList<>();
    for (int count = 1; count <= migrations.size(); count++) {
      List<String> names =
          new ArrayList<>(
              new LocalRemovals(migrations.subList(0, count), schema.getCatalog())
                  .listTables(schema));
      names.removeAll(archivedNames);
      if (archivedNames.addAll(names)) {
        writeDurably(
            migrations.get(count - 1),
            archive -> names.forEach(name -> copyLocalTable(name, archive)));
      }
    }
  }

  /**
   * Adds the values of the consumed columns in the late rows that {@code rows} supplies, durably.
   */
  public void addLateValues(Migration migration, Consumer<Consumer<LateEditQueue.Row>> rows) {
    if (migration.getCatalog().getTables().stream()
        .noneMatch(
            table ->
                table.getConsumedColumnIds().stream()
                    .anyMatch(
                        id ->
                            Math.min(
                                    table.getDroppedVersion(), table.getColumn(id).droppedVersion())
                                == migration.getVersion()))) {
      return;
    }
    AtomicBoolean hasValue = new AtomicBoolean();
    rows.accept(
        row -> {
          Table table = migration.getCatalog().getTable(row.tableId());
          if (row.state().cells().stream().anyMatch(cell -> table.isConsumed(cell.columnId()))) {
            hasValue.set(true);
          }
        });
    if (hasValue.get()) {
      writeDurably(
          migration,
          archive ->
              rows.accept(
                  row -> {
                    Table table = migration.getCatalog().getTable(row.tableId());
                    addLateValues(table, row.state(), table::isConsumed, archive);
                  }));
    }
  }

  private static void addLateValues(
      Table table, RowState row, IntPredicate isArchivedColumn, Database archive) {
    for (Cell cell : row.cells()) {
      if (isArchivedColumn.test(cell.columnId())) {
        archive.execute(
            "CREATE TABLE IF NOT EXISTS syncline_late_value(table_name, row_key, column_name, value, site_id, clock, PRIMARY KEY(table_name, row_key, column_name, site_id, clock))");
        archive.execute(
            "INSERT OR IGNORE INTO syncline_late_value VALUES (?, ?, ?, ?, ?, ?)",
            table.getName(),
            row.key().toString(),
            table.getColumn(cell.columnId()).name(),
            cell.requireValue(),
            cell.timestamp().siteId(),
            cell.timestamp().clock());
      }
    }
  }

  private List<ResidualBatch> findDeletions(Migration migration) {
    List<ResidualBatch> deletions = new ArrayList<>();
    for (ResidualBatch batch : new ResidualBlocks(schema.getDatabase()).listBatches(migration)) {
      Table table = schema.getCatalog().findTable(batch.tableId());
      if (table != null) {
        AtomicBoolean hasDelete = new AtomicBoolean();
        try (TableRows rows = new TableRows(schema.getDatabase(), table)) {
          forEachDeletedKey(
              migration, batch, key -> hasDelete.set(hasDelete.get() || rows.containsRow(key)));
        }
        if (hasDelete.get()) {
          deletions.add(batch);
        }
      }
    }
    return deletions;
  }

  /**
   * A DELETE and an INSERT of one key are published as an UPDATE, so each row counts in which
   * {@code batch} writes a column that has values before it.
   */
  private void forEachDeletedKey(
      Migration migration, ResidualBatch batch, Consumer<RowKey> consumer) {
    Table table = schema.getCatalog().getTable(batch.tableId());
    Set<Integer> columnIds =
        migration.getCatalog().getTable(table.getId()).getLiveColumns().stream()
            .filter(column -> table.findColumn(column.id()) != null || column.derivation() != null)
            .map(Column::id)
            .collect(Collectors.toSet());
    batch
        .openBatch(hash -> new ResidualBlocks(schema.getDatabase()).findBlock(migration, hash))
        .forEachRow(
            (tableId, row) -> {
              if (row.deleteTime() != null
                  || row.cells().stream().anyMatch(cell -> columnIds.contains(cell.columnId()))) {
                consumer.accept(row.key());
              }
            });
  }

  private void copyLocalTable(String tableName, Database archive) {
    copyAllRows(
        tableName,
        TableInfo.readTable(schema.getDatabase(), tableName).getStoredColumns().stream()
            .map(column -> quoteIdentifier(column.name()))
            .toList(),
        archive);
  }

  private void copyColumns(Table table, List<Column> columns, Database archive) {
    List<String> names =
        quoteNames(Stream.concat(table.getKeyColumns().stream(), columns.stream()).distinct());
    copyAllRows(table.getName(), names, archive);
  }

  private void copyAllRows(String tableName, List<String> names, Database archive) {
    addRows(
        archive,
        tableName,
        names,
        target ->
            ApplicationStubs.scanTable(
                schema.getDatabase(),
                tableName,
                source ->
                    DroppedData.copyColumns(
                        source, quoteIdentifier(tableName), archive, target, names)));
  }

  /** Adds the rows of {@code source} that {@code correction} deletes, durably. */
  public void addDeletedRows(Migration migration, Batch correction, Database source) {
    Map<Integer, List<RowKey>> keysByTableId = new TreeMap<>();
    correction.forEachRow(
        (tableId, row) -> {
          if (row.deleteTime() != null) {
            keysByTableId.computeIfAbsent(tableId, id -> new ArrayList<>()).add(row.key());
          }
        });
    keysByTableId.forEach(
        (tableId, keys) -> {
          Table table = migration.getCatalog().getTable(tableId);
          writeDurably(
              migration,
              archive ->
                  copyRows(
                      source,
                      table,
                      keys::forEach,
                      archive,
                      "syncline_deleted_" + table.getName()));
        });
  }

  private void writeDurably(Migration migration, Consumer<Database> writer) {
    createDirectory();
    try (Database archive = Database.createWithRollbackJournal(getFile(migration))) {
      // With FULL, a power loss can undo the journal's deletion, and so roll the commit back.
      archive.executeScript("PRAGMA synchronous = EXTRA");
      archive.runInTransaction(() -> writer.accept(archive));
    }
  }

  private void copyDeletedRows(Migration migration, ResidualBatch batch, Database archive) {
    Table table = schema.getCatalog().getTable(batch.tableId());
    copyRows(
        schema.getDatabase(),
        table,
        consumer -> forEachDeletedKey(migration, batch, consumer),
        archive,
        table.getName());
  }

  private static void copyRows(
      Database source,
      Table table,
      Consumer<Consumer<RowKey>> keys,
      Database archive,
      String targetName) {
    List<Column> keyColumns = table.hasAmbiguousKey() ? List.of() : table.getKeyColumns();
    List<String> names =
        quoteNames(Stream.concat(keyColumns.stream(), table.getCellColumns().stream()));
    String parameters = String.join(", ", Collections.nCopies(names.size(), "?"));
    addRows(
        archive,
        targetName,
        names,
        target -> {
          try (TableRows rows = new TableRows(source, table);
              Statement insert =
                  archive.prepare(Text.format("INSERT INTO %s VALUES (%s)", target, parameters))) {
            keys.accept(
                key -> {
                  List<Value> values = rows.findValues(key);
                  if (values != null) {
                    Stream<Value> keyValues =
                        KeyVersions.toStoredValues(table, key).stream().limit(keyColumns.size());
                    insert.bindAll(Stream.concat(keyValues, values.stream()).toArray());
                    insert.execute();
                  }
                });
          }
        });
  }

  /**
   * Adds the rows that the table lacks. Its columns are untyped, so values keep their storage
   * class.
   *
   * @param writer inserts the rows into the table whose quoted name it receives
   */
  private static void addRows(
      Database archive, String name, List<String> names, Consumer<String> writer) {
    String tableName = quoteIdentifier(name);
    archive.executeScript(
        Text.format("CREATE TABLE IF NOT EXISTS %s(%s)", tableName, String.join(", ", names)));
    if (archive.queryLong("SELECT 1 FROM " + tableName) == 0) {
      writer.accept(tableName);
      return;
    }
    archive.executeScript(
        "CREATE TABLE _syncline_added AS SELECT * FROM " + tableName + " LIMIT 0");
    writer.accept("_syncline_added");
    archive.executeScript(
        Text.format(
            "INSERT INTO %1$s SELECT * FROM _syncline_added EXCEPT SELECT * FROM %1$s; DROP TABLE _syncline_added",
            tableName));
  }

  private static List<String> quoteNames(Stream<Column> columns) {
    return columns.map(column -> quoteIdentifier(column.name())).toList();
  }

  public void createDirectory() {
    try {
      Files.createDirectories(directory);
      DatabaseFiles.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    } catch (IOException e) {
      throw new SynclineException(
          Text.format("cannot create the archive directory %s: %s", directory, e), e);
    }
    if (!Files.isWritable(directory)) {
      throw new SynclineException(
          Text.format("the archive directory %s is not writable", directory));
    }
  }
}
