package io.syncline.sync.control;

import java.util.BitSet;
import java.util.function.Consumer;

/**
 * A set of site ids that is stored in {@code control.db} and not replicated. Blocks on the file.
 */
public final class SiteIdSet {
  private final ControlStore store;
  private final String stateName;

  SiteIdSet(ControlStore store, String stateName) {
    this.store = store;
    this.stateName = stateName;
  }

  public BitSet readIds() {
    return BitSet.valueOf(store.readLocalState(stateName));
  }

  /** Costs one read if the set has {@code siteId}. */
  void addId(int siteId) {
    if (!readIds().get(siteId)) {
      updateIds(siteIds -> siteIds.set(siteId));
    }
  }

  public void updateIds(Consumer<BitSet> update) {
    store.callInTransaction(
        view -> {
          BitSet siteIds = readIds();
          update.accept(siteIds);
          store.writeLocalState(stateName, siteIds.toByteArray());
          return siteIds;
        });
  }
}
