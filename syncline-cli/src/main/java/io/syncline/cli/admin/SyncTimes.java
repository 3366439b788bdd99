package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.sync.depot.RoundHistory;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.security.SiteIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a {@link RoundQuery} with a report whose size does not depend on the fleet's. */
final class SyncTimes {
  private static final long DEFAULT_PERIOD_MILLIS = Duration.ofDays(1).toMillis();
  private static final int CHART_INTERVAL_COUNT = 144;
  private static final Comparator<DeviceRound> SLOWEST_FIRST =
      Comparator.comparingInt((DeviceRound item) -> item.round().durationMillis()).reversed();

  private final RoundQuery query;
  private final long fromMillis;
  private final long toMillis;
  private final Map<Integer, String> namesBySiteId = new HashMap<>();
  private final Set<Integer> depotIds = new HashSet<>();
  private final Set<Integer> matchingSiteIds = new HashSet<>();

  private record DeviceRound(int siteId, Round round) {}

  SyncTimes(RoundQuery query, Instant time, List<FleetMember> members) {
    this.query = query;
    toMillis = query.toMillis().orElse(time.toEpochMilli());
    fromMillis = query.fromMillis().orElse(toMillis - DEFAULT_PERIOD_MILLIS);
    for (FleetMember member : members) {
      SiteIdentity identity = member.identity();
      namesBySiteId.put(identity.siteId(), identity.name());
      if (identity.role().isDepot()) {
        depotIds.add(identity.siteId());
      }
      if (identity.name().toLowerCase(Locale.ROOT).contains(query.searchText())) {
        matchingSiteIds.add(identity.siteId());
      }
    }
  }

  /** The percentiles, the chart's intervals and the table describe the same rounds. */
  Report createReport(Stream<RoundHistory> histories, RowOrders.Order order) {
    List<RoundHistory> deviceHistories =
        histories.filter(history -> !depotIds.contains(history.siteId())).toList();
    List<DeviceRound> rounds =
        deviceHistories.stream().flatMap(this::selectRounds).sorted(SLOWEST_FIRST).toList();
    RowOrders.Page<DeviceRound> page =
        order.selectPage("rounds", rounds, this::getRowKey, query.page());
    return describeDurations(rounds)
        .addField(
            "incomplete_device_count", deviceHistories.stream().filter(this::isIncomplete).count())
        .addField("from", Instant.ofEpochMilli(fromMillis))
        .addField("to", Instant.ofEpochMilli(toMillis))
        .addField("intervals", describeIntervals(rounds))
        .addField("order_id", order.getId())
        .addField("position_count", page.positionCount())
        .addField("rounds", page.rows().stream().map(this::describeRound).toList());
  }

  /** A device's row keeps its position when a slower round replaces the listed one. */
  private long getRowKey(DeviceRound item) {
    return ((long) item.siteId() << Integer.SIZE)
        | (query.listsAllRounds() ? Integer.toUnsignedLong(item.round().hashCode()) : 0);
  }

  /** Returns whether a round that {@code history} no longer has could change the report. */
  private boolean isIncomplete(RoundHistory history) {
    int slowestMillis =
        query.listsAllRounds()
            ? -1
            : selectRounds(history)
                .mapToInt(item -> item.round().durationMillis())
                .max()
                .orElse(-1);
    return (matchingSiteIds.contains(history.siteId())
            || history.rounds().stream()
                .anyMatch(round -> matchingSiteIds.contains(round.depotId())))
        && history.getMaxOmittedDurationMillis(fromMillis, getLimitMillis()) > slowestMillis;
  }

  /** Without a limit, the period includes the rounds of a depot whose clock is slightly ahead. */
  private long getLimitMillis() {
    return query.toMillis().orElse(Long.MAX_VALUE);
  }

  private Stream<DeviceRound> selectRounds(RoundHistory history) {
    long limitMillis = getLimitMillis();
    boolean isDeviceMatching = matchingSiteIds.contains(history.siteId());
    Stream<DeviceRound> rounds =
        history
            .streamDistinctRounds()
            .filter(round -> round.startMillis() >= fromMillis && round.startMillis() < limitMillis)
            .filter(round -> isDeviceMatching || matchingSiteIds.contains(round.depotId()))
            .map(round -> new DeviceRound(history.siteId(), round));
    return query.listsAllRounds() ? rounds : rounds.min(SLOWEST_FIRST).stream();
  }

  /** Describes each of the period's equal intervals in which a round has started. */
  private List<Report> describeIntervals(List<DeviceRound> rounds) {
    return rounds.stream()
        .collect(Collectors.groupingBy(this::getIntervalIndex, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(group -> describeDurations(group).addField("slowest", describeRound(group.get(0))))
        .toList();
  }

  private long getIntervalIndex(DeviceRound item) {
    return Math.min(
        CHART_INTERVAL_COUNT - 1,
        (item.round().startMillis() - fromMillis)
            * CHART_INTERVAL_COUNT
            / Math.max(1, toMillis - fromMillis));
  }

  private static Report describeDurations(List<DeviceRound> slowestFirst) {
    return new Report()
        .addField("count", slowestFirst.size())
        .addField("median_millis", findPercentile(slowestFirst, 50))
        .addField("p99_millis", findPercentile(slowestFirst, 99));
  }

  private static @Nullable Integer findPercentile(List<DeviceRound> slowestFirst, int percentile) {
    int count = slowestFirst.size();
    return count == 0
        ? null
        : slowestFirst
            .get(count - 1 - Percentiles.computeIndex(percentile, count))
            .round()
            .durationMillis();
  }

  private Report describeRound(DeviceRound item) {
    return new Report()
        .addField("name", getSiteName(item.siteId()))
        .addField("depot", getSiteName(item.round().depotId()))
        .addField("start_time", Instant.ofEpochMilli(item.round().startMillis()))
        .addField("duration_millis", item.round().durationMillis())
        .addField("is_interrupted", item.round().isInterrupted());
  }

  private String getSiteName(int siteId) {
    return namesBySiteId.getOrDefault(siteId, "site " + siteId);
  }
}
