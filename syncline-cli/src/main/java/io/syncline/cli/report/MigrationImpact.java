package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.sync.depot.SiteStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What new migrations mean for the other sites, according to their last reports. */
public final class MigrationImpact {
  private static final int MAX_NAME_COUNT = 5;

  private final List<FleetMember> members;
  private final Map<Integer, List<FleetMember>> membersByOlderVersion = new TreeMap<>();
  private final List<FleetMember> blockedMembers = new ArrayList<>();
  private final List<FleetMember> unsyncedMembers;
  private final int compatibleVersion;

  /**
   * Examines the unrevoked sites other than headquarters.
   *
   * @param history the published migrations
   * @param plans the new ones; at least one
   */
  public MigrationImpact(
      List<FleetMember> fleet, List<Migration> history, List<MigrationPlan> plans, Instant now) {
    members =
        fleet.stream()
            .filter(
                member ->
                    !member.isRevoked() && member.identity().siteId() != Migration.AUTHOR_SITE_ID)
            .toList();
    MigrationPlan lastPlan = plans.get(plans.size() - 1);
    int declaredVersion = lastPlan.migration().getHeader().compatibleVersion();
    boolean canUnblock = false;
    for (FleetMember member : members) {
      SiteStatus.Sync sync = member.lastSync();
      if (sync != null && sync.schemaVersion() < history.size()) {
        membersByOlderVersion
            .computeIfAbsent(sync.schemaVersion(), version -> new ArrayList<>())
            .add(member);
      }
      Integer pin = sync == null ? null : sync.pinnedVersion();
      if (pin != null
          && pin < lastPlan.migration().getVersion()
          && (declaredVersion == 0 || declaredVersion > findOldestApplication(pin, history))) {
        blockedMembers.add(member);
        canUnblock |= pin >= lastPlan.oldestCompatibleVersion();
      }
    }
    compatibleVersion = canUnblock ? lastPlan.oldestCompatibleVersion() : 0;
    unsyncedMembers =
        members.stream()
            .filter(member -> member.mayHaveUnsentEdits(now.minus(Duration.ofDays(1))))
            .toList();
  }

  /** A site reports its pin after compatible migrations have raised it. */
  private static int findOldestApplication(int pin, List<Migration> history) {
    int version =
        pin < 1 || pin > history.size() ? 0 : history.get(pin - 1).getHeader().compatibleVersion();
    return version == 0 ? pin : version;
  }

  /** Returns the lines to print after the plans; none if headquarters is alone. */
  public List<String> describeImpact() {
    if (members.isEmpty()) {
      return List.of();
    }
    List<String> lines =
        new ArrayList<>(
            List.of(
                "The fleet ("
                    + TextFormat.formatCount(members.size(), "other site")
                    + "), as last reported"));
    membersByOlderVersion.forEach(
        (version, sites) -> lines.add("  still on version " + version + ": " + formatNames(sites)));
    lines.add("  pinned, and can stop receiving new work: " + formatNames(blockedMembers));
    if (compatibleVersion != 0) {
      lines.add(
          Text.format(
              "  note: with PRAGMA syncline_compatible_from = %1$d in the last file, sites pinned to version %1$d or later keep receiving it",
              compatibleVersion));
    }
    lines.add("  with unsent edits, or without a push for a day: " + formatNames(unsyncedMembers));
    return lines;
  }

  public Report createReport() {
    return new Report()
        .addField("site_count", members.size())
        .addField(
            "older_versions",
            membersByOlderVersion.entrySet().stream()
                .map(
                    entry ->
                        new Report()
                            .addField("version", entry.getKey())
                            .addField("sites", listNames(entry.getValue())))
                .toList())
        .addField("blocked_sites", listNames(blockedMembers))
        .addField("unsynced_sites", listNames(unsyncedMembers));
  }

  private static List<String> listNames(List<FleetMember> sites) {
    return sites.stream().map(member -> member.identity().name()).toList();
  }

  private static String formatNames(List<FleetMember> sites) {
    return sites.isEmpty()
        ? "none"
        : Text.format(
            "%s (%s%s)",
            TextFormat.formatCount(sites.size(), "site"),
            String.join(", ", listNames(sites.subList(0, Math.min(sites.size(), MAX_NAME_COUNT)))),
            sites.size() > MAX_NAME_COUNT ? ", ..." : "");
  }
}
