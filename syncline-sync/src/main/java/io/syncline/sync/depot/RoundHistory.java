package io.syncline.sync.depot;

import io.syncline.sync.protocol.wire.RoundColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
          .thenComparingInt(Round::depotId)
          .thenComparing(Round::isInterrupted);
  private static final Comparator<Round> DURATION_ORDER =
      Comparator.comparingInt(Round::durationMillis).thenComparing(START_ORDER);

  /**
   * A round with the depot {@code depotId}.
   *
   * @param startMillis the depots' agreed time of its end, minus the duration
   * @param durationMillis measured on a monotonic clock: the site's, or the depot's if interrupted
   * @param isInterrupted whether the connection ended before the site had reported. With a duration
   *     of 0, the entry is no round and only marks a push that was unfinished at that time.
   */
  public record Round(long startMillis, int durationMillis, int depotId, boolean isInterrupted) {
    public Round(long startMillis, int durationMillis, int depotId) {
      this(startMillis, durationMillis, depotId, false);
    }

    private boolean containsTime(long epochMillis) {
      return epochMillis >= startMillis && epochMillis <= startMillis + durationMillis;
    }
  }

  /** Omits each interrupted connection of a round that the site completed on another one. */
  public Stream<Round> streamDistinctRounds() {
    return rounds.stream()
        .filter(round -> !round.isInterrupted() || round.durationMillis() > 0)
        .filter(
            round ->
                !round.isInterrupted()
                    || rounds.stream()
                        .noneMatch(
                            other ->
                                !other.isInterrupted() && other.containsTime(round.startMillis())));
  }

  /** Returns the start of the latest interrupted round or unfinished push, or 0. */
  public long getLastInterruptionMillis() {
    return rounds.stream()
        .filter(Round::isInterrupted)
        .mapToLong(Round::startMillis)
        .max()
        .orElse(0);
  }

  /**
   * Returns an upper bound on the duration of the rounds that started in the period and are no
   * longer retained; -1 if there can be none.
   *
   * @param toMillis exclusive
   */
  public int getMaxOmittedDurationMillis(long fromMillis, long toMillis) {
    if (rounds.size() < LATEST_ROUND_COUNT) {
      return -1;
    }
    long endMillis =
        Math.min(toMillis, rounds.get(rounds.size() - LATEST_ROUND_COUNT).startMillis());
    return fromMillis >= endMillis
        ? -1
        : Math.min(
            getMaxDurationMillis(fromMillis, endMillis, Duration.ofHours(1), HOUR_COUNT),
            getMaxDurationMillis(fromMillis, endMillis, Duration.ofDays(1), DAY_COUNT));
  }

  /** Bounds the durations in a period by the slowest rounds of the intervals that overlap it. */
  private int getMaxDurationMillis(
      long fromMillis, long toMillis, Duration interval, int intervalCount) {
    List<Round> slowestRounds = selectSlowestRounds(rounds, interval, intervalCount).toList();
    long firstIndex = getIntervalIndex(fromMillis, interval);
    long lastIndex = getIntervalIndex(toMillis - 1, interval);
    if (slowestRounds.size() == intervalCount
        && firstIndex
            < getIntervalIndex(slowestRounds.get(intervalCount - 1).startMillis(), interval)) {
      return Integer.MAX_VALUE;
    }
    return slowestRounds.stream()
        .filter(round -> getIntervalIndex(round.startMillis(), interval) >= firstIndex)
        .filter(round -> getIntervalIndex(round.startMillis(), interval) <= lastIndex)
        .mapToInt(Round::durationMillis)
        .max()
        .orElse(-1);
  }

  private static long getIntervalIndex(long epochMillis, Duration interval) {
    return Math.floorDiv(epochMillis, interval.toMillis());
  }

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
          getIntervalIndex(round.startMillis(), interval),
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
      Set<Integer> interruptedIndexes = Set.copyOf(columns.getInterruptedIndexesList());
      long startMillis = 0;
      for (int index = 0; index < roundCount; index++) {
        startMillis += columns.getStartDeltaMillis(index);
        rounds.add(
            new Round(
                startMillis,
                columns.getDurationMillis(index),
                columns.getDepotIds(index),
                interruptedIndexes.contains(index)));
      }
    }
    return new RoundHistory(siteId, rounds);
  }

  RoundColumns encodeColumns() {
    RoundColumns.Builder columns = RoundColumns.newBuilder();
    long previousMillis = 0;
    for (Round round : rounds) {
      if (round.isInterrupted()) {
        columns.addInterruptedIndexes(columns.getDepotIdsCount());
      }
      columns
          .addStartDeltaMillis(round.startMillis() - previousMillis)
          .addDurationMillis(round.durationMillis())
          .addDepotIds(round.depotId());
      previousMillis = round.startMillis();
    }
    return columns.build();
  }
}
