package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.depot.RoundRecords;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.SiteRecords;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoundHistoryGossipTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite north;
  private SimulatedSite laptop;

  @BeforeEach
  void createSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    north = fleet.addSite("north", Role.DEPOT);
    laptop = addDevice("laptop");
  }

  @Test
  void unitesRoundsOfDepotsThatRanAtDifferentTimes() {
    fleet.stopSite(headquarters);
    long startMillis = north.getHost().getEpochMillis();
    syncDevice(laptop, north);
    long endMillis = north.getHost().getEpochMillis();
    fleet.stopSite(north);
    fleet.startSite(headquarters);
    syncDevice(laptop, headquarters);
    fleet.startSite(north);
    SimulatedSite south = fleet.addSite("south", Role.DEPOT);
    fleet.getScheduler().runFor(30_000);

    List<Round> rounds = readRounds(south);
    assertThat(rounds).isEqualTo(readRounds(north)).isEqualTo(readRounds(headquarters));
    assertThat(rounds).map(Round::depotId).endsWith(getSiteId(north), getSiteId(headquarters));
    Round round = rounds.get(rounds.size() - 2);
    assertThat(round.durationMillis()).isPositive();
    assertThat(round.startMillis()).isBetween(startMillis, endMillis - round.durationMillis());
  }

  @Test
  void spreadsRoundOfWatcherButNotItsLaterReports() {
    int initialCount = readRounds(headquarters).size();
    var unused = laptop.watch();
    fleet.getScheduler().runFor(createSettings().statusIntervalMillis() + 30_000);

    assertThat(readRounds(headquarters)).hasSize(initialCount + 1).isEqualTo(readRounds(north));
  }

  @Test
  void sendsHistoriesOnlyAfterRecordsThatStartingDepotAwaits() throws IOException {
    fleet.stopSite(north);
    syncDevice(laptop, headquarters);
    List<byte[]> frames = new ArrayList<>();
    fleet
        .getNetwork()
        .addSendObserver(
            (source, destination, frame) -> {
              if (destination.equals("north")
                  && Frames.getKind(frame) == Message.BodyCase.SITE_RECORDS) {
                frames.add(frame);
              }
            });
    fleet.startSite(north);
    fleet.getScheduler().runFor(30_000);

    assertThat(readRounds(north)).isNotEmpty().isEqualTo(readRounds(headquarters));
    assertThat(frames).isNotEmpty();
    SiteRecords initialTransfer = Message.parseFrom(frames.get(0)).getSiteRecords();
    assertThat(initialTransfer.getIsInitialTransferEnd()).isTrue();
    assertThat(initialTransfer.getRecordsList()).noneMatch(SiteRecord::hasRounds);
  }

  private List<Round> readRounds(SimulatedSite depot) {
    return RoundRecords.readHistories(depot.findSite().orElseThrow())
        .filter(history -> history.siteId() == getSiteId(laptop))
        .flatMap(history -> history.rounds().stream())
        .toList();
  }

  private static int getSiteId(SimulatedSite site) {
    return site.getCredentials().getIdentity().siteId();
  }
}
