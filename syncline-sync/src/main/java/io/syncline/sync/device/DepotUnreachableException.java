package io.syncline.sync.device;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;

/** No depot completed a round. Local edits stay saved. */
public final class DepotUnreachableException extends SynclineException {
  private static final long serialVersionUID = 1;

  /** Takes the last failure of each address that was tried, as one line of text. */
  DepotUnreachableException(String failures) {
    super(
        Text.format(
            "no depot is reachable (%s); local edits are saved, so check the network and sync again",
            failures));
  }
}
