package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.inspect.Violation;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.RoundHistory;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A seeded fleet of full size, as a depot observes it. */
final class GeneratedFleet implements AdminSource {
  static final int DEVICE_COUNT = 4000;
  static final String MARKUP = "<b>bold</b>";

  private static final int DEPOT_COUNT = 120;

  /** Its clock was refused before its revocation. */
  private static final int REVOKED_DEVICE_NUMBER = 4333;

  private static final int SLOWEST_DEVICE_NUMBER = 2718;

  private static final long NOW_MILLIS = Instant.parse("2027-01-11T08:10:00Z").toEpochMilli();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<FleetMember> members = new ArrayList<>();
  private final List<DepotStats.Peer> peers = new ArrayList<>();
  private final List<RoundHistory> histories = new ArrayList<>();
  private final DepotObservation observation;
  private final DepotMetrics metrics;
  private final RowOrders rowOrders = new RowOrders();
  private volatile boolean isReady = true;

  GeneratedFleet() {
    this(DEPOT_COUNT, DEVICE_COUNT);
  }

  GeneratedFleet(int depotCount, int deviceCount) {
    IntStream.rangeClosed(2, depotCount).forEach(this::addDepot);
    IntStream.rangeClosed(1, deviceCount).forEach(this::addDevice);
    if (deviceCount < REVOKED_DEVICE_NUMBER) {
      addDevice(REVOKED_DEVICE_NUMBER);
    }
    DepotStats.Counters counters = new DepotStats.Counters(180, 3, 0, 9, 9, 0, 9, 9, 0, 9, 9, 9);
    List<Long> rounds =
        Stream.generate(() -> (long) generateDurationMillis(random)).limit(180).toList();
    observation =
        new DepotObservation(
            "headquarters",
            Path.of("/srv/head quarters"),
            Instant.ofEpochMilli(NOW_MILLIS),
            new DepotStats(
                null, false, null, 25, 6, 0, 1 << 30, 840_000, 120, counters, peers, rounds, 0),
            new ReplicaStatus(1, 14, 14, 0, 37, 212, List.of(), List.of()),
            true,
            List.of(),
            List.of(
                createGroup("predecessor", 14, "laptop-0912", 37),
                createGroup("dropped", 13, "laptop-2207", 212)),
            List.of(),
            members,
            List.of(),
            new ViolationMonitor.Result(
                Instant.ofEpochMilli(NOW_MILLIS - 8000),
                List.of(
                    new Violations.ConstraintCount(Violation.Kind.UNIQUE, "meter", "serial", 2),
                    new Violations.ConstraintCount(
                        Violation.Kind.FOREIGN_KEY, "part", "work_order_id", 1)),
                null),
            false);
    metrics = new DepotMetrics(Path.of("."), observation);
  }

  void setReady(boolean isReady) {
    this.isReady = isReady;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public String scrapeMetrics() {
    return metrics.scrapeMetrics(observation);
  }

  @Override
  public Report createFleetReport(DeviceQuery query) {
    return observation.createReport(query, histories, rowOrders);
  }

  private void addDepot(int siteId) {
    String name = Text.format("depot-%03d", siteId);
    boolean isConnected = siteId % 20 == 2;
    long lagEntryCount = isConnected ? random.nextInt(40) : 0;
    peers.add(
        new DepotStats.Peer(siteId, name, new Address(name, 7400), isConnected, 0, lagEntryCount));
    long syncMillis = NOW_MILLIS - random.nextInt(60_000);
    SiteStatus.Sync sync =
        new SiteStatus.Sync(
            syncMillis,
            siteId,
            0,
            14,
            null,
            0,
            0,
            0,
            null,
            null,
            Release.NUMBER,
            siteId == 50 ? List.of(51) : List.of(),
            2,
            null,
            false,
            false);
    members.add(
        new FleetMember(
            new SiteIdentity(siteId, name, Role.DEPOT),
            false,
            true,
            sync,
            name,
            null,
            Subscription.ALL,
            false));
  }

  private void addDevice(int number) {
    long syncMillis =
        NOW_MILLIS
            - (long) (Math.exp(2.2 * random.nextGaussian() - 0.5) * HOUR_MILLIS)
                % (500 * HOUR_MILLIS);
    Integer pin = number % 10 == 0 ? Integer.valueOf(11 + random.nextInt(3)) : null;
    SiteStatus.Sync sync =
        new SiteStatus.Sync(
            syncMillis,
            1,
            0,
            pin == null ? 14 : pin,
            pin,
            number == 7 ? 1 : 0,
            pin == null ? 0 : random.nextInt(90_000),
            0,
            number == 7 ? MARKUP : null,
            null,
            Release.NUMBER,
            List.of(),
            2,
            number == 7 ? syncMillis : null,
            false,
            false);
    SiteStatus.ClockRefusal refusal =
        number % 1000 == 333
            ? new SiteStatus.ClockRefusal(
                NOW_MILLIS - random.nextLong(HOUR_MILLIS), 1, 2 * HOUR_MILLIS)
            : null;
    SiteIdentity identity =
        new SiteIdentity(
            peers.size() + 1 + number, Text.format("laptop-%04d", number), Role.DEVICE);
    DepotStats.Peer depot = peers.get(number % peers.size());
    if (number != REVOKED_DEVICE_NUMBER) {
      histories.add(
          RoundHistory.selectRounds(identity.siteId(), generateRounds(number, depot.siteId())));
    }
    members.add(
        new FleetMember(
            identity,
            number == REVOKED_DEVICE_NUMBER,
            false,
            sync,
            depot.name(),
            refusal,
            Subscription.ALL,
            false));
  }

  /** Returns a round between 08:00 and 08:09 of today and of the 7 days before, and faster ones. */
  private static List<RoundHistory.Round> generateRounds(int deviceNumber, int depotId) {
    RandomGenerator random = new SplittableRandom(deviceNumber);
    long morningMillis = NOW_MILLIS - 600_000;
    List<RoundHistory.Round> rounds = new ArrayList<>();
    for (int dayIndex = 0; dayIndex < 8; dayIndex++) {
      long startMillis = morningMillis - 24 * HOUR_MILLIS * dayIndex + random.nextInt(540_000);
      rounds.add(new RoundHistory.Round(startMillis, generateDurationMillis(random), depotId));
    }
    for (int index = 0; index < 20; index++) {
      long startMillis = morningMillis - random.nextLong(12 * HOUR_MILLIS, 23 * HOUR_MILLIS);
      rounds.add(new RoundHistory.Round(startMillis, generateDurationMillis(random) / 20, depotId));
    }
    if (deviceNumber == SLOWEST_DEVICE_NUMBER) {
      rounds.add(new RoundHistory.Round(morningMillis + 185_000, 14_000, depotId));
    }
    return rounds;
  }

  private static int generateDurationMillis(RandomGenerator random) {
    return (int) (2000 * Math.exp(0.35 * random.nextGaussian()));
  }

  private static Report createGroup(String reason, int schemaVersion, String author, int count) {
    return new Report()
        .addField("reason", reason)
        .addField("schema_version", schemaVersion)
        .addField("author", author)
        .addField("count", count);
  }
}
