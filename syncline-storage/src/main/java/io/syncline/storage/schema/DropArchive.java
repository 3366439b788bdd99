package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
  void writeArchive(Migration migration) {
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
      createDirectory();
      try (Database archive = Database.createWithRollbackJournal(getFile(migration))) {
        // With FULL, a power loss can undo the journal's deletion, and so roll the commit back.
        archive.executeScript("PRAGMA synchronous = EXTRA");
        archive.runInTransaction(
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
      }
    }
  }

  private List<ResidualBatch> findDeletions(Migration migration) {
    List<ResidualBatch> deletions = new ArrayList<>();
    for (ResidualBatch batch : migration.getResidualEffects().batches()) {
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
            DroppedData.copyColumns(
                schema.getDatabase(), quoteIdentifier(tableName), archive, target, names));
  }

  private void copyDeletedRows(Migration migration, ResidualBatch batch, Database archive) {
    Table table = schema.getCatalog().getTable(batch.tableId());
    List<Column> keyColumns = table.hasAmbiguousKey() ? List.of() : table.getKeyColumns();
    List<String> names =
        quoteNames(Stream.concat(keyColumns.stream(), table.getCellColumns().stream()));
    String parameters = String.join(", ", Collections.nCopies(names.size(), "?"));
    addRows(
        archive,
        table.getName(),
        names,
        target -> {
          try (TableRows rows = new TableRows(schema.getDatabase(), table);
              Statement insert =
                  archive.prepare(Text.format("INSERT INTO %s VALUES (%s)", target, parameters))) {
            forEachDeletedKey(
                migration,
                batch,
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
   * Adds the rows that the archive lacks; it has some if a restored headquarters repeats the
   * migration. Its columns are untyped, so values keep their storage class.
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
