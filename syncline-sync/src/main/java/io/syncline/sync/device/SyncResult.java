package io.syncline.sync.device;

import io.syncline.sync.runtime.Address;
import org.jspecify.annotations.Nullable;

/**
 * A finished round: the site's edits are fsynced on the depot, and everything that the depot had at
 * the start is applied or held, unless {@code pullProblem} says otherwise. The counts include
 * attempts on other depots.
 *
 * @param isIsolated whether the depot reached none of the other depots
 * @param pulledEditCount the edits handed to the merge, held ones and duplicates included
 * @param conflictCount the rows of {@code syncline_conflicts}, from this round and earlier ones
 * @param isSnapshotLoaded whether a snapshot replaced all or part of the log
 * @param pullProblem why received changes are not applied, with the remedy; null if there is none
 */
public record SyncResult(
    String depotName,
    Address depotAddress,
    boolean isIsolated,
    long pushedEditCount,
    long pulledEditCount,
    long sentByteCount,
    long receivedByteCount,
    int initialSchemaVersion,
    int schemaVersion,
    long quarantinedEditCount,
    long conflictCount,
    boolean isSnapshotLoaded,
    long durationMillis,
    @Nullable String pullProblem) {}
