package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sync.control.EnrolledSite;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.depot.RoundRecords;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An enrolled site, and its last report to a depot.
 *
 * @param isInterrupted whether a round or push that began after that report has not ended
 */
public record FleetMember(
    SiteIdentity identity,
    boolean isRevoked,
    boolean isVoter,
    SiteStatus.@Nullable Sync lastSync,
    @Nullable String depotName,
    SiteStatus.@Nullable ClockRefusal lastRefusal,
    Subscription subscription,
    boolean isInterrupted) {

  /** Returns every site that the depot {@code site} knows, in the order of enrollment. */
  public static List<FleetMember> readMembers(Site site) {
    Map<Integer, SiteStatus> statuses = new HashMap<>();
    FleetStatus.readSites(site).forEach(status -> statuses.put(status.siteId(), status));
    Map<Integer, Long> interruptionMillisById = new HashMap<>();
    RoundRecords.readHistories(site)
        .forEach(
            history ->
                interruptionMillisById.put(history.siteId(), history.getLastInterruptionMillis()));
    Set<Integer> voterIds = Set.copyOf(site.getControlStore().refreshView().getVoterIds());
    SiteNames names = new SiteNames(site);
    List<FleetMember> members = new ArrayList<>();
    for (EnrolledSite enrolled : site.getControlStore().listSites()) {
      int siteId = enrolled.identity().siteId();
      SiteStatus status = statuses.getOrDefault(siteId, new SiteStatus(siteId, null, null));
      SiteStatus.Sync sync = status.lastSync();
      String depotName = sync == null ? null : names.getName(sync.depotId());
      members.add(
          new FleetMember(
              enrolled.identity(),
              enrolled.isRevoked(),
              voterIds.contains(siteId),
              sync,
              depotName,
              status.lastRefusal(),
              site.getControlStore().getView().getSubscription(enrolled.identity()),
              interruptionMillisById.getOrDefault(siteId, 0L)
                  > (sync == null ? 0 : sync.epochMillis())));
    }
    return members;
  }

  /** Returns whether the site may hold work that it did before {@code cutoff}. */
  public boolean isUnsyncedSince(Instant cutoff) {

    return !isRevoked && (getPushedUntilMillis() < cutoff.toEpochMilli() || isPushRefused());
  }

  /** Returns whether the site has not reported since {@code cutoff}, or cannot push. */
  public boolean isStaleSince(Instant cutoff) {
    return lastSync == null || lastSync.epochMillis() < cutoff.toEpochMilli() || isPushRefused();
  }

  /** Returns the time before which depots have confirmed every edit of the site, or 0. */
  private long getPushedUntilMillis() {
    if (lastSync == null) {
      return 0;
    }
    Long unsentMillis = lastSync.oldestUnsentMillis();
    return unsentMillis == null
        ? lastSync.epochMillis()
        : Math.min(
            lastSync.epochMillis(),
            Math.max(Clock.MAX_SKEW_MILLIS, unsentMillis) - Clock.MAX_SKEW_MILLIS);
  }

  /** Returns whether the site can have unsent edits, or has not pushed since {@code cutoff}. */
  public boolean mayHaveUnsentEdits(Instant cutoff) {
    return hasReportedUnsentEdits() || isInterrupted || isClockRefused() || isUnsyncedSince(cutoff);
  }

  private boolean hasReportedUnsentEdits() {
    return lastSync != null && lastSync.pendingEditCount() > 0;
  }

  private boolean isPushRefused() {
    return lastSync != null && lastSync.pendingEditCount() > 0 && lastSync.problem() != null;
  }

  /** Returns whether the site is unrevoked and no sync has followed the last clock refusal. */
  public boolean isClockRefused() {
    return !isRevoked
        && lastRefusal != null
        && (lastSync == null || lastSync.epochMillis() < lastRefusal.epochMillis());
  }

  /** Returns every field. */
  public Report createReport() {
    return createReport(UnaryOperator.identity());
  }

  /**
   * Returns every field, with the site's problem and warning passed through {@code messageFilter}.
   */
  public Report createReport(UnaryOperator<String> messageFilter) {
    return new Report()
        .addField("name", identity.name())
        .addField("role", identity.role())
        .addField("is_revoked", isRevoked)
        .addField("is_voter", isVoter)
        .addField("partitions", StatusReport.listPartitionNames(subscription))
        .addField("release", readSync(SiteStatus.Sync::release))
        .addField("is_interrupted", isInterrupted)
        .addField("is_push_refused", isPushRefused())
        .addField("last_sync", readSync(sync -> Instant.ofEpochMilli(sync.epochMillis())))
        .addField(
            "pushed_until",
            getPushedUntilMillis() == 0 ? null : Instant.ofEpochMilli(getPushedUntilMillis()))
        .addField("depot", depotName)
        .addField("schema_version", readSync(SiteStatus.Sync::schemaVersion))
        .addField("pinned_version", readSync(SiteStatus.Sync::pinnedVersion))
        .addField("pending_edit_count", readPendingEditCount())
        .addField("quarantined_edit_count", readSync(SiteStatus.Sync::quarantinedEditCount))
        .addField("dropped_value_count", readSync(SiteStatus.Sync::droppedValueCount))
        .addField("conflict_count", readSync(SiteStatus.Sync::conflictCount))
        .addField(
            "problem",
            Optional.ofNullable(lastSync)
                .map(SiteStatus.Sync::problem)
                .map(messageFilter)
                .orElse(null))
        .addField(
            "warning",
            Optional.ofNullable(lastSync)
                .map(SiteStatus.Sync::warning)
                .map(messageFilter)
                .orElse(null))
        .addField("is_clock_refused", isClockRefused())
        .addField(
            "clock_refusal_time",
            lastRefusal == null ? null : Instant.ofEpochMilli(lastRefusal.epochMillis()))
        .addField("clock_offset_millis", lastRefusal == null ? null : lastRefusal.offsetMillis());
  }

  /** Returns the columns that fit a terminal. */
  public Report createSummary(boolean isPartitioned) {
    Report summary =
        new Report()
            .addField("name", identity.name())
            .addField("role", isVoter ? "depot, voter" : identity.role());
    if (isPartitioned) {
      summary.addField("partitions", subscription.isAll() ? "all" : subscription.getNames());
    }
    return summary
        .addField(
            "last_sync",
            lastSync == null ? "never" : Instant.ofEpochSecond(lastSync.epochMillis() / 1000))
        .addField("depot", depotName)
        .addField("release", readSync(SiteStatus.Sync::release))
        .addField("version", readSync(SiteStatus.Sync::schemaVersion))
        .addField("pin", readSync(SiteStatus.Sync::pinnedVersion))
        .addField("unsent", readPendingEditCount())
        .addField("held", readSync(SiteStatus.Sync::quarantinedEditCount))
        .addField("note", describeCondition());
  }

  /** A refused site cannot report its count, and an interrupted one has not. */
  private @Nullable Object readPendingEditCount() {
    return isClockRefused() || (isInterrupted && !hasReportedUnsentEdits())
        ? null
        : readSync(SiteStatus.Sync::pendingEditCount);
  }

  private @Nullable Object describeCondition() {
    if (isRevoked) {
      return "revoked";
    }
    Object problem = readSync(sync -> sync.problem() != null ? sync.problem() : sync.warning());
    if (lastRefusal == null || (problem != null && !isClockRefused())) {
      return problem == null && isInterrupted ? "its last sync has not finished" : problem;
    }
    return Text.format(
        "clock %s at %s: %s",
        isClockRefused() ? "refused" : "was refused",
        Instant.ofEpochSecond(lastRefusal.epochMillis() / 1000),
        TextFormat.formatClockOffset(lastRefusal.offsetMillis()));
  }

  private interface SyncField {
    @Nullable Object readField(SiteStatus.Sync sync);
  }

  private @Nullable Object readSync(SyncField field) {
    return lastSync == null ? null : field.readField(lastSync);
  }
}
