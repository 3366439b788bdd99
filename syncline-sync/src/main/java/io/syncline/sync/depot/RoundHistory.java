package io.syncline.sync.depot;

import io.syncline.sync.protocol.wire.RoundColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The retained rounds of one site, oldest first: its latest rounds, and the slowest round of each
 * of its latest UTC hours and days with a round.
 */
public record RoundHistory(int siteId, List<Round> rounds) {
  private static final int LATEST_ROUND_COUNT = 8;
  private static final int HOUR_COUNT = 12;
  private static final int DAY_COUNT = 8;

  private static final Comparator<Round> START_ORDER =
      Comparator.comparingLong(Round::startMillis)
          .thenComparingInt(Round::durationMillis)
          .thenComparingInt(Round::depotId);
  private static final Comparator<Round> DURATION_ORDER =
      Comparator.comparingInt(Round::durationMillis).thenComparing(START_ORDER);

  /**
   * A round whose end the site has reported to {@code depotId}.
   *
   * @param startMillis the depots' agreed time of that report, minus the duration
   * @param durationMillis measured by the site, on its monotonic clock
   */
  public record Round(long startMillis, int durationMillis, int depotId) {}

  /**
   * Selects the rounds to retain. A round that is omitted from a set is also omitted from every
   * superset, so depots reach the same history in any order of merging.
   */
  public static RoundHistory selectRounds(int siteId, Collection<Round> rounds) {
    return new RoundHistory(
        siteId,
        Stream.of(
                rounds.stream().distinct().sorted(START_ORDER.reversed()).limit(LATEST_ROUND_COUNT),
                selectSlowestRounds(rounds, Duration.ofHours(1), HOUR_COUNT),
                selectSlowestRounds(rounds, Duration.ofDays(1), DAY_COUNT))
            .flatMap(Function.identity())
            .distinct()
            .sorted(START_ORDER)
            .toList());
  }

  private static Stream<Round> selectSlowestRounds(
      Collection<Round> rounds, Duration interval, int intervalCount) {
    Map<Long, Round> slowestByInterval = new TreeMap<>(Comparator.reverseOrder());
    for (Round round : rounds) {
      slowestByInterval.merge(
          Math.floorDiv(round.startMillis(), interval.toMillis()),
          round,
          BinaryOperator.maxBy(DURATION_ORDER));
    }
    return slowestByInterval.values().stream().limit(intervalCount);
  }

  /** Returns no rounds if the lengths of {@code columns} differ. */
  static RoundHistory decodeColumns(int siteId, RoundColumns columns) {
    int roundCount = columns.getStartDeltaMillisCount();
    List<Round> rounds = new ArrayList<>(roundCount);
    if (columns.getDurationMillisCount() == roundCount
        && columns.getDepotIdsCount() == roundCount) {
      long startMillis = 0;
      for (int index = 0; index < roundCount; index++) {
        startMillis += columns.getStartDeltaMillis(index);
        rounds.add(
            new Round(startMillis, columns.getDurationMillis(index), columns.getDepotIds(index)));
      }
    }
    return new RoundHistory(siteId, rounds);
  }

  RoundColumns encodeColumns() {
    RoundColumns.Builder columns = RoundColumns.newBuilder();
    long previousMillis = 0;
    for (Round round : rounds) {
      columns
          .addStartDeltaMillis(round.startMillis() - previousMillis)
          .addDurationMillis(round.durationMillis())
          .addDepotIds(round.depotId());
      previousMillis = round.startMillis();
    }
    return columns.build();
  }
}
