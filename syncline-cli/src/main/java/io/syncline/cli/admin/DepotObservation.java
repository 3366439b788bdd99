package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.PartitionCoverage;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.feed.FeedStatus;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.RoundHistory;
import io.syncline.sync.depot.SiteStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a depot and its fleet at {@code time}, on the clock that the depots agree on. */
record DepotObservation(
    String siteName,
    Path siteDirectory,
    Instant time,
    DepotStats stats,
    ReplicaStatus replica,
    boolean isCaughtUp,
    List<FeedStatus> feeds,
    List<Report> quarantineGroups,
    List<String> unverifiedAuthors,
    List<FleetMember> members,
    List<PartitionCoverage> partitions,
    ViolationMonitor.@Nullable Result violations,
    boolean isViolationCheckPending) {
  private static final Duration STALE_AGE = Duration.ofDays(1);
  private static final List<Duration> SYNC_AGE_BOUNDS =
      List.of(Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(7));
  private static final int MAX_LISTED_REFUSAL_COUNT = 50;
  private static final int MAX_LISTED_GROUP_COUNT = 200;

  /** Returns the conditions that need an operator. */
  List<String> listProblems() {
    return Stream.concat(
            Stream.of(stats.problem(), violations == null ? null : violations.failure())
                .filter(Objects::nonNull),
            replica.drift().stream())
        .map(ProblemSummary::removeDetails)
        .toList();
  }

  Map<String, Number> countDevicesByVersion() {
    return new TreeMap<>(
        streamDevices()
            .map(FleetMember::lastSync)
            .map(sync -> sync == null ? "unknown" : String.valueOf(sync.schemaVersion()))
            .collect(Collectors.groupingBy(version -> version, Collectors.counting())));
  }

  /** Returns null unless the latest scan has succeeded. */
  @Nullable Long countViolations() {
    return violations == null || violations.failure() != null ? null : violations.countRows();
  }

  long countClockRefusedSites() {
    return members.stream()
        .filter(member -> !member.isRevoked() && member.isClockRefused())
        .count();
  }

  long countFleetConflicts() {
    return members.stream()
        .filter(member -> !member.isRevoked())
        .flatMap(member -> Stream.ofNullable(member.lastSync()))
        .mapToLong(SiteStatus.Sync::conflictCount)
        .sum();
  }

  /** Counts the sites whose last report says that their sync does not do its job. */
  long countSitesWithProblem() {
    return members.stream()
        .filter(member -> !member.isRevoked())
        .map(FleetMember::lastSync)
        .filter(sync -> sync != null && sync.problem() != null)
        .count();
  }

  long countStaleDevices() {
    return countStaleDevices(STALE_AGE);
  }

  private long countStaleDevices(Duration staleAge) {
    return streamDevices().filter(device -> device.isStaleSince(time.minus(staleAge))).count();
  }

  /** Returns the fields that {@code admin.js} reads. */
  Report createReport(DeviceQuery query, List<RoundHistory> histories, RowOrders orders) {
    Set<FleetMember> listedSites = new LinkedHashSet<>();
    members.stream()
        .filter(member -> member.identity().role().isDepot() && !member.isRevoked())
        .forEach(listedSites::add);
    List<FleetMember> refusedSites = listRefusedSites();
    listedSites.addAll(refusedSites);
    Report devicePages = new Report();
    RowOrders.Order order = orders.getOrder(query.orderId());
    query
        .selectDevices(this)
        .forEach(
            (filter, devices) -> {
              RowOrders.Page<FleetMember> page =
                  order.selectPage(
                      filter, devices, member -> member.identity().siteId(), query.page());
              listedSites.addAll(page.rows());
              devicePages.addField(
                  filter,
                  new Report()
                      .addField("count", devices.size())
                      .addField("position_count", page.positionCount())
                      .addField("site_ids", listSiteIds(page.rows())));
            });
    Set<String> unreachableNames = Set.copyOf(FleetHealth.listUnreachableDepots(this));
    return new Report()
        .addField("site", siteName)
        .addField("time", time)
        .addField("unready_reason", stats.unavailableReason())
        .addField("is_isolated", stats.isIsolated())
        .addField("problems", listProblems())
        .addField(
            "fleet_problems",
            FleetHealth.listChecks(this).stream()
                .filter(check -> check.count() > 0)
                .map(FleetHealth.Check::createReport)
                .toList())
        .addField("is_violation_check_pending", isViolationCheckPending)
        .addField(
            "violation_check_time",
            violations == null ? null : violations.time().minusMillis(stats.clockLeadMillis()))
        .addField("violation_count", countViolations())
        .addField(
            "violations",
            violations == null
                ? List.of()
                : violations.constraints().stream()
                    .map(DepotObservation::describeConstraint)
                    .toList())
        .addField("schema_version", replica.schemaVersion())
        .addField("device_connection_count", stats.deviceConnectionCount())
        .addField("unapplied_byte_count", stats.unappliedByteCount())
        .addField("dropped_value_count", replica.droppedValueCount())
        .addField("fleet_conflict_count", countFleetConflicts())
        .addField("quarantine", quarantineGroups.stream().limit(MAX_LISTED_GROUP_COUNT).toList())
        .addField("quarantine_group_count", quarantineGroups.size())
        .addField("device_count", streamDevices().count())
        .addField("stale_device_count", countStaleDevices(query.staleAge()))
        .addField(
            "holding_site_count",
            members.stream()
                .filter(member -> !member.isRevoked())
                .map(FleetMember::lastSync)
                .filter(sync -> sync != null && sync.quarantinedEditCount() > 0)
                .count())
        .addField("versions", describeVersions())
        .addField("device_pages", devicePages)
        .addField("order_id", order.getId())
        .addField("clock_refusal_site_ids", listSiteIds(refusedSites))
        .addField(
            "depots",
            stats.peers().stream()
                .map(
                    peer ->
                        describePeer(peer)
                            .addField("is_unreachable", unreachableNames.contains(peer.name())))
                .toList())
        .addField("partitions", partitions.stream().map(PartitionCoverage::createReport).toList())
        .addField(
            "sync_times",
            new SyncTimes(query.rounds(), time, members)
                .createReport(histories.stream(), orders.getOrder(query.rounds().orderId())))
        .addField("sites", listedSites.stream().map(DepotObservation::describeSite).toList());
  }

  private static Report describeSite(FleetMember member) {
    SiteStatus.Sync sync = member.lastSync();
    return member
        .createReport(ProblemSummary::removeDetails)
        .addField("site_id", member.identity().siteId())
        .addField("is_watching", sync != null && sync.isWatching())
        .addField("duration_millis", sync == null ? 0 : sync.durationMillis());
  }

  private static List<Integer> listSiteIds(List<FleetMember> sites) {
    return sites.stream().map(member -> member.identity().siteId()).toList();
  }

  /** Returns the sites that are still refused first, and then the latest refusals. */
  private List<FleetMember> listRefusedSites() {
    return members.stream()
        .filter(member -> !member.isRevoked() && member.lastRefusal() != null)
        .sorted(
            Comparator.comparing(FleetMember::isClockRefused)
                .thenComparingLong(
                    member -> Objects.requireNonNull(member.lastRefusal()).epochMillis())
                .reversed())
        .limit(MAX_LISTED_REFUSAL_COUNT)
        .toList();
  }

  /** Counts the sites of each schema version between the {@link #SYNC_AGE_BOUNDS}. */
  private List<Report> describeVersions() {
    Map<Integer, long[]> countsByVersion = new TreeMap<>(Comparator.reverseOrder());
    members.stream()
        .filter(member -> !member.isRevoked())
        .forEach(
            member -> {
              SiteStatus.Sync sync = member.lastSync();
              long ageMillis =
                  sync == null ? Long.MAX_VALUE : time.toEpochMilli() - sync.epochMillis();
              int ageIndex =
                  (int)
                      SYNC_AGE_BOUNDS.stream()
                          .filter(bound -> ageMillis >= bound.toMillis())
                          .count();
              long[] counts =
                  countsByVersion.computeIfAbsent(
                      sync == null ? -1 : sync.schemaVersion(),
                      unused -> new long[SYNC_AGE_BOUNDS.size() + 1]);
              counts[ageIndex]++;
            });
    List<Report> versions = new ArrayList<>();
    countsByVersion.forEach(
        (version, counts) ->
            versions.add(
                new Report()
                    .addField("schema_version", version < 0 ? null : version)
                    .addField("counts_by_age", Arrays.stream(counts).boxed().toList())));
    return versions;
  }

  private Stream<FleetMember> streamDevices() {
    return members.stream()
        .filter(member -> !member.isRevoked() && !member.identity().role().isDepot());
  }

  private static Report describeConstraint(Violations.ConstraintCount count) {
    return new Report()
        .addField("kind", count.kind())
        .addField("table", count.tableName())
        .addField("constraint", count.constraint())
        .addField("row_count", count.rowCount());
  }

  private static Report describePeer(DepotStats.Peer peer) {
    return new Report()
        .addField("name", peer.name())
        .addField("address", peer.address())
        .addField("is_connected", peer.isConnected())
        .addField("lag_entry_count", peer.isConnected() ? peer.lagEntryCount() : null);
  }
}
