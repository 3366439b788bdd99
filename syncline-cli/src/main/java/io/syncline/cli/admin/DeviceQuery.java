package io.syncline.cli.admin;

import io.syncline.cli.report.FleetMember;
import io.syncline.core.util.Text;
import io.syncline.sync.depot.SiteStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The devices and rounds that the page shows, so that a response does not grow with the fleet.
 *
 * @param searchText a lower-case part of the name of a device or its depot
 * @param staleAge the age from which a device's last sync counts as stale
 * @param orderId the {@code order_id} of an earlier report whose order continues, or empty
 */
public record DeviceQuery(
    String searchText,
    Duration staleAge,
    Comparator<FleetMember> order,
    String orderId,
    TablePage page,
    RoundQuery rounds) {
  private static final Set<String> VERSION_FILTER_NAMES = Set.of("behind", "pinned");
  private static final Map<String, Comparator<FleetMember>> ORDERS =
      Map.ofEntries(
          Map.entry("name", Comparator.comparing(member -> member.identity().name())),
          Map.entry("last_sync", compareSyncs(SiteStatus.Sync::epochMillis)),
          Map.entry("duration_millis", compareSyncs(SiteStatus.Sync::durationMillis)),
          Map.entry("release", compareSyncs(SiteStatus.Sync::release)),
          Map.entry("depot", Comparator.comparing(DeviceQuery::getDepotName)),
          Map.entry("partitions", Comparator.comparing(member -> member.subscription().toString())),
          Map.entry("schema_version", compareSyncs(SiteStatus.Sync::schemaVersion)),
          Map.entry(
              "pinned_version",
              compareSyncs(sync -> Objects.requireNonNullElse(sync.pinnedVersion(), 0))),
          Map.entry("pending_edit_count", compareSyncs(SiteStatus.Sync::pendingEditCount)),
          Map.entry("quarantined_edit_count", compareSyncs(SiteStatus.Sync::quarantinedEditCount)),
          Map.entry("problem", Comparator.comparing(DeviceQuery::hasProblem)));

  /**
   * Parses the query of a URL, with the optional parameters {@code search}, {@code stale_hours},
   * {@code sort}, {@code order_id} and {@code page}, and those of {@link RoundQuery}.
   *
   * @throws IllegalArgumentException if a value is invalid
   */
  public static DeviceQuery parseQuery(String rawQuery) {
    QueryParameters parameters = new QueryParameters(rawQuery);
    String sort = parameters.getText("sort", "last_sync");
    Comparator<FleetMember> order = ORDERS.get(sort.replaceFirst("^-", ""));
    if (order == null) {
      throw new IllegalArgumentException(
          Text.format("sort=%s must be one of %s", sort, new TreeSet<>(ORDERS.keySet())));
    }
    return new DeviceQuery(
        parameters.getSearchText("search"),
        Duration.ofSeconds((long) (parameters.parseNumber("stale_hours", "24") * 3600)),
        sort.startsWith("-") ? order.reversed() : order,
        parameters.getText("order_id", ""),
        TablePage.parsePage(parameters, "page"),
        RoundQuery.parseQuery(parameters));
  }

  /**
   * Returns, by the name of each filter, the matching devices in order. The filters on the schema
   * version also match depots.
   */
  Map<String, List<FleetMember>> selectDevices(DepotObservation observation) {
    List<FleetMember> sites =
        observation.members().stream()
            .filter(
                member ->
                    (member.identity().name() + " " + getDepotName(member))
                        .toLowerCase(Locale.ROOT)
                        .contains(searchText))
            .sorted(order)
            .toList();
    List<FleetMember> devices =
        sites.stream().filter(member -> !member.identity().role().isDepot()).toList();
    Instant staleTime = observation.time().minus(staleAge);
    int latestVersion = observation.replica().latestSchemaVersion();
    Map<String, Predicate<FleetMember>> filters =
        Map.of(
            "all",
            member -> true,
            "stale",
            member -> member.isStaleSince(staleTime),
            "unsent",
            member -> member.mayHaveUnsentEdits(staleTime),
            "behind",
            testSync(sync -> sync.schemaVersion() < latestVersion),
            "quarantine",
            testSync(sync -> sync.quarantinedEditCount() > 0),
            "pinned",
            testSync(sync -> sync.pinnedVersion() != null),
            "problem",
            DeviceQuery::hasProblem);
    Map<String, List<FleetMember>> matches = new TreeMap<>();
    filters.forEach(
        (name, filter) ->
            matches.put(
                name,
                (VERSION_FILTER_NAMES.contains(name) ? sites : devices)
                    .stream().filter(filter.and(member -> !member.isRevoked())).toList()));
    matches.put("revoked", devices.stream().filter(FleetMember::isRevoked).toList());
    return matches;
  }

  private static <T extends Comparable<T>> Comparator<FleetMember> compareSyncs(
      Function<SiteStatus.Sync, T> key) {
    Comparator<SiteStatus.@Nullable Sync> order = Comparator.nullsFirst(Comparator.comparing(key));
    return (first, second) -> order.compare(first.lastSync(), second.lastSync());
  }

  private static Predicate<FleetMember> testSync(Predicate<SiteStatus.Sync> condition) {
    return member -> Optional.ofNullable(member.lastSync()).filter(condition).isPresent();
  }

  private static boolean hasProblem(FleetMember member) {
    return member.isClockRefused()
        || testSync(sync -> sync.problem() != null || sync.warning() != null).test(member);
  }

  private static String getDepotName(FleetMember member) {
    return Objects.requireNonNullElse(member.depotName(), "");
  }
}
