package io.syncline.sync.consensus;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import io.syncline.sync.site.Headquarters;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PublicationTest extends ControlFleetTestBase {
  private static final String CREATE_VAN = "CREATE TABLE van(id INTEGER PRIMARY KEY)";

  @Test
  void publishesWithoutServerAndDespiteDepotThatNeverJoined() {
    fleet.enrollSite("absent", Role.DEPOT);
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    assertThat(headquarters.getView().getSchemaVersion()).isOne();
  }

  @Test
  void publishesFromSecondProcessWhileServing() {
    ControlNode depot = addVoters(1).get(0);
    fleet.openNode(root.resolve("hq"), fleet.clock).publishMigration(ControlFleet.CREATE_JOB);
    assertThat(depot.getView().getSchemaVersion()).isOne();
    waitUntil(
        "the server has version 1",
        () -> headquarters.getService().getView().getSchemaVersion() == 1);
  }

  @Test
  void publishesWithMajorityAndRefusesWithoutOne() {
    List<ControlNode> depots = addVoters(2);
    depots.get(0).stopServing();
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    depots.get(1).stopServing();
    assertThatThrownBy(() -> headquarters.publishMigration(CREATE_VAN))
        .isInstanceOf(NoQuorumException.class)
        .hasMessageContainingAll("depot0", "depot1");
    assertThat(headquarters.getView().getSchemaVersion()).isOne();
    depots.get(0).startServing();
    headquarters.publishMigration("CREATE TABLE part(id INTEGER PRIMARY KEY)");
    assertThat(depots.get(0).getView().getSchemaVersion()).isEqualTo(2);
  }

  @Test
  void publishesAfterDeadVoterIsRevoked() {
    addVoters(1).get(0).stopServing();
    ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("depot0"));
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    assertThat(headquarters.getView().getVoterIds()).isEmpty();
  }

  @Test
  void keepsRestoredHeadquartersFromRedefiningVersion() {
    List<ControlNode> depots = addVoters(2);
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    headquarters.stopServing();
    depots.get(1).stopServing();
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    depots.get(0).stopServing();
    depots.get(1).startServing();

    ControlNode restored = fleet.restoreNode(backupFile, "restored");
    assertThatThrownBy(() -> restored.publishMigration(CREATE_VAN))
        .isInstanceOf(NoQuorumException.class)
        .hasMessageContaining("restored copy")
        .hasMessageNotContaining("no reply");
    depots.get(0).startServing();
    assertThatThrownBy(() -> restored.publishMigration(CREATE_VAN))
        .hasMessageContaining("has published version 1");
    restored.publishMigration(CREATE_VAN);
    assertThat(listHashes(depots.get(1))).hasSize(2).startsWith(listHashes(headquarters).get(0));
  }

  @Test
  void completesEntryThatCrashedProposerHadReserved() {
    ControlNode depot = addVoters(1).get(0);
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    headquarters.stopServing();
    Migration reserved = headquarters.planMigration(ControlFleet.CREATE_JOB);
    new Voter(depot.site.getControlStore()).castVote(signAcceptance(reserved).signed());

    ControlNode restored = fleet.restoreNode(backupFile, "restored");
    assertThatThrownBy(() -> restored.publishMigration(CREATE_VAN))
        .hasMessageContaining("has published version 1");
    assertThat(listHashes(restored)).containsExactly(reserved.getHash());
  }

  @Test
  void completesEveryMigrationThatCrashedProposerHadReserved() {
    ControlNode depot = addVoters(1).get(0);
    headquarters.stopServing();
    Migration[] migrations;
    try (MigrationPlanner planner = new MigrationPlanner(List.of(), fleet.clock)) {
      migrations =
          Stream.of(ControlFleet.CREATE_JOB, CREATE_VAN, "DROP TABLE job")
              .map(sql -> planner.planMigration("test", sql).migration())
              .toArray(Migration[]::new);
    }
    int chainLength = depot.getView().getChainLength();
    new Voter(depot.site.getControlStore()).castVote(signAcceptance(migrations).signed());

    assertThatThrownBy(() -> headquarters.publishMigration(CREATE_VAN))
        .hasMessageContaining("has published version 1");
    ControlFleet.awaitResult(headquarters.getHeadquarters().publishMigrations(List.of(migrations)));

    assertThat(depot.getView().getChainLength()).isEqualTo(chainLength + 1);
    assertThat(listHashes(depot)).isEqualTo(Stream.of(migrations).map(Migration::getHash).toList());
    assertThat(depot.site.getControlStore().listMigrations(1))
        .extracting(Migration::getVersion)
        .containsExactly(2, 3);
  }

  @Test
  void relaysVoteToDepotThatLacksIt() {
    List<ControlNode> depots = addVoters(2);
    depots.get(0).exchangeWith(headquarters);
    Ballot ballot = signAcceptance(headquarters.planMigration(ControlFleet.CREATE_JOB));
    new Voter(depots.get(0).site.getControlStore()).castVote(ballot.signed());
    depots.get(1).exchangeWith(depots.get(0));
    Vote vote = new Voter(depots.get(1).site.getControlStore()).readVote(depots.get(1).getView());
    assertThat(vote.getAccepted()).isEqualTo(ballot.signed());
  }

  @Test
  void givesEachVersionOneMeaningWhenClonesRace() {
    addVoters(3);
    headquarters.stopServing();
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    List<ControlNode> copies =
        List.of(
            headquarters, fleet.restoreNode(backupFile, "a"), fleet.restoreNode(backupFile, "b"));
    for (int version = 1; version <= 4; version++) {
      List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
      List<Migration> migrations = new ArrayList<>();
      for (ControlNode copy : copies) {
        ControlFleet.awaitResult(copy.getHeadquarters().exchangeRecords());
        String table = "t" + version + "_" + migrations.size();
        migrations.add(copy.planMigration("CREATE TABLE " + table + "(id INTEGER PRIMARY KEY)"));
      }
      for (int index = 0; index < copies.size(); index++) {
        Headquarters copy = copies.get(index).getHeadquarters();
        outcomes.add(
            copy.publishMigration(migrations.get(index)).handle((done, error) -> error == null));
      }
      assertThat(outcomes.stream().map(ControlFleet::awaitResult)).containsOnlyOnce(true);
    }
    copies.forEach(copy -> ControlFleet.awaitResult(copy.getHeadquarters().exchangeRecords()));
    assertThat(copies)
        .allSatisfy(
            copy -> assertThat(listHashes(copy)).hasSize(4).isEqualTo(listHashes(headquarters)));
  }

  @Test
  void refusesPeerWithForkedChain() {
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    ControlNode restored = fleet.restoreNode(backupFile, "restored");
    ControlFleet.awaitResult(restored.getHeadquarters().assumeChainIsCurrent());
    restored.publishMigration(CREATE_VAN);
    restored.startServing();
    assertThatThrownBy(() -> laptop.exchangeWith(restored))
        .hasMessageContaining("different publications");
  }

  @Test
  void intersectsEveryPairOfQuorumsOfDifferentCopies() {
    for (int voterCount = 1; voterCount <= 7; voterCount++) {
      List<Integer> voterIds = IntStream.range(0, voterCount).boxed().toList();
      int originalCount = new Quorum(voterIds, voterCount, true).getRequiredDepotCount();
      int copyCount = new Quorum(voterIds, voterCount, false).getRequiredDepotCount();
      assertThat(originalCount + copyCount).isGreaterThan(voterCount);
      assertThat(2 * (originalCount + 1)).isGreaterThan(voterCount + 1);
      assertThat(copyCount).isBetween(originalCount, voterCount);
    }
  }

  @Test
  void addsEveryReachableDepotToTheVoters() {
    assertThat(new Quorum(List.of(2, 3, 4, 5), 4, true).selectNextVoters(List.of(3, 4, 5, 9)))
        .containsExactly(2, 3, 4, 5, 9);
    assertThat(new Quorum(List.of(2, 3), 2, true).selectNextVoters(List.of(3, 9)))
        .containsExactly(2, 3, 9);
  }

  private List<ControlNode> addVoters(int count) {
    headquarters.startServing();
    return IntStream.range(0, count).mapToObj(index -> fleet.addVoter("depot" + index)).toList();
  }

  private Ballot signAcceptance(Migration... migrations) {
    Authority authority =
        new Authority(headquarters.site.getControlStore(), fleet.clock, new SplittableRandom(1));
    ChainEntry.Builder entry = Authority.draftNextEntry(headquarters.getView(), 1);
    Authority.setPublication(entry, new Publication(List.of(migrations)));
    return authority.signBallot(
        BallotBody.newBuilder()
            .setPosition(entry.getPosition())
            .setNumber(1L << 50)
            .setEntry(authority.signChainEntry(entry.build()))
            .build());
  }

  private static List<Hash> listHashes(ControlNode node) {
    return node.site.getControlStore().listMigrations(0).stream().map(Migration::getHash).toList();
  }
}
