package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** No depot completed a round. Local edits stay saved. */
public final class DepotUnreachableException extends SynclineException {
  private static final long serialVersionUID = 1;

  /** Takes the last failure of each address that was tried, and whether any depot answered. */
  DepotUnreachableException(String failures, boolean hasAnswer) {
    super(
        Text.format(
            hasAnswer
                ? "no depot completed the sync (%s); local edits are saved, so sync again when that is resolved"
                : "no depot is reachable (%s); local edits are saved, so check the network and sync again",
            failures));
  }
}
