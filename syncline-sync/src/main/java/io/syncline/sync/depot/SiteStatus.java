package io.syncline.sync.depot;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the depots know about one site. Times are those of the depot that the site contacted. */
public record SiteStatus(int siteId, @Nullable Sync lastSync, @Nullable ClockRefusal lastRefusal) {
  /**
   * The site's state at the end of its last round, or its last report if it stays connected.
   *
   * @param depotId the depot that served it; a depot reports itself
   * @param pinnedVersion null if the site is not pinned
   * @param problem why the site does not apply or push changes; null if it does
   * @param warning a finding about the site's file that does not stop its sync, or null
   * @param unreachableDepotIds of a depot: the neighbors that it fails to connect to
   * @param oldestUnsentMillis the site's time of its oldest unsent edit; 0 if that is unknown, null
   *     if it has none
   * @param isWatching whether it stayed connected, so that it can have synced since this report
   * @param hasFileWarning whether it has a warning about its rows or credentials
   */
  public record Sync(
      long epochMillis,
      int depotId,
      long durationMillis,
      int schemaVersion,
      @Nullable Integer pinnedVersion,
      long pendingEditCount,
      long quarantinedEditCount,
      long droppedValueCount,
      @Nullable String problem,
      @Nullable String warning,
      String release,
      List<Integer> unreachableDepotIds,
      long conflictCount,
      @Nullable Long oldestUnsentMillis,
      boolean isWatching,
      boolean hasFileWarning) {}

  /**
   * The site's last refusal for clock skew. It is over if {@code lastSync} is later.
   *
   * @param offsetMillis the site's time minus the depot's
   */
  public record ClockRefusal(long epochMillis, int depotId, long offsetMillis) {}
}
