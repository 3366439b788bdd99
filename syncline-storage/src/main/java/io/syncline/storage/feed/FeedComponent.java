package io.syncline.storage.feed;

import static io.syncline.storage.component.ComponentTable.Policy.OMITTED_FROM_SNAPSHOT;
import static io.syncline.storage.component.ComponentTable.Policy.RECREATED_BY_REPAIR;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.component.ResetCause;
import io.syncline.storage.component.SiteContext;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The change feed. Its keys have three sources: the observer of merged and repaired rows, the
 * outbox, and the resets of whole tables.
 */
public final class FeedComponent implements ReplicaComponent {
  @Override
  public List<ComponentTable> getTables() {
    return List.of(
        describeTable(FeedStore.FEED_TABLE).withSalvage("the feeds"),
        describeTable(FeedStore.SELECTION_TABLE),
        describeTable(FeedCursors.TABLE),
        describeTable(FeedLog.COMMIT_TABLE),
        describeTable(FeedLog.BLOCK_TABLE));
  }

  private static ComponentTable describeTable(String name) {
    return ComponentTable.of(name, OMITTED_FROM_SNAPSHOT, RECREATED_BY_REPAIR);
  }

  @Override
  public void createTables(Database database) {
    FeedStore.createTables(database);
    FeedCursors.createTable(database);
    FeedLog.createTables(database);
  }

  /** A snapshot of version 5 can have the tables already. */
  @Override
  public void upgradeTables(Database database, long formatVersion) {
    createTables(database);
  }

  @Override
  public void clearSiteState(Database snapshot) {
    new FeedLog(snapshot).replaceView(/* hasFeed= */ false);
    FeedStore.disableListeners(snapshot);
    CatchUpState.finishCatchUp(snapshot);
  }

  @Override
  public void finishRecovery(SiteContext site) {
    new FeedStore(site).restartFeeds();
  }

  /** A column keeps its values as long as it has its id, unless an edit writes them. */
  @Override
  public void recordMigration(
      Database database, Catalog previous, Catalog catalog, long nowMillis) {
    FeedStore.followMigration(database, catalog);
    FeedRecorder.createRecorder(database, () -> nowMillis)
        .ifPresent(
            recorder ->
                recorder.recordReloads(
                    database,
                    catalog.getLiveTables().stream()
                        .filter(
                            table -> !hasSameDefinition(table, previous.findTable(table.getId())))
                        .toList(),
                    ReloadReason.MIGRATION));
  }

  private static boolean hasSameDefinition(Table table, @Nullable Table previous) {
    return previous != null
        && table.getName().equals(previous.getName())
        && table.getLiveColumns().equals(previous.getLiveColumns())
        && table.getKeyColumns().equals(previous.getKeyColumns());
  }

  @Override
  public void recordReset(SiteContext site, List<Table> tables, ResetCause cause) {
    createRecorder(site)
        .ifPresent(
            recorder ->
                recorder.recordReloads(
                    site.database(), tables, ReloadReason.valueOf(cause.name())));
  }

  @Override
  public void prepareSeal(SiteContext site, long lastSequence) {
    createRecorder(site)
        .ifPresent(
            recorder ->
                recorder.recordOutbox(site.database(), site.history().getCatalog(), lastSequence));
  }

  @Override
  public void deleteExpiredRows(Database database) {
    FeedStore.deleteExpiredCommits(database);
  }

  @Override
  public Optional<MergeObserver> createObserver(MergeScope scope) {
    return createRecorder(scope.site()).map(MergeObserver.class::cast);
  }

  private static Optional<FeedRecorder> createRecorder(SiteContext site) {
    return FeedRecorder.createRecorder(site.database(), site.clock()::getEpochMillis);
  }
}
