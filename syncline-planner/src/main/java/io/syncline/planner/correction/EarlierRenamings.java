package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ShadowFiles;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys that the corrections of earlier files have {@linkplain RunKeys renamed}. A later file
 * can compute such a key again for a reference, as with {@code min(id)}. That gives the natural
 * key, which this class replaces by the stored one.
 */
final class EarlierRenamings {
  private static final String CREATE_TABLE_SQL =
      """
      CREATE TABLE IF NOT EXISTS _syncline_renamed_key(version INTEGER, table_id INTEGER, natural_key INTEGER,
        stored_key INTEGER NOT NULL, PRIMARY KEY(version, table_id, natural_key)) WITHOUT ROWID""";

  private final Migration migration;
  private final CorrectionRecipe recipe;
  private final RowReader shadow;
  private final RowReader live;

  /** The stored keys that the file of {@code version} has in one table, by natural key. */
  private record Renaming(int version, int tableId, Map<Value, Value> storedKeys) {}

  /** A reference that the file has written in the row with {@code key}. */
  private record Reference(List<Value> key, Value value) {}

  /** {@code shadow} has the rows on which the file has run, and {@code live} is headquarters. */
  EarlierRenamings(Migration migration, CorrectionRecipe recipe, RowReader shadow, RowReader live) {
    this.migration = migration;
    this.recipe = recipe;
    this.shadow = shadow;
    this.live = live;
  }

  /** Replaces the renaming of {@code version}, which has stored keys by table and natural key. */
  static void storeRenaming(Database shadow, int version, Map<Integer, Map<Long, Long>> renaming) {
    shadow.runInTransaction(
        () -> {
          shadow.executeScript(CREATE_TABLE_SQL);
          shadow.execute("DELETE FROM _syncline_renamed_key WHERE version = ?", version);
          renaming.forEach(
              (tableId, keys) ->
                  keys.forEach(
                      (naturalKey, storedKey) ->
                          shadow.execute(
                              "INSERT INTO _syncline_renamed_key VALUES (?, ?, ?, ?)",
                              version,
                              tableId,
                              naturalKey,
                              storedKey)));
        });
  }

  /**
   * Copies the renamings from the shadows of the versions before {@code version}, which expire
   * first. Call it only with new late edits, so that the renamings fit the rows of {@code shadow}.
   */
  static void copyRenamings(Replica headquarters, int version, Database shadow) {
    ReplicaSchema schema = headquarters.getSchema();
    LateEditQueue queue = new LateEditQueue(headquarters.getDatabase());
    for (int earlierVersion : queue.listVersions()) {
      if (earlierVersion < version && queue.findGeneration(earlierVersion).orElse(0L) > 0) {
        Path file =
            new ShadowFiles(schema).getFile(schema.findMigration(earlierVersion).orElseThrow());
        tryReadRenaming(file, earlierVersion)
            .ifPresent(renaming -> storeRenaming(shadow, earlierVersion, renaming));
      }
    }
  }

  /** An unreadable shadow has no new edits, so it must not delay the runs of later versions. */
  private static Optional<Map<Integer, Map<Long, Long>>> tryReadRenaming(Path file, int version) {
    try (Database shadow = Database.openReadOnly(file)) {
      return Optional.of(readRenaming(shadow, version));
    } catch (StorageException e) {
      return Optional.empty();
    }
  }

  private static Map<Integer, Map<Long, Long>> readRenaming(Database shadow, int version) {
    Map<Integer, Map<Long, Long>> renaming = new HashMap<>();
    if (SchemaObject.find(shadow, "table", "_syncline_renamed_key").isPresent()) {
      shadow.forEachRow(
          "SELECT table_id, natural_key, stored_key FROM _syncline_renamed_key WHERE version = ?",
          row ->
              renaming
                  .computeIfAbsent(row.getInt(0), id -> new HashMap<>())
                  .put(row.getLong(1), row.getLong(2)),
          version);
    }
    return renaming;
  }

  /** Repairs the declared references in the file's result. Call it after {@link #storeRenaming}. */
  void repairReferences(Path resultFile, Clock clock) {
    Map<List<Integer>, Renaming> renamings = new LinkedHashMap<>();
    shadow
        .getDatabase()
        .forEachRow(
            "SELECT * FROM _syncline_renamed_key WHERE version < ?",
            row ->
                renamings
                    .computeIfAbsent(
                        List.of(row.getInt(0), row.getInt(1)),
                        ids -> new Renaming(ids.get(0), ids.get(1), new HashMap<>()))
                    .storedKeys
                    .put(row.getValue(2), row.getValue(3)),
            migration.getVersion());
    if (renamings.isEmpty()) {
      return;
    }
    try (Database result = Database.open(resultFile, clock)) {
      result.runInTransaction(
          () -> {
            RenamedResult.disableTriggersAndChecks(result);
            for (int tableId : recipe.writtenTableIds()) {
              Table table = migration.getCatalog().getTable(tableId);
              RenamedResult.readParentIds(result, migration.getCatalog(), table)
                  .forEach(
                      (columnId, parentId) ->
                          renamings.values().stream()
                              .filter(
                                  renaming ->
                                      renaming.tableId == parentId && isComputed(table, columnId))
                              .forEach(
                                  renaming ->
                                      repairColumn(
                                          result, table, table.getColumn(columnId), renaming)));
            }
          });
    } catch (StorageException e) {
      throw e.isStatementError()
          ? new SynclineException("a reference cannot get the key that its row has kept", e)
          : e;
    }
  }

  private boolean isComputed(Table table, int columnId) {
    return table.getCreatedVersion() == migration.getVersion()
        || RenamedResult.isAssigned(recipe, table, columnId);
  }

  /** Only a reference to a row that never existed shows that the column has natural keys. */
  private void repairColumn(Database result, Table table, Column column, Renaming renaming) {
    List<Reference> references = listReferences(result, table, column, renaming);
    if (references.stream().noneMatch(reference -> isOrphan(reference.value, renaming))) {
      return;
    }
    for (Reference reference : references) {
      RenamedResult.writeValue(
          result,
          table,
          reference.key,
          column,
          Objects.requireNonNull(renaming.storedKeys.get(reference.value)));
    }
  }

  /** Omits a reference that its row had before the file. */
  private List<Reference> listReferences(
      Database result, Table table, Column column, Renaming renaming) {
    List<Reference> references = new ArrayList<>();
    Table previousTable = shadow.getCatalog().findTable(table.getId());
    List<Integer> previousIds =
        previousTable == null
            ? List.of()
            : previousTable.getLiveColumns().stream()
                .filter(previous -> isSameName(previous.name(), column.name()))
                .map(Column::id)
                .toList();
    result.forEachRow(
        Text.format(
            "SELECT %s FROM %s",
            Stream.concat(Stream.of(column), table.getKeyColumns().stream())
                .map(selected -> quoteIdentifier(selected.name()))
                .collect(Collectors.joining(", ")),
            quoteIdentifier(table.getName())),
        row -> {
          Value value = row.getValue(0);
          if (renaming.storedKeys.containsKey(value)) {
            List<Value> key =
                IntStream.range(1, row.getColumnCount()).mapToObj(row::getValue).toList();
            if (key.contains(Value.NULL)) {
              return;
            }
            Map<Integer, Value> previous =
                shadow.readValues(new RowId(table.getId(), RowKey.of(table, key)));
            if (previousIds.stream().map(previous::get).noneMatch(value::equals)) {
              references.add(new Reference(key, value));
            }
          }
        });
    return references;
  }

  /** Returns whether no row has ever had {@code key}. */
  private boolean isOrphan(Value key, Renaming renaming) {
    RowId parent = new RowId(renaming.tableId, RowKey.ofFirstComponent(key));
    return !live.getCatalog().getTable(renaming.tableId).isDropped()
        && !live.containsRow(parent)
        && live.readClock(parent).deleteTime() == null;
  }
}
