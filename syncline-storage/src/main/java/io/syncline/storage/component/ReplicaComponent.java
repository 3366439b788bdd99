package io.syncline.storage.component;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.Optional;

/**
 * A feature that stores its own tables in {@code data.db}. Only its package names them in SQL. A
 * component has no state, and each method that writes needs the caller's transaction.
 */
public interface ReplicaComponent {
  List<ComponentTable> getTables();

  /** Creates the tables of a new replica. */
  void createTables(Database database);

  /** Converts the tables of a replica or snapshot that has the earlier {@code formatVersion}. */
  void upgradeTables(Database database, long formatVersion);

  /** Creates or replaces the views, once the tables of all components are current. */
  default void createViews(Database database) {}

  /** Removes what belongs to the site outside the tables that a snapshot omits. */
  default void clearSiteState(Database snapshot) {}

  /** Updates what depends on the rows that were copied to the snapshot of a subscription. */
  default void finishSubscriptionCopy(Database snapshot) {}

  /** Runs before salvage copies the tables of {@code source}, an earlier file of the same site. */
  default void prepareSalvage(Database source, Database target) {}

  /** Runs after the file was restored or salvaged, or a repair has created a dropped table. */
  default void finishRecovery(SiteContext site) {}

  /** Runs in the transaction that migrates the tables from {@code previous} to {@code catalog}. */
  default void recordMigration(
      Database database, Catalog previous, Catalog catalog, long nowMillis) {}

  /** Runs in a transaction that can change any row of {@code tables}, without an observer. */
  default void recordReset(SiteContext site, List<Table> tables, ResetCause cause) {}

  /**
   * Runs in a seal's transaction, before the outbox loses its records up to {@code lastSequence}.
   */
  default void prepareSeal(SiteContext site, long lastSequence) {}

  /** Runs outside a transaction after a merge or seal, and deletes rows in short transactions. */
  default void deleteExpiredRows(Database database) {}

  /** Returns the observer of one commit's rows, or empty if the site needs none. */
  Optional<MergeObserver> createObserver(MergeScope scope);

  /**
   * Examines merged or sealed {@code batches} before they are recorded as applied. It writes with
   * SQL to {@code site}, whose tables and row clocks may not show the batches yet.
   */
  default void recordBatches(SiteContext site, List<Batch> batches) {}

  /** Like {@link #recordBatches}, but only for merged batches, after they are recorded. */
  default void examineAppliedBatches(SiteContext site, List<Batch> batches) {}
}
