package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.PartitionCoverage;
import io.syncline.core.util.Text;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.SiteStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which conditions of the fleet need an operator. The page and the metrics both use it. */
final class FleetHealth {
  static final String CONSTRAINT_CHECK_NAME = "violated_constraints";
  private static final int MAX_LISTED_SUBJECT_COUNT = 5;

  /** A running depot reports every five minutes. */
  private static final Duration MAX_DEPOT_SILENCE = Duration.ofMinutes(11);

  private FleetHealth() {}

  /**
   * One condition, which is healthy if it has no subjects.
   *
   * @param subjects the affected sites or constraints
   */
  record Check(String name, String title, String nextStep, List<String> subjects) {
    int count() {
      return subjects.size();
    }

    Report createReport() {
      return new Report()
          .addField("check", name)
          .addField("title", title)
          .addField("count", count())
          .addField("subjects", subjects.stream().limit(MAX_LISTED_SUBJECT_COUNT).toList())
          .addField("next_step", nextStep);
    }
  }

  /** Returns every check, the most urgent first. */
  static List<Check> listChecks(DepotObservation observation) {
    DepotStats stats = observation.stats();
    List<FleetMember> others =
        observation.members().stream()
            .filter(
                member -> !member.isRevoked() && !getName(member).equals(observation.siteName()))
            .toList();
    List<String> ownProblems = new ArrayList<>(observation.listProblems());
    Optional.ofNullable(stats.unavailableReason()).ifPresent(ownProblems::add);
    if (stats.isIsolated()) {
      ownProblems.add("it reaches no other depot");
    }
    String directory = quoteArgument(observation.siteDirectory().toString());
    return List.of(
        new Check(
            "this_depot",
            "Problems of this depot",
            Text.format(
                "Run 'syncline status %s' here and follow its message. The directory logs/ of this site has the details.",
                directory),
            ownProblems),
        new Check(
            "unreachable_depots",
            "Unreachable depots",
            "Start the depot's server and check its network. If it is lost for good, revoke it as the runbook describes.",
            listUnreachableDepots(observation)),
        new Check(
            "failing_depots",
            "Depots that cannot sync or merge",
            "In the depot's directory, run 'syncline status .' and follow its message.",
            listProblems(others, true)),
        new Check(
            "under_replicated_partitions",
            "Partitions with fewer than three holders",
            "Enroll and start further depots that hold them. Headquarters counts as one holder.",
            PartitionCoverage.listUnderReplicatedNames(observation.partitions())),
        new Check(
            "pinned_depots",
            "Pinned depots that hold edits back",
            "In the depot's directory, run 'syncline unpin .' once its application supports the new schema.",
            observation.members().stream()
                .filter(member -> member.identity().role().isDepot() && isPinHoldingEdits(member))
                .map(FleetHealth::getName)
                .toList()),
        new Check(
            "pinned_devices",
            "Pinned devices that hold back other sites' edits",
            "Update the device's application, then run 'syncline pin' or 'syncline unpin' there. Until then it shows none of those edits.",
            others.stream()
                .filter(member -> !member.identity().role().isDepot() && isPinHoldingEdits(member))
                .map(FleetHealth::getName)
                .toList()),
        new Check(
            "failing_devices",
            "Devices whose last sync was incomplete",
            "In the device's directory, run 'syncline sync .' and follow its message. Their edits are saved.",
            listProblems(others, false)),
        new Check(
            "damaged_files",
            "Sites with differing or recently repaired rows, or whose credentials are in use twice",
            "In the site's directory, run 'syncline status .' and follow its warnings.",
            listWarnings(observation, true)),
        new Check(
            "site_warnings",
            "Sites with other warnings",
            "In the site's directory, run 'syncline status .' and follow its warnings.",
            listWarnings(observation, false)),
        new Check(
            "unreleased_edits",
            "Sites with edits that only a revoked depot had",
            "In headquarters' directory, review them with 'syncline quarantine .', and apply them with --release.",
            observation.unverifiedAuthors()),
        new Check(
            "refused_clocks",
            "Sites refused for a wrong clock",
            "Set the clock there, then sync again. Their edits are saved.",
            others.stream().filter(FleetMember::isClockRefused).map(FleetHealth::getName).toList()),
        new Check(
            CONSTRAINT_CHECK_NAME,
            "Constraints that merged rows break",
            Text.format(
                "Run 'syncline violations %s' here to list the rows, then edit or delete them on any site.",
                directory),
            Stream.ofNullable(observation.violations())
                .flatMap(result -> result.constraints().stream())
                .map(count -> count.tableName() + ": " + count.constraint())
                .toList()));
  }

  /** Quotes {@code argument} for a POSIX shell, unless no shell interprets its characters. */
  private static String quoteArgument(String argument) {
    return argument.matches("[\\w/.:-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'";
  }

  private static List<String> listWarnings(DepotObservation observation, boolean hasFileWarning) {
    return observation.members().stream()
        .filter(member -> !member.isRevoked())
        .flatMap(
            member ->
                Optional.ofNullable(member.lastSync())
                    .filter(sync -> sync.hasFileWarning() == hasFileWarning)
                    .map(SiteStatus.Sync::warning)
                    .map(ProblemSummary::removeDetails)
                    .map(warning -> getName(member) + ": " + warning)
                    .stream())
        .toList();
  }

  /** Most depots are not this one's neighbors, so their own neighbors report their loss. */
  static List<String> listUnreachableDepots(DepotObservation observation) {
    long cutoffMillis = observation.time().minus(MAX_DEPOT_SILENCE).toEpochMilli();
    Set<Integer> reportingIds = new HashSet<>();
    Set<Integer> suspectedIds = new HashSet<>();
    for (FleetMember member : observation.members()) {
      SiteStatus.Sync sync = member.lastSync();
      if (sync != null && sync.epochMillis() >= cutoffMillis) {
        reportingIds.add(member.identity().siteId());
        suspectedIds.addAll(sync.unreachableDepotIds());
      }
    }
    return observation.stats().peers().stream()
        .filter(peer -> !peer.isConnected())
        .filter(
            peer -> suspectedIds.contains(peer.siteId()) || !reportingIds.contains(peer.siteId()))
        .map(DepotStats.Peer::name)
        .toList();
  }

  private static List<String> listProblems(List<FleetMember> members, boolean isDepot) {
    return members.stream()
        .filter(member -> member.identity().role().isDepot() == isDepot)
        .flatMap(
            member ->
                Optional.ofNullable(member.lastSync())
                    .map(SiteStatus.Sync::problem)
                    .map(ProblemSummary::removeDetails)
                    .map(problem -> getName(member) + ": " + problem)
                    .stream())
        .toList();
  }

  private static boolean isPinHoldingEdits(FleetMember member) {
    SiteStatus.Sync sync = member.lastSync();
    return !member.isRevoked()
        && sync != null
        && sync.pinnedVersion() != null
        && sync.quarantinedEditCount() > 0;
  }

  private static String getName(FleetMember member) {
    return member.identity().name();
  }
}
