package io.syncline.storage.drift;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.CommonHistory;
import io.syncline.storage.batch.Delivery;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.SchemaInspection;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Another replica of the fleet, or a snapshot, from which a repair reads the replicated values. */
final class ReferenceReplica implements AutoCloseable {
  private final Database database;
  private final Catalog catalog;
  private final List<Migration> migrations;
  private final Subscription subscription;
  private final Subscription siteSubscription;
  private final @Nullable CommonHistory history;
  private final Map<Integer, TableRows> rowsByTable = new HashMap<>();

  private ReferenceReplica(
      Database database,
      Catalog catalog,
      List<Migration> migrations,
      @Nullable CommonHistory history,
      Subscription siteSubscription) {
    this.siteSubscription = siteSubscription;
    subscription =
        history == null ? Subscription.ALL : new PartitionStore(database).getSubscription();
    this.history = history;
    this.database = database;
    this.catalog = catalog;
    this.migrations = migrations;
  }

  /** Returns a reference without tables, against which every local row is an edit. */
  static ReferenceReplica createEmpty() {
    return new ReferenceReplica(
        Database.createInMemory(), Catalog.EMPTY, List.of(), null, Subscription.ALL);
  }

  /** Opens one read snapshot of {@code file}, after checking that it can serve {@code site}. */
  static ReferenceReplica open(Path file, ReplicaSchema site, Predicate<Database> hasOldEditsOf) {
    Database database = Database.openReadOnly(file);
    try {
      database.executeScript("BEGIN");
      ReplicaFormat.checkFormat(database);
      ReplicaSchema schema = new ReplicaSchema(database, site.getSiteId(), site.getClock());
      int commonVersion = Math.min(schema.getVersion(), site.getVersion());
      if (schema.getSchemaHash(commonVersion) != site.getSchemaHash(commonVersion)) {
        throw new SynclineException(file + " belongs to another fleet; use a replica of this one");
      }
      Subscription subscription = new PartitionStore(site.getDatabase()).getSubscription();
      if (!subscription.covers(new PartitionStore(database).getSubscription())) {
        throw new IllegalArgumentException(file + " has a partition outside " + subscription);
      }
      if (new Outbox(database, site.getSiteId(), site.getClock()).getEditCount() > 0
          || !new SchemaInspection(database, schema.getCatalog()).getDrift().isEmpty()) {
        throw new SynclineException(
            file + " has unsent edits or schema drift; sync that site first");
      }
      if (schema.getVersion() < site.getVersion()) {
        throw new SynclineException(
            Text.format(
                "%s has schema version %d, and this site %d; unpin and sync that site, or use another reference",
                file, schema.getVersion(), site.getVersion()));
      }
      return new ReferenceReplica(
          database,
          schema.getCatalog(),
          schema.getMigrations().subList(0, schema.getVersion()),
          new CommonHistory(site.getDatabase(), database, hasOldEditsOf.test(database)),
          subscription);
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  Database getDatabase() {
    return database;
  }

  /** Returns the reference's version of the table, live or dropped, or null if {@link #isEmpty}. */
  @Nullable Table findTable(int tableId) {
    return catalog.findTable(tableId);
  }

  boolean isEmpty() {
    return catalog.getVersion() == 0;
  }

  /** Returns whether {@code key} is in a partition that the site holds and the reference lacks. */
  boolean lacksPartitionOf(Table table, RowKey key) {
    return !subscription.containsRow(table, key) && siteSubscription.containsRow(table, key);
  }

  /** Returns the row's timestamps and values, unless the reference has no such live table. */
  Optional<RowState> findRow(int tableId, RowKey key) {
    return Optional.ofNullable(findTable(tableId))
        .filter(table -> !table.isDropped())
        .map(table -> getRows(table).loadValues(key, new RowClocks(database).findClock(table, key)))
        .map(this::zeroCommonWrites);
  }

  /**
   * Returns the site's {@code row} without the timestamps that either replica may have collected.
   */
  RowState zeroCommonWrites(RowState row) {
    return history == null ? row : history.zeroCommonWrites(row);
  }

  Delivery findDelivery(Timestamp time) {
    return history == null ? Delivery.DATED : history.findDelivery(time);
  }

  /** Returns the migrations that the reference has applied. */
  List<Migration> getMigrations() {
    return migrations;
  }

  int getSchemaVersion() {
    return catalog.getVersion();
  }

  /**
   * Passes the keys of the reference's rows that the site's version of {@code table} can look up.
   */
  void forEachKey(Table table, Consumer<RowKey> consumer) {
    Table source = findTable(table.getId());
    if (source != null && !source.isDropped()) {
      RowRecovery.forEachKey(
          database,
          source,
          "1",
          key -> {
            if (key.getValues().size() <= table.getKeyColumns().size()) {
              consumer.accept(key);
            }
          });
    }
  }

  /** Takes a result of {@link #findTable}. */
  TableRows getRows(Table table) {
    return rowsByTable.computeIfAbsent(table.getId(), id -> new TableRows(database, table));
  }

  @Override
  public void close() {
    rowsByTable.values().forEach(TableRows::close);
    database.close();
  }
}
