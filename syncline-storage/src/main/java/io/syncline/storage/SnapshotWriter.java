package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.localtrigger.ActionlessTriggers;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.report.SyncProblem;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.upgrade.RekeyedRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes a copy of a replica without anything that belongs to its site. */
final class SnapshotWriter {
  private SnapshotWriter() {}

  /**
   * Returns false if the copy has unsealed edits: its tables would then show values that its clocks
   * do not describe.
   *
   * <p>A page copy is faster than VACUUM and keeps the slack in the pages, without which the new
   * site's first merges split a page for nearly every row. The slack can hold remnants of the
   * site's own tables and of rows deleted before adoption, so it is erased.
   */
  static boolean tryWriteSnapshot(
      Database source,
      BiConsumer<Database, Path> copier,
      Path target,
      SnapshotFilter filter,
      int siteId,
      Clock clock) {
    try {
      Files.deleteIfExists(target);
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot replace %s: %s", target, e), e);
    }
    if (filter.subscription().isAll()) {
      copier.accept(source, target);
    } else if (!SubscriptionCopier.tryCopyReplica(source, target, filter.subscription(), clock)) {
      return false;
    }

    try (Database copy = Database.open(target, clock)) {
      copy.executeScript("PRAGMA synchronous = OFF"); // No snapshot is used after a restart.
      Outbox outbox = new Outbox(copy, siteId, clock);
      if (!outbox.isEmpty() || copy.queryLong("SELECT count(*) FROM _syncline_shadowed") > 0) {
        return false;
      }
      copy.runInTransaction(
          () -> {
            ReplicaSchema schema = new ReplicaSchema(copy, siteId, clock);
            removeSiteState(copy, schema, outbox);
            DroppedValueEraser.eraseValues(copy, schema, outbox, filter);
            ReplicaUpgrade.downgradeSnapshot(copy);
          });
    }
    eraseUnusedBytes(target, clock);
    return true;
  }

  /** No connection may have {@code file} open. It ends in rollback journal mode. */
  static void eraseUnusedBytes(Path file, Clock clock) {
    List<Integer> rootPageNumbers;
    try (Database copy = Database.open(file, clock)) {
      copy.executeScript("PRAGMA synchronous = OFF; PRAGMA journal_mode = DELETE");
      rootPageNumbers =
          copy.queryList(
              "SELECT rootpage FROM sqlite_schema WHERE rootpage > 0", row -> row.getInt(0));
    }
    PageScrubber.eraseUnusedBytes(file, rootPageNumbers);
  }

  /** DROP fails for a virtual table whose module or tokenizer only the application has. */
  private static void dropObject(Database copy, SchemaObject object) {
    try {
      object.drop(copy);
    } catch (StorageException e) {
      if (!e.isStatementError()
          || object.parseSql().getKind() != StatementKind.CREATE_VIRTUAL_TABLE) {
        throw e;
      }
      SchemaTable.editRows(
          copy,
          () ->
              copy.execute(
                  "DELETE FROM sqlite_schema WHERE type = 'table' AND name = ?", object.name()));
    }
  }

  private static void removeSiteState(Database copy, ReplicaSchema schema, Outbox outbox) {
    List<String> unreplicatedNames = schema.findUnreplicatedTables();
    // A virtual table needs its shadow tables until it is dropped.
    SchemaObject.readAll(copy).stream()
        .filter(
            object ->
                SqlText.isLocalName(object.name())
                    || (object.isTable() && unreplicatedNames.contains(object.name())))
        .sorted(
            Comparator.comparing(SchemaObject::isTable)
                .thenComparing(object -> !object.sql().startsWith("CREATE VIRTUAL")))
        .forEach(object -> dropObject(copy, object));
    new RekeyedRows(copy).clear();
    new SealedBatches(copy).clear();
    ReplicaComponents.clearSiteState(copy);
    new Differences(copy).clear();
    new LateEditQueue(copy).clear();
    outbox.clear();
    schema.clearSiteState();
    new SyncProblem("", false).storeProblem(copy);
    copy.execute(
        "DELETE FROM _syncline_meta WHERE name IN ('last_sync_millis', 'last_sync_depot')");
    ActionlessTriggers.clearNames(copy);
    // ANALYZE stores samples of index keys, which outlive their rows.
    copy.queryList(
            "SELECT name FROM sqlite_schema WHERE name GLOB 'sqlite_stat[234]'",
            row -> row.getString(0))
        .forEach(tableName -> copy.execute("DELETE FROM " + tableName));
  }
}
