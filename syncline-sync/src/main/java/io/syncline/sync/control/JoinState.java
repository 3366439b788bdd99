package io.syncline.sync.control;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;

/**
 * What a site that has joined after a drop must not receive. It is in {@code control.db}, and
 * {@code data.db} has a copy, so that it survives the loss of either.
 */
public final class JoinState {
  /** The local state that has the filter of the site's snapshots. */
  public static final String ERASURE_NAME = "snapshot_erasure";

  private static final List<String> NAMES = List.of(ERASURE_NAME, OmittedBlocks.JOIN_VERSION);

  /** A snapshot can have the copy of another site. */
  private static final String SITE_ID = "join_state_site_id";

  private JoinState() {}

  public static void writeCopy(ControlStore store, Database replica) {
    Metadata metadata = new Metadata(replica);
    replica.runInTransaction(
        () -> {
          metadata.setValue(SITE_ID, store.getIdentity().siteId());
          NAMES.forEach(name -> metadata.setValue(name, store.readLocalState(name)));
        });
  }

  /** Restores the values that {@code store} lacks. */
  public static void restoreFromCopy(ControlStore store, Database replica) {
    if (new Metadata(replica).getLong(SITE_ID) != store.getIdentity().siteId()) {
      return;
    }
    for (String name : NAMES) {
      replica
          .queryFirst(
              "SELECT value FROM _syncline_meta WHERE name = ? AND length(value)",
              row -> row.getBytes(0),
              name)
          .filter(value -> store.readLocalState(name).length == 0)
          .ifPresent(value -> store.writeLocalState(name, value));
    }
  }
}
