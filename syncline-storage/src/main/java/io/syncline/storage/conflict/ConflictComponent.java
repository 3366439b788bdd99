package io.syncline.storage.conflict;

import static io.syncline.storage.component.ComponentTable.Policy.OMITTED_FROM_SNAPSHOT;
import static io.syncline.storage.component.ComponentTable.Policy.RECREATED_BY_REPAIR;
import static io.syncline.storage.component.ComponentTable.Policy.SHARED_DURING_LOAD;
import static io.syncline.storage.component.ComponentTable.Policy.WRITTEN_FOR_BATCHES;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.component.SiteContext;
import java.util.List;
import java.util.Optional;

/** The list of the site's own writes that have lost, and the evidence for its unsealed edits. */
public final class ConflictComponent implements ReplicaComponent {
  /** The list of conflicts. */
  public static final ComponentTable CONFLICT_TABLE =
      ComponentTable.of(
              Conflicts.TABLE,
              OMITTED_FROM_SNAPSHOT,
              RECREATED_BY_REPAIR,
              SHARED_DURING_LOAD,
              WRITTEN_FOR_BATCHES)
          .withSalvage("the list of conflicts");

  @Override
  public List<ComponentTable> getTables() {
    return List.of(CONFLICT_TABLE, ComponentTable.of(SeenRows.TABLE, OMITTED_FROM_SNAPSHOT));
  }

  @Override
  public void createTables(Database database) {
    Conflicts.createTables(database);
  }

  @Override
  public void upgradeTables(Database database, long formatVersion) {
    if (formatVersion == 1) {
      createTables(database);
    }
    if (formatVersion <= 4) {
      Acknowledgements.createTable(database);
      Acknowledgements.upgradeHints(database);
    }
  }

  @Override
  public void createViews(Database database) {
    Conflicts.createViews(database);
  }

  @Override
  public void clearSiteState(Database snapshot) {
    EditHorizons.clearRanges(snapshot);
  }

  @Override
  public Optional<MergeObserver> createObserver(MergeScope scope) {
    return Optional.of(new ConflictObserver(scope));
  }

  @Override
  public void examineAppliedBatches(SiteContext site, List<Batch> batches) {
    new MovedWrites(site.database(), site.siteId(), site.clock())
        .examineBatches(batches, site.history());
  }
}
