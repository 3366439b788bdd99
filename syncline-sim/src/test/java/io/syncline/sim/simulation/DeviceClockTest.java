package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tablet with a wrong clock competes with a laptop whose clock is right. */
class DeviceClockTest extends SimulatedFleetTestBase {
  private SimulatedSite depot;
  private SimulatedSite tablet;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    depot = fleet.createHeadquarters(JOB_SCHEMA);
    tablet = addDevice("tablet");
    laptop = addDevice("laptop");
    commitSql(laptop, "INSERT INTO job VALUES ('pump', 'new')");
    settleFleet();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 24})
  void refusedEditLosesToLaterEditAfterCorrection(int offlineHours) {
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early'");

    assertThatThrownBy(() -> syncDevice(tablet))
        .isInstanceOfSatisfying(
            ClockSkewException.class,
            refusal -> assertThat(refusal.getOffsetMillis()).isBetween(7_199_000L, 7_201_000L))
        .hasMessageContaining("ahead");
    commitSql(tablet, "INSERT INTO job VALUES ('valve', 'while refused')");
    assertThat(readJobs(depot)).containsExactly("pump=new");

    commitLaterEditOnLaptop();
    setClockOffset(tablet, Duration.ZERO);
    commitSql(tablet, "INSERT INTO job VALUES ('vent', 'corrected')");
    fleet.skipTime(Duration.ofHours(offlineHours));
    settleFleet();

    assertThat(readJobs(depot))
        .containsExactly("pump=late", "valve=while refused", "vent=corrected");
    assertThat(tablet.getReplica().getOutbox().listRestampings()).isNotEmpty();
  }

  @Test
  void refusalDoesNotAdvanceTheDepotsClock() {
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early'");
    assertRefused(tablet);

    commitSql(depot, "UPDATE job SET state = 'depot'");
    commitLaterEditOnLaptop();

    assertThat(readJobs(depot)).containsExactly("pump=late");
  }

  @Test
  void correctedEditStillBeatsAnEarlierEdit() {
    commitSql(laptop, "UPDATE job SET state = 'early'");
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'late'");
    assertRefused(tablet);
    setClockOffset(tablet, Duration.ZERO);

    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void clockCorrectedBeforeFirstContactGivesNoAdvantage(int offlineHours) {
    fleet.stopSite(tablet);
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early'");
    commitLaterEditOnLaptop();
    setClockOffset(tablet, Duration.ZERO);
    commitSql(tablet, "INSERT INTO job VALUES ('vent', 'corrected')");
    fleet.skipTime(Duration.ofHours(offlineHours));
    fleet.startSite(tablet);

    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late", "vent=corrected");
  }

  @Test
  void clockThatJumpsDuringAConnectionIsCheckedAgain() {
    fleet.awaitResult(tablet.watch());
    commitSql(tablet, "INSERT INTO job VALUES ('valve', 'live')");
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early' WHERE id = 'pump'");
    assertThat(readJobs(depot)).containsExactly("pump=new", "valve=live");

    commitLaterEditOnLaptop();
    setClockOffset(tablet, Duration.ZERO);
    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late", "valve=live");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01T00:00:00Z", "2027-01-04T06:00:00Z", "2099-06-01T00:00:00Z"})
  void wrongDateIsRefusedAndItsEditsArriveAfterCorrection(String wrongTime) {
    Instant now = Instant.ofEpochMilli(fleet.getScheduler().getEpochMillis());
    setClockOffset(tablet, Duration.between(now, Instant.parse(wrongTime)));
    commitSql(tablet, "UPDATE job SET state = 'wrong date'");
    commitSql(tablet, "INSERT INTO job VALUES ('valve', 'wrong date')");
    assertRefused(tablet);
    setClockOffset(tablet, Duration.ZERO);

    settleFleet();
    assertThat(readJobs(depot)).containsExactly("pump=wrong date", "valve=wrong date");

    commitSql(tablet, "UPDATE job SET state = 'early' WHERE id = 'pump'");
    commitLaterEditOnLaptop();
    settleFleet();
    assertThat(readJobs(depot)).containsExactly("pump=late", "valve=wrong date");
  }

  @Test
  void slightlySlowClockSyncsAndOverwritesWhatItHasSeen() {
    setClockOffset(tablet, Duration.ofMinutes(-4));
    commitLaterEditOnLaptop();
    syncDevice(tablet);
    commitSql(tablet, "UPDATE job SET state = 'reply'");

    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=reply");
  }

  @Test
  @Tag("full")
  void sleepIsNotTakenForAClockError() {
    fleet.awaitResult(tablet.watch());
    commitSql(laptop, "UPDATE job SET state = 'early'");
    fleet.getNetwork().blockLink("tablet", depot.getName());
    tablet.getHost().pause();
    fleet.getScheduler().runFor(TWO_HOURS.toMillis());
    tablet.getHost().resumeFromSuspend();
    commitSql(tablet, "UPDATE job SET state = 'after sleep'");
    fleet.getNetwork().unblockAllLinks();

    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=after sleep");
    assertThat(tablet.getReplica().getOutbox().listRestampings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallCorrectionDoesNotMoveEditByDays(boolean isWatching) {
    if (isWatching) {
      watchOffline();
    }
    commitEarlierEditOnLaptop(Duration.ofDays(3));
    commitSql(tablet, "UPDATE job SET state = 'late'");
    setClockOffset(tablet, Duration.ofMinutes(-6));
    commitSql(tablet, "INSERT INTO job VALUES ('vent', 'set back')");
    fleet.stopSite(tablet);
    rebootTablet(Duration.ofMinutes(-4));
    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late", "vent=set back");
  }

  @Test
  void editUnderMeasuredSlowClockBeatsAnEarlierEdit() {
    commitEarlierEditOnLaptop(Duration.ofDays(1));
    rebootTablet(Duration.ofDays(-12 * 365));
    commitSql(tablet, "UPDATE job SET state = 'late'");
    assertRefused(tablet);
    rebootTablet(Duration.ZERO);
    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late");
  }

  @Test
  void editAfterPauseOfVirtualMachineBeatsAnEarlierEdit() {
    watchOffline();
    fleet.getSites().forEach(site -> site.getHost().pause());
    fleet.getScheduler().runFor(Duration.ofHours(4).toMillis());
    commitSql(laptop, "UPDATE job SET state = 'early'");
    fleet.getScheduler().runFor(Duration.ofHours(4).toMillis());
    tablet.getHost().resumeFromSuspend();
    fleet.getSites().forEach(site -> site.getHost().resume());
    fleet.getScheduler().runFor(10_000);
    commitSql(tablet, "UPDATE job SET state = 'late'");
    rebootTablet(Duration.ZERO);
    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 24 * 40})
  void restoredEditCountsOnce(int hoursUntilRestore) {
    setClockOffset(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early'");
    Path image = directory.resolve("image");
    tablet.writeImage(image);
    commitSql(tablet, "INSERT INTO job VALUES ('vent', 'after backup')");
    setClockOffset(tablet, Duration.ZERO);
    settleFleet();
    commitLaterEditOnLaptop();
    fleet.skipTime(Duration.ofHours(hoursUntilRestore));

    fleet.stopSite(tablet);
    tablet.restoreImage(image);
    fleet.startSite(tablet);
    commitSql(laptop, "INSERT INTO job VALUES ('valve', 'early')");
    commitSql(tablet, "INSERT INTO job VALUES ('valve', 'after restore')");
    settleFleet();

    assertThat(readJobs(depot))
        .containsExactly("pump=late", "valve=after restore", "vent=after backup");
  }

  @Test
  void editBeforeFirstSyncKeepsItsTimeWhenClockLaterGoesWrong() {
    SimulatedSite joined = addDevice("joined");
    commitEarlierEditOnLaptop(Duration.ofDays(1));
    commitSql(joined, "UPDATE job SET state = 'late'");
    setClockOffset(joined, Duration.ofDays(30));
    assertRefused(joined);
    setClockOffset(joined, Duration.ZERO);
    settleFleet();

    assertThat(readJobs(depot)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 720})
  void futureTimestampThatTheOnlyDepotAcceptedBlocksNoSite(int hours) {
    setClockOffset(depot, Duration.ofHours(hours));
    setClockOffset(tablet, Duration.ofHours(hours));
    commitSql(tablet, "UPDATE job SET state = 'early'");
    syncDevice(tablet);
    setClockOffset(depot, Duration.ZERO);
    setClockOffset(tablet, Duration.ZERO);

    commitSql(
        tablet,
        "INSERT INTO job VALUES ('valve', 'early'); UPDATE job SET state = 'second' WHERE id = 'pump'");
    commitSql(depot, "INSERT INTO job VALUES ('vent', 'early')");
    commitSql(laptop, "INSERT INTO job VALUES ('valve', 'late'), ('vent', 'late')");
    settleFleet();
    assertThat(readJobs(laptop)).containsExactly("pump=second", "valve=late", "vent=late");
    assertThat(laptop.getReplica().getOutbox().findFutureTime()).isPresent();

    commitSql(laptop, "UPDATE job SET state = 'third' WHERE id = 'pump'");
    commitLaterEditOnLaptop();
    fleet.skipTime(Duration.ofHours(hours));
    settleFleet();
    assertThat(readJobs(tablet)).containsExactly("pump=late", "valve=late", "vent=late");
  }

  @Test
  void clockThatJumpsDuringARoundPurgesNoConflict() {
    commitSql(tablet, "UPDATE job SET state = 'early'");
    commitLaterEditOnLaptop();
    syncDevice(tablet);

    boolean isAfterRound = false;
    for (int delayMillis = 0; !isAfterRound; delayMillis += 3) {
      CompletableFuture<?> round = tablet.sync();
      fleet.getScheduler().runFor(delayMillis);
      isAfterRound = round.isDone();
      setClockOffset(tablet, Duration.ofDays(365));
      fleet.waitUntil("the round ends", round::isDone);
      setClockOffset(tablet, Duration.ZERO);
    }

    assertThat(
            tablet.getReplica().getDatabase().queryLong("SELECT count(*) FROM syncline_conflicts"))
        .isEqualTo(1);
  }

  private void watchOffline() {
    fleet.awaitResult(tablet.watch());
    fleet.getNetwork().blockLink("tablet", depot.getName());
    fleet.getScheduler().runFor(10_000);
  }

  private void rebootTablet(Duration clockOffset) {
    fleet.stopSite(tablet);
    tablet.getHost().reboot();
    setClockOffset(tablet, clockOffset);
    fleet.getNetwork().unblockAllLinks();
    fleet.startSite(tablet);
  }

  private void commitEarlierEditOnLaptop(Duration age) {
    fleet.skipTime(Duration.ofDays(1));
    commitSql(laptop, "UPDATE job SET state = 'early'");
    fleet.skipTime(age);
  }

  private void commitLaterEditOnLaptop() {
    commitSql(laptop, "UPDATE job SET state = 'late' WHERE id = 'pump'");
    syncDevice(laptop);
    fleet.getScheduler().runFor(10_000);
  }

  private void assertRefused(SimulatedSite device) {
    assertThatThrownBy(() -> syncDevice(device)).isInstanceOf(ClockSkewException.class);
  }
}
