package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.storage.log.SiteRecordStore;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.protocol.wire.RoundColumns;
import io.syncline.sync.protocol.wire.SiteRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundRecordsTest {
  private static final int SITE_ID = 41_000;
  private static final int DEPOT_ID = 1_000;
  private static final long START_MILLIS = Instant.parse("2020-01-06T08:00:00Z").toEpochMilli();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private StreamLog log;

  @BeforeEach
  void openLog(@TempDir Path directory) {
    log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM);
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void boundsTheDurationsOfOmittedRoundsInAnyPeriod() {
    SplittableRandom random = new SplittableRandom(1);
    int omittedCount = 0;
    for (int historyIndex = 0; historyIndex < 2000; historyIndex++) {
      long spanMillis = 60_000L << random.nextInt(16);
      List<Round> rounds =
          random
              .longs(random.nextInt(1, 60), START_MILLIS, START_MILLIS + spanMillis)
              .mapToObj(
                  millis -> new Round(millis, random.nextInt(9000), DEPOT_ID, random.nextBoolean()))
              .toList();
      RoundHistory history = RoundHistory.selectRounds(1, rounds);
      assertThat(RoundHistory.decodeColumns(1, history.encodeColumns())).isEqualTo(history);
      long fromMillis = START_MILLIS + random.nextLong(spanMillis);
      long toMillis = fromMillis + random.nextLong(spanMillis);
      for (Round round : rounds) {
        if (round.startMillis() >= fromMillis
            && round.startMillis() < toMillis
            && !history.rounds().contains(round)) {
          omittedCount++;
          assertThat(history.getMaxOmittedDurationMillis(fromMillis, toMillis))
              .isGreaterThanOrEqualTo(round.durationMillis());
        }
      }
    }
    assertThat(omittedCount).isPositive();
  }

  @Test
  void omitsInterruptedConnectionOfCompletedRound() {
    Round complete = new Round(START_MILLIS, 5000, DEPOT_ID);
    Round firstConnection = new Round(START_MILLIS + 100, 1000, DEPOT_ID, true);
    Round interrupted = new Round(START_MILLIS + 6000, 1000, DEPOT_ID, true);
    RoundHistory history =
        RoundHistory.selectRounds(1, List.of(complete, firstConnection, interrupted));
    assertThat(history.streamDistinctRounds()).containsExactly(complete, interrupted);
    assertThat(history.getLastInterruptionMillis()).isEqualTo(START_MILLIS + 6000);
  }

  @Test
  void retainsEightMorningsOfDeviceThatSyncsEveryMinute() {
    List<SiteRecord> updates = new ArrayList<>();
    for (long millis = 0; millis < 9.5 * DAY_MILLIS; millis += 60_000) {
      int durationMillis = millis % DAY_MILLIS == 0 ? 90_000 : 200;
      updates.add(createUpdate(new Round(START_MILLIS + millis, durationMillis, DEPOT_ID)));
    }
    mergeUpdates(updates);

    assertThat(readRounds()).filteredOn(round -> round.durationMillis() == 90_000).hasSize(8);
    assertThat(readStoredRecord().encoded().size()).isLessThan(300);
  }

  @Test
  void mergesRoundsInAnyOrderToSelectionFromAllOfThem() {
    Random random = new Random(1);
    List<Round> rounds = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      rounds.add(
          new Round(
              START_MILLIS + random.nextLong(12 * DAY_MILLIS), random.nextInt(20), index % 3));
    }
    List<SiteRecord> updates = rounds.stream().map(RoundRecordsTest::createUpdate).toList();

    assertThat(mergeUpdates(updates)).isTrue();
    assertThat(readRounds()).isEqualTo(RoundHistory.selectRounds(SITE_ID, rounds).rounds());
    assertThat(mergeUpdates(updates)).as("a repeated round changes the record").isFalse();
  }

  @Test
  void returnsUnionToSenderThatLacksRound() {
    mergeUpdates(List.of(createUpdate(new Round(START_MILLIS, 1, DEPOT_ID))));
    assertThat(readStoredRecord().sourceId()).isEqualTo(DEPOT_ID);

    mergeUpdates(List.of(createUpdate(new Round(START_MILLIS + 1, 1, DEPOT_ID))));
    assertThat(readStoredRecord().sourceId()).isNotEqualTo(DEPOT_ID);
  }

  @Test
  void ignoresFutureRoundAndColumnsOfUnequalLength() {
    SiteRecord future = createUpdate(new Round(Long.MAX_VALUE, 1, DEPOT_ID));
    SiteRecord malformed =
        future.toBuilder().setRounds(RoundColumns.newBuilder().addStartDeltaMillis(1)).build();

    assertThat(mergeUpdates(List.of(future, malformed))).isFalse();
  }

  private static SiteRecord createUpdate(Round round) {
    return RoundRecords.encodeRecord(new RoundHistory(SITE_ID, List.of(round)));
  }

  private boolean mergeUpdates(List<SiteRecord> updates) {
    return log.callInTransaction(() -> FleetStatus.mergeRecords(log, updates, DEPOT_ID));
  }

  private SiteRecordStore.StoredRecord readStoredRecord() {
    return log.getSiteRecords().findRecord(SiteRecord.ROUNDS_FIELD_NUMBER, SITE_ID).orElseThrow();
  }

  private List<Round> readRounds() {
    RoundColumns columns = FleetStatus.parseRecord(readStoredRecord()).orElseThrow().getRounds();
    return RoundHistory.decodeColumns(SITE_ID, columns).rounds();
  }
}
