package io.syncline.sync.depot;

import io.syncline.sync.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a running depot.
 *
 * @param unavailableReason why the depot does not serve devices; null if it does
 * @param isIsolated whether the fleet has other depots and none of them is connected; at a regional
 *     depot, whether that holds for the holders of one of its partitions
 * @param problem a condition that needs an operator; null if there is none
 * @param maxWatcherLagMillis the longest time for which entries wait here for a watching device
 * @param logByteCount the size of the retained ranges
 * @param unappliedByteCount the part of the log that {@code data.db} does not reflect yet
 * @param streamCount the number of entries in the full version vector
 * @param peers every other unrevoked depot
 * @param recentRoundMillis the durations of the latest rounds that this depot served
 * @param clockLeadMillis this depot's time minus the time that the depots agree on
 */
public record DepotStats(
    @Nullable String unavailableReason,
    boolean isIsolated,
    @Nullable String problem,
    int deviceConnectionCount,
    int depotConnectionCount,
    long maxWatcherLagMillis,
    long logByteCount,
    long unappliedByteCount,
    int streamCount,
    Counters counters,
    List<Peer> peers,
    List<Long> recentRoundMillis,
    long clockLeadMillis) {
  public boolean isReady() {
    return unavailableReason == null;
  }

  /**
   * Totals since the depot started. Byte counts are frame sizes without TLS.
   *
   * @param acceptedEditCount edits appended to this depot's own stream
   * @param receivedEntryCount stream entries received from peers, duplicates included
   * @param controlByteCount bytes sent in frames that carry neither ranges nor pushes
   */
  public record Counters(
      long roundCount,
      long clockRefusalCount,
      long overloadRefusalCount,
      long acceptedBatchCount,
      long acceptedEditCount,
      long rejectedBatchCount,
      long appliedEditCount,
      long receivedEntryCount,
      long duplicateEntryCount,
      long receivedByteCount,
      long sentByteCount,
      long controlByteCount) {}

  /**
   * Another depot. Only neighbors are connected, so in a large fleet most are not.
   *
   * @param lastContactMillis when it was last connected; 0 if never since this depot started
   * @param lagEntryCount the entries that this depot has and the peer lacks; 0 if not connected
   */
  public record Peer(
      int siteId,
      String name,
      @Nullable Address address,
      boolean isConnected,
      long lastContactMillis,
      long lagEntryCount) {}
}
