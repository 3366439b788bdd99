package io.syncline.storage.batch;

import static io.syncline.storage.component.ComponentTable.Policy.FILTERED_BY_SUBSCRIPTION;
import static io.syncline.storage.component.ComponentTable.Policy.RECREATED_BY_REPAIR;
import static io.syncline.storage.component.ComponentTable.Policy.WRITTEN_FOR_BATCHES;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Optional;

/**
 * The lists of late edits: the values of dropped columns, and the edits that a migration missed.
 */
public final class LateEditComponent implements ReplicaComponent {
  static final ComponentTable DROPPED_TABLE =
      ComponentTable.of(DroppedValues.DROPPED_TABLE, FILTERED_BY_SUBSCRIPTION, RECREATED_BY_REPAIR)
          .withSalvage("the list of dropped values")
          .withCounter(DroppedValues.COUNTER_NAME);
  static final ComponentTable MISSED_TABLE =
      ComponentTable.of(
              DroppedValues.MISSED_TABLE,
              FILTERED_BY_SUBSCRIPTION,
              RECREATED_BY_REPAIR,
              WRITTEN_FOR_BATCHES)
          .withSalvage("the list of edits that missed a migration")
          .withCounter(DroppedValues.COUNTER_NAME);
  private static final ComponentTable NOTICE_TABLE =
      ComponentTable.of(
          DroppedValues.NOTICE_TABLE,
          FILTERED_BY_SUBSCRIPTION,
          RECREATED_BY_REPAIR,
          WRITTEN_FOR_BATCHES);

  @Override
  public List<ComponentTable> getTables() {
    return List.of(DROPPED_TABLE, MISSED_TABLE, NOTICE_TABLE);
  }

  @Override
  public void createTables(Database database) {
    DroppedValues.createTables(database);
  }

  @Override
  public void upgradeTables(Database database, long formatVersion) {
    createTables(database);
  }

  @Override
  public void clearSiteState(Database snapshot) {
    snapshot.execute(
        "DELETE FROM _syncline_meta WHERE name = ?", DiscardedWriteStore.LOG_LOSS_CLOCK);
  }

  @Override
  public void finishSubscriptionCopy(Database snapshot) {
    new Metadata(snapshot)
        .setValue(
            DroppedValues.COUNTER_NAME,
            snapshot.queryLong(
                "SELECT count(*) + (SELECT count(*) FROM main._syncline_missed) FROM main._syncline_dropped"));
  }

  /** Unlike a plain copy of the tables, this also counts the values. */
  @Override
  public void prepareSalvage(Database source, Database target) {
    new DroppedValues(target).copyFrom(source);
  }

  @Override
  public Optional<MergeObserver> createObserver(MergeScope scope) {
    return Optional.of(new LateEditObserver(scope.site()));
  }

  @Override
  public void recordBatches(SiteContext site, List<Batch> batches) {
    new MissedEditStore(site.database(), site.siteId(), site.clock())
        .checkBatches(batches, site.history());
  }
}
