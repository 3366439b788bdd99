package io.syncline.storage.migration;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.schema.SchemaObject;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The residual edits of a migration that an earlier release has published, and that headquarters
 * has not applied yet. They become its own edits in the transaction that applies that migration.
 */
public final class StagedEdits {
  /** The table ids of the statements that format version 1 staged in place of edits. */
  static final int STATEMENT_BEFORE_STEPS = -1;

  static final int STATEMENT_AFTER_STEPS = 0;

  private final Database database;

  public StagedEdits(Database database) {
    this.database = database;
  }

  /** {@code content} is a sequence of encoded {@link ResidualEdit}s. */
  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_staged_edit(
          id INTEGER PRIMARY KEY, version INTEGER NOT NULL, migration_hash BLOB NOT NULL,
          table_id INTEGER NOT NULL, content BLOB NOT NULL)
        """);
    ResidualBlocks.extendTable(database);
  }

  /** Converts the table of format version 1. */
  public static void upgradeTables(Database database) {
    createTables(database);
    database.execute(
        "INSERT INTO _syncline_staged_edit SELECT id, version, migration_hash, iif(position = 0, ?, ?), sql, NULL FROM _syncline_staged_statement",
        STATEMENT_BEFORE_STEPS,
        STATEMENT_AFTER_STEPS);
    database.executeScript("DROP TABLE _syncline_staged_statement");
  }

  boolean hasEdits(Migration migration) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash IS NULL",
            migration.getHash())
        != 0;
  }

  /** Deletes the edits of every attempt to publish {@code version}. */
  void deleteVersion(int version) {
    database.execute("DELETE FROM _syncline_staged_edit WHERE version = ?", version);
  }

  /** Deletes the edits of every attempt to publish a version up to {@code version}. */
  public void deleteThrough(int version) {
    database.execute("DELETE FROM _syncline_staged_edit WHERE version <= ?", version);
  }

  /**
   * Writes the edits into the tables and passes each to {@code recorder}. Capture must be
   * suspended. The edits include the effects of replicated triggers, so only local ones fire.
   */
  public void applyEdits(Migration migration, BiConsumer<Table, RowState> recorder) {
    if (!hasEdits(migration)) {
      return;
    }
    List<SchemaObject> triggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> object.isTrigger() && !object.isLocal())
            .filter(
                trigger -> migration.getCatalog().findLiveTable(trigger.tableName()).isPresent())
            .toList();
    triggers.forEach(trigger -> trigger.drop(database));
    UniqueEnforcement.suspendIndexes(database);
    for (Table table : migration.getCatalog().getLiveTables()) {
      ResidualEditWriter writer = new ResidualEditWriter(database, table);
      forEachBlock(
          migration,
          table.getId(),
          block -> {
            for (ByteReader reader = new ByteReader(block); reader.hasRemaining(); ) {
              ResidualEdit edit = ResidualEdit.decode(reader, table);
              if (writer.writeEdit(edit)) {
                recorder.accept(table, edit.toChange(table, Timestamp.ZERO));
              }
            }
          });
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  /** Runs the statements of format version 1 that have {@code tableId}, under capture. */
  void runStatements(Migration migration, int tableId) {
    forEachBlock(
        migration, tableId, sql -> database.executeScript(new String(sql, StandardCharsets.UTF_8)));
  }

  private void forEachBlock(Migration migration, int tableId, Consumer<byte[]> consumer) {
    database.forEachRow(
        "SELECT content FROM _syncline_staged_edit WHERE migration_hash = ? AND block_hash IS NULL AND table_id = ? ORDER BY id",
        row -> consumer.accept(row.getBytes(0)),
        migration.getHash(),
        tableId);
  }
}
