package io.syncline.sync.connection;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.enrollment.ResidualBlock;
import java.util.Iterator;
import java.util.List;

/** Appends a publication to the chain. A repetition of one that is already there has no effect. */
final class MigrationChange implements ChainPublisher.Change {
  private final ControlStore store;
  private final Publication publication;
  private final Iterator<ResidualBlock> residualBlocks;

  MigrationChange(
      ControlStore store, Publication publication, Iterator<ResidualBlock> residualBlocks) {
    this.residualBlocks = residualBlocks;
    this.store = store;
    this.publication = publication;
  }

  @Override
  public boolean storeNextDependency(Authority authority) {
    if (!residualBlocks.hasNext()) {
      return false;
    }
    authority.storeResidualBlock(residualBlocks.next());
    return true;
  }

  @Override
  public boolean applyChange(ChainEntry.Builder entry, FleetView view) {
    Migration first = publication.getMigrations().get(0);
    int nextVersion = entry.getSchemaVersion() + 1;
    if (first.getVersion() == nextVersion) {
      Authority.setPublication(entry, publication);
      return true;
    }
    if (first.getVersion() > nextVersion) {
      throw new SynclineException(
          Text.format(
              "cannot publish %s at schema version %d; publish version %d first",
              first, entry.getSchemaVersion(), nextVersion));
    }
    // A migration's hash covers the earlier ones.
    List<Migration> published = store.listMigrations(first.getVersion() - 1);
    if (published.stream()
        .map(Migration::getHash)
        .noneMatch(publication.getLastMigration().getHash()::equals)) {
      throw new SynclineException(
          Text.format(
              "cannot publish %s: an earlier attempt or another copy of headquarters has published"
                  + " version %d as %s. Run migrate again to plan on top of it",
              first, first.getVersion(), published.get(0)));
    }
    return false;
  }
}
