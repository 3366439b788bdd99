package io.syncline.sync.depot;

import io.syncline.storage.log.VersionVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a running depot is with its background work.
 *
 * @param heads the heads of the log
 * @param applied the part of the log that {@code data.db} reflects
 * @param controlDigest equal at depots that hold the same control records
 * @param linkedDepotIds the connected neighbors
 * @param pendingWork what the depot will do without further input
 * @param problem a condition that needs an operator, and can block that work; null if there is none
 */
public record DepotProgress(
    int siteId,
    VersionVector heads,
    VersionVector applied,
    String controlDigest,
    List<Integer> linkedDepotIds,
    List<Work> pendingWork,
    @Nullable String problem) {

  /** A kind of background work. */
  public enum Work {
    /** Adopting the control records that another process has stored. */
    CONTROL,
    /** Logging the edits of the depot's own applications. */
    SEAL,
    MERGE,
    CORRECTION,
    /** First attempts to reach neighbors, and fetching what they had on connecting. */
    LINK
  }
}
