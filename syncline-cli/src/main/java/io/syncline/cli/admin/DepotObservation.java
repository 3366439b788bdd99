package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.SiteStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a depot and its fleet at {@code time}, on the clock that the depots agree on. */
record DepotObservation(
    String siteName,
    Instant time,
    DepotStats stats,
    ReplicaStatus replica,
    List<Report> quarantineGroups,
    List<String> unverifiedAuthors,
    List<FleetMember> members,
    ViolationMonitor.@Nullable Result violations,
    boolean isViolationCheckPending) {
  private static final Duration STALE_AGE = Duration.ofDays(1);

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
    return streamDevices().filter(device -> device.isUnsyncedSince(time.minus(STALE_AGE))).count();
  }

  /** Returns the fields that {@code admin.js} reads. */
  Report createReport() {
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
        .addField("quarantine", quarantineGroups)
        .addField("depots", stats.peers().stream().map(DepotObservation::describePeer).toList())
        .addField("sync_rounds", stats.recentRounds().stream().map(this::describeRound).toList())
        .addField(
            "sites",
            members.stream()
                .map(member -> member.createReport(ProblemSummary::removeDetails))
                .toList());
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

  private Report describeRound(DepotStats.Round round) {
    return new Report()
        .addField("end_time", Instant.ofEpochMilli(round.endMillis() - stats.clockLeadMillis()))
        .addField("duration_millis", round.durationMillis());
  }
}
