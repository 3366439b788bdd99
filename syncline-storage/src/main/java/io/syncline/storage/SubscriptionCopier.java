package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.SubscribedRows;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Copies the part of a replica that a subscribed site may hold to a new file, from one read
 * snapshot.
 *
 * <p>Invariant: no value of another partition is ever written to that file. An internal table that
 * this class does not name is created empty, so a new one cannot disclose values.
 */
public final class SubscriptionCopier {
  /** They have no values of rows while there is no unsealed edit. */
  private static final List<String> WHOLE_TABLES =
      List.of(
          "_syncline_meta",
          "_syncline_migration",
          "_syncline_schema_object",
          "_syncline_schema_state",
          "_syncline_chain",
          "_syncline_confirmation",
          "_syncline_skipped",
          "_syncline_commit_point",
          "_syncline_outbox",
          "_syncline_outbox_state",
          "_syncline_trigger_probe");

  /** Their first two columns are a table id and a row key. */
  private static final List<String> ROW_TABLES =
      ReplicaComponents.listTableNames(
          ComponentTable.Policy.FILTERED_BY_SUBSCRIPTION,
          "_syncline_pending_update",
          "_syncline_shadowed");

  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Database source;

  /** It has the file of {@link #source} attached as {@code source}, at the same read snapshot. */
  private final Database target;

  private final Subscription subscription;

  private SubscriptionCopier(Database source, Database target, Subscription subscription) {
    this.source = source;
    this.target = target;
    this.subscription = subscription;
  }

  /**
   * Creates {@code targetFile}. Returns false, leaving no usable file, if {@code replica} has
   * unsealed edits.
   */
  static boolean tryCopyReplica(
      Database replica, Path targetFile, Subscription subscription, Clock clock) {
    return tryCopyReplica(replica, targetFile, subscription, clock, (target, catalog) -> {});
  }

  /** Calls {@code rowInserter} while the copy has its rows, and no indexes or triggers yet. */
  static boolean tryCopyReplica(
      Database replica,
      Path targetFile,
      Subscription subscription,
      Clock clock,
      BiConsumer<Database, Catalog> rowInserter) {
    try (Database source = Database.openReadOnly(replica.getFile());
        Database target = Database.createWithoutSchema(targetFile)) {
      for (String name : List.of("page_size", "auto_vacuum", "user_version", "application_id")) {
        target.executeScript(
            Text.format("PRAGMA %s = %d", name, source.queryLong("PRAGMA " + name)));
      }
      target.executeScript(
          "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY; PRAGMA ignore_check_constraints = ON");
      target.execute("ATTACH ? AS source", Database.toUri(replica.getFile()) + "?mode=ro");
      int siteId = (int) new Metadata(source).getLong(Replica.SITE_ID);
      SubscriptionCopier copier = new SubscriptionCopier(source, target, subscription);
      for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
        long dataVersion = replica.queryLong("PRAGMA data_version");
        Optional<Catalog> catalog =
            source.callInSnapshot(
                () ->
                    target.callInTransaction(
                        () -> {
                          target.queryLong("SELECT 1 FROM source._syncline_meta");
                          // Without a commit in between, both connections read the same snapshot.
                          return new Outbox(source, siteId, clock).isEmpty()
                                  && replica.queryLong("PRAGMA data_version") == dataVersion
                              ? Optional.of(
                                  copier.copyContents(
                                      new ReplicaSchema(source, siteId, clock), rowInserter))
                              : Optional.empty();
                        }));
        if (catalog.isPresent()) {
          target.executeScript("DETACH source");
          // The source's generated objects are not copied, because their definitions can contain
          // keys.
          target.runInTransaction(() -> Capture.installTriggers(target, catalog.get(), siteId));
          return true;
        }
      }
      return false;
    }
  }

  /**
   * Returns the file of {@code replica} if it has only partitions of {@code subscription}.
   * Otherwise copies the common ones to {@code copyFile}, and returns that.
   */
  public static Path selectPartitions(
      Database replica, Subscription subscription, Path copyFile, Clock clock) {
    Subscription held = new PartitionStore(replica).getSubscription();
    if (subscription.covers(held)) {
      return replica.getFile();
    }
    DatabaseFiles.deleteDatabase(copyFile);
    if (!tryCopyReplica(replica, copyFile, held.intersectWith(subscription), clock)) {
      throw new SynclineException(replica.getFile() + " has unsealed edits");
    }
    return copyFile;
  }

  public static Subscription readSubscription(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      return new PartitionStore(snapshot).getSubscription();
    }
  }

  /**
   * Reduces {@code snapshotFile} to {@code subscription}. Fails if it lacks one of those
   * partitions.
   */
  public static void restrictSnapshot(Path snapshotFile, Subscription subscription, Clock clock) {
    Subscription held = readSubscription(snapshotFile);
    if (held.equals(subscription)) {
      return;
    } else if (!held.covers(subscription)) {
      throw new SynclineException(
          Text.format(
              "the snapshot has only the partitions %s, and this site needs %s; write the snapshot on a depot that holds them",
              held, subscription));
    }
    ReplicaUpgrade.upgradeSnapshot(snapshotFile, clock);
    Path copyFile = Path.of(snapshotFile + ".restricted");
    DatabaseFiles.deleteDatabase(copyFile);
    try {
      try (Database snapshot = Database.open(snapshotFile, clock)) {
        if (!tryCopyReplica(snapshot, copyFile, subscription, clock)) {
          throw new MalformedDataException("a snapshot has unsealed edits");
        }
      }
      Files.move(copyFile, snapshotFile, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot replace %s: %s", snapshotFile, e), e);
    }
  }

  private Catalog copyContents(ReplicaSchema schema, BiConsumer<Database, Catalog> rowInserter) {
    Subscription held = new PartitionStore(source).getSubscription();
    if (!held.covers(subscription)) {
      throw new SynclineException(
          Text.format(
              "cannot copy the partitions %s from a replica that holds only %s",
              subscription, held));
    }
    Catalog catalog = schema.getCatalog();
    Set<String> replicatedKeys = new SchemaBaseline(source).readEntries().keySet();
    List<SchemaObject> objects =
        SchemaObject.readAll(source).stream()
            .filter(object -> replicatedKeys.contains(object.getKey()) || isInternal(object))
            .filter(object -> !SchemaBaseline.isCaptureObject(object.getKey()))
            .toList();
    objects.stream()
        .filter(SchemaObject::isTable)
        .map(table -> ExpressionRewrites.removeFallibleStrictOption(table.sql()))
        .forEach(target::executeScript);
    WHOLE_TABLES.forEach(name -> copyRows(name, "1"));
    new PartitionStore(target).setSubscription(subscription);
    for (Table table : catalog.getLiveTables()) {
      SubscribedRows rows = new SubscribedRows(table, subscription);
      copyRows(table.getName(), rows.formatCondition());
      new RowClockStore(target).copyClocks(rows, source);
    }
    if (SchemaObject.find(target, "table", "sqlite_sequence").isPresent()) {
      target.executeScript("DELETE FROM main.sqlite_sequence");
      copyRows("sqlite_sequence", "name IN (SELECT name FROM main.sqlite_schema)");
    }
    ROW_TABLES.forEach(name -> copyRowEntries(name, catalog));
    copyBatches();
    copyProgress();
    rowInserter.accept(target, catalog);
    objects.stream()
        .filter(SchemaObject::isIndex)
        .map(SchemaObject::sql)
        .forEach(target::executeScript);
    SchemaTable.editRows(
        target,
        () -> {
          target.execute("DELETE FROM main.sqlite_schema WHERE rootpage = 0");
          // A merged row can violate the STRICT type of a generated column.
          objects.stream()
              .filter(SchemaObject::isTable)
              .forEach(
                  table ->
                      target.execute(
                          "UPDATE main.sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                          table.sql(),
                          table.name()));
          objects.stream()
              .filter(object -> object.isView() || object.isTrigger())
              .forEach(
                  object ->
                      target.execute(
                          "INSERT INTO main.sqlite_schema VALUES (?, ?, ?, 0, ?)",
                          object.type(),
                          object.name(),
                          object.tableName(),
                          object.sql()));
        });
    Metadata metadata = new Metadata(target);
    metadata.setValue(
        "held_edit_count", target.queryLong("SELECT sum(edit_count) FROM main._syncline_held"));
    ReplicaComponents.ALL.forEach(component -> component.finishSubscriptionCopy(target));
    return catalog;
  }

  private static boolean isInternal(SchemaObject object) {
    return object.tableName().matches("_?syncline_.*")
        && !object.tableName().startsWith(SchemaObject.PREPARED_NAME_PREFIX);
  }

  private void copyRows(String tableName, String condition, Object... parameters) {
    List<String> columnNames =
        target.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')",
            row -> SqlText.quoteIdentifier(row.getString(0)),
            tableName);
    target.execute(
        Text.format(
            "INSERT OR FAIL INTO main.%1$s(%2$s) SELECT %2$s FROM source.%1$s AS t WHERE %3$s",
            SqlText.quoteIdentifier(tableName), String.join(", ", columnNames), condition),
        parameters);
  }

  private void copyRowEntries(String tableName, Catalog catalog) {
    source.forEachRow(
        "SELECT DISTINCT table_id, row_key FROM " + tableName,
        row -> {
          Table table = catalog.findTable(row.getInt(0));
          RowKey key = RowKey.fromBytes(row.getBytes(1));
          if (table != null && subscription.containsRow(table, key)) {

            target.execute(
                Text.format(
                    "INSERT INTO main.%1$s SELECT * FROM source.%1$s WHERE table_id = ? AND row_key = ?",
                    tableName),
                table.getId(),
                key.getBytes());
          }
        });
  }

  /** The vector covers the held batches, so no depot would send them again. */
  private void copyBatches() {
    new QuarantinedBatchStore(source).forEachBatch(batch -> copyBatch("_syncline_held", batch));
    new UnverifiedBatches(source)
        .listBatches()
        .forEach(batch -> copyBatch("_syncline_unverified", batch));
    copyRows(
        "_syncline_body",
        "body_id IN (SELECT body_id FROM main._syncline_held UNION SELECT body_id FROM main._syncline_unverified)");
    copyRows("_syncline_carrier", "hash IN (SELECT hash FROM main._syncline_held)");
    copyRows("_syncline_correction", "hash IN (SELECT hash FROM main._syncline_held)");
    // The source can await a batch of another partition, so the next replay decides again.
    target.execute("UPDATE main._syncline_held SET is_blocked = 0");
  }

  private void copyBatch(String tableName, Batch batch) {
    if (subscription.contains(batch.header().getPartitionId())) {
      copyRows(tableName, "hash = ?", batch.hash());
    }
  }

  private void copyProgress() {
    VersionVector vector = new AppliedBatches(source).getVector();
    AppliedBatches applied = new AppliedBatches(target);
    applied.advanceVector(vector.restrictTo(subscription));
    applied.retainChains(subscription);
    new CollectionCuts(target).retainPartitions(subscription);
    source.forEachRow(
        "SELECT stream_id FROM _syncline_announced_cut WHERE site_id = 0",
        row -> {
          if (subscription.contains(vector.getHead(row.getLong(0)).partitionId())) {
            copyRows("_syncline_announced_cut", "site_id = 0 AND stream_id = ?", row.getLong(0));
          }
        });
  }
}
