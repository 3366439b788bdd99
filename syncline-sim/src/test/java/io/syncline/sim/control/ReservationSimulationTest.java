package io.syncline.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.sim.simulation.runtime.Scheduler;
import io.syncline.sim.simulation.runtime.SimulatedEnvironment;
import io.syncline.sim.simulation.runtime.SimulatedHost;
import io.syncline.sim.simulation.runtime.SimulatedNetwork;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.consensus.NoQuorumException;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies of headquarters publish and enroll concurrently while links fail and processes crash. No
 * version may get two meanings and no site id two sites. {@code -Dreservation.seedCount} sets the
 * number of seeds.
 */
class ReservationSimulationTest {
  private static final int STEP_COUNT = 60;
  private static final int MAX_COPY_COUNT = 3;
  private static final int PORT = 7400;

  @TempDir Path root;
  private final List<Node> depots = new ArrayList<>();
  private final List<Node> copies = new ArrayList<>();
  private final Map<Integer, Hash> hashesByVersion = new HashMap<>();
  private final List<Migration> confirmedMigrations = new ArrayList<>();
  private final List<Integer> issuedSiteIds = new ArrayList<>();
  private Scheduler scheduler;
  private SimulatedNetwork network;
  private SplittableRandom random;
  private int nameCount;

  /** A negative seed has more depots than voters, so its partitions change the voters. */
  static LongStream listSeeds() {
    long seedCount = Long.getLong("reservation.seedCount", 24);
    return LongStream.range(-seedCount / 4, seedCount);
  }

  @AfterEach
  void closeSites() {
    listNodes().forEach(node -> node.site.close());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("full")
  void givesEachVersionAndSiteIdOneMeaning(long seed) {
    createNetwork(seed);
    createFleet(seed < 0 ? 8 - (int) (seed % 4) : 1 + (int) (seed % 4));
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep();
      scheduler.runFor(random.nextBoolean() ? random.nextInt(300) : random.nextInt(4000));
      listNodes().forEach(this::checkChain);
    }
    network.unblockAllLinks();
    scheduler.runFor(300_000);
    Node survivor = chooseNode(copies);
    for (int attempt = 0; attempt < 2; attempt++) { // The first can complete an abandoned entry.
      awaitResult(survivor.getHeadquarters().exchangeRecords());
      CompletableFuture<Void> publication = publishMigration(survivor);
      scheduler.runUntil(publication::isDone, 300_000);
      assertThat(attempt == 0 || !publication.isCompletedExceptionally()).isTrue();
    }
    listNodes().forEach(this::checkChain);
    assertThat(survivor.listMigrations().stream().map(Migration::getHash))
        .containsAll(confirmedMigrations.stream().map(Migration::getHash).toList());
    assertThat(issuedSiteIds).doesNotHaveDuplicates();
  }

  @Test
  void publishesAfterHalfOfTheDepotsHaveLeftAndFormerVotersConfirmNothing() {
    createNetwork(1);
    createFleet(14);
    Node first = copies.get(0);
    Node restored = copies.get(1);
    List<Node> formerVoters =
        depots.stream().filter(depot -> first.getVoterIds().contains(depot.getSiteId())).toList();
    for (Node voter : formerVoters) {
      listNodes().stream()
          .filter(node -> !node.equals(restored))
          .forEach(node -> network.blockLink(node.getName(), voter.getName()));
      scheduler.runFor(15_000);
      assertThat(first.getVoterIds()).hasSize(7).doesNotContain(voter.getSiteId());
    }
    awaitResult(publishMigration(first));
    listNodes().stream()
        .filter(node -> !formerVoters.contains(node))
        .forEach(node -> network.blockLink(restored.getName(), node.getName()));

    assertThatThrownBy(() -> awaitResult(restored.getHeadquarters().checkChainIsCurrent()))
        .isInstanceOf(NoQuorumException.class);

    network.unblockAllLinks();
    awaitResult(restored.getHeadquarters().checkChainIsCurrent());
    assertThat(restored.listMigrations()).hasSize(1);
  }

  @Test
  void voterThatOnlyAcceptedItsSuccessorsConfirmsNothing() {
    createNetwork(1);
    Node first = joinDepots(3);
    Node formerVoter = depots.get(0);
    formerVoter.start().connectTo(first);
    scheduler.runFor(30_000);
    Backup.createBackup(first.site, root.resolve("backup"));
    restoreCopy();
    Node restored = copies.get(1);
    // One entry appoints both successors, and the former voter never learns that it was decided.
    network.blockLink(first.getName(), formerVoter.getName());
    depots.subList(1, 3).forEach(depot -> depot.start().connectTo(first));
    scheduler.runFor(60_000);
    network.unblockAllLinks();
    scheduler.runUntil(() -> first.getVoterIds().size() > 1, 300_000);
    network.blockLink(first.getName(), formerVoter.getName());
    awaitResult(publishMigration(first));
    assertThat(formerVoter.getVoterIds()).hasSize(1);
    listNodes().stream()
        .filter(node -> !node.equals(formerVoter))
        .forEach(node -> network.blockLink(restored.getName(), node.getName()));

    assertThatThrownBy(() -> awaitResult(restored.getHeadquarters().checkChainIsCurrent()))
        .isInstanceOf(NoQuorumException.class);
  }

  @Test
  void revocationLowersTheQuorumOnlyIfTooFewVotersRemain() {
    createNetwork(1);
    Node first = joinDepots(3);
    startDepots(first);
    depots.subList(0, 2).forEach(depot -> network.blockLink(first.getName(), depot.getName()));

    awaitResult(first.getHeadquarters().revokeSite(depots.get(0).site.getIdentity().name()));
    assertThatThrownBy(() -> awaitResult(publishMigration(first)))
        .isInstanceOf(NoQuorumException.class);

    awaitResult(first.getHeadquarters().revokeSite(depots.get(1).site.getIdentity().name()));
    awaitResult(publishMigration(first));
    assertThat(depots.get(2).listMigrations()).hasSize(1);
  }

  @Test
  void appointsNoVoterOnTheWordOfOneRestoredDepot() {
    createNetwork(1);
    Node first = joinDepots(3);
    Backup.createBackup(first.site, root.resolve("backup"));
    try (Site depot = Site.open(depots.get(0).directory, depots.get(0).host)) {
      Backup.createBackup(depot, root.resolve("depot-backup"));
    }
    startDepots(first);
    Node staleDepot = new Node("stale");
    Backup.restoreBackup(staleDepot.directory, root.resolve("depot-backup"), staleDepot.host);
    depots.add(staleDepot.start());
    Node copy = new Node("restored");
    Backup.restoreBackup(copy.directory, root.resolve("backup"), copy.host);
    copies.add(copy.start());

    staleDepot.connectTo(copy);
    scheduler.runFor(30_000);
    assertThat(copy.site.getControlStore().getView().getVoterIds()).isEmpty();
    depots.get(1).connectTo(copy);
    scheduler.runFor(30_000);
    assertThat(copy.site.getControlStore().getView().getVoterIds()).hasSize(3);
  }

  private void createNetwork(long seed) {
    scheduler = new Scheduler(seed, 1_800_000_000_000L);
    network = new SimulatedNetwork(scheduler);
    random = scheduler.createRandom();
  }

  private void createFleet(int depotCount) {
    Node first = joinDepots(depotCount);
    startDepots(first);
    Backup.createBackup(first.site, root.resolve("backup"));
    restoreCopy();
  }

  private Node joinDepots(int depotCount) {
    Node first = new Node("hq");
    Headquarters.createFleet(first.directory, "hq", null, first.host, random).close();
    copies.add(first.start());
    Path snapshot = root.resolve("snapshot");
    SnapshotFile.exportSnapshot(first.site, snapshot);
    for (int index = 0; index < depotCount; index++) {
      Node depot = new Node("depot" + index);
      CredentialsFile credentials = awaitResult(enrollSite(first, Role.DEPOT)).get(0);
      BootstrapOptions options = new BootstrapOptions(null, snapshot, TransferProgress.NONE);
      awaitResult(
              SiteBootstrapper.bootstrapSite(
                  first.environment, depot.directory, credentials, options))
          .close();
      depots.add(depot);
    }
    return first;
  }

  private void startDepots(Node headquarters) {
    depots.forEach(depot -> depot.start().connectTo(headquarters));
    scheduler.runFor(30_000);
    assertThat(headquarters.getVoterIds()).hasSize(Math.min(7, depots.size()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An operation may fail; its success is recorded.
  private void runRandomStep() {
    switch (random.nextInt(12)) {
      case 0, 1 -> publishMigration(chooseNode(copies));
      case 2, 3 -> publishAndCrash(chooseNode(copies));
      case 4 -> enrollSite(chooseNode(copies), Role.DEVICE);
      case 5, 6 -> partitionDepots();
      case 7 -> network.unblockAllLinks();
      case 8 -> chooseNode(listNodes()).restart();
      case 9 -> chooseNode(depots).connectTo(chooseNode(depots));
      case 10 -> network.blockLink(chooseNode(depots).getName(), chooseNode(listNodes()).getName());
      default -> restoreCopy();
    }
  }

  /** Lets each copy reach a random half of the depots, which do not reach each other. */
  private void partitionDepots() {
    network.unblockAllLinks();
    for (Node depot : depots) {
      for (Node source : listNodes()) {
        if (depots.contains(source) || random.nextBoolean()) {
          network.blockLink(source.getName(), depot.getName());
        }
      }
    }
  }

  /** Crashes just after the copy has stored a decision, before any depot has learned it. */
  private void publishAndCrash(Node copy) {
    ControlStore store = copy.site.getControlStore();
    int initialVersion = store.getView().getSchemaVersion();
    CompletableFuture<Void> publication = publishMigration(copy);
    scheduler.runUntil(
        () -> publication.isDone() || store.getView().getSchemaVersion() > initialVersion, 60_000);
    copy.restart();
  }

  private void restoreCopy() {
    if (copies.size() < MAX_COPY_COUNT) {
      Node copy = new Node("copy" + copies.size());
      Backup.restoreBackup(copy.directory, root.resolve("backup"), copy.host);
      copies.add(copy.start());
    }
    Backup.createBackup(chooseNode(copies).site, root.resolve("backup"));
  }

  private CompletableFuture<Void> publishMigration(Node copy) {
    String sql = "CREATE TABLE t" + nameCount++ + "(id TEXT NOT NULL PRIMARY KEY)";
    Migration migration =
        MigrationPlanner.planNext(copy.listMigrations(), sql, copy.host).migration();
    return copy.getHeadquarters()
        .publishMigration(migration)
        .thenRun(() -> confirmedMigrations.add(migration));
  }

  private CompletableFuture<List<CredentialsFile>> enrollSite(Node copy, Role role) {
    return copy.getHeadquarters()
        .enrollSites(List.of(new EnrollmentRequest("site" + nameCount++, role)), List.of())
        .thenApply(
            files -> {
              issuedSiteIds.add(files.get(0).getIdentity().siteId());
              return files;
            });
  }

  private void checkChain(Node node) {
    for (Migration migration : node.listMigrations()) {
      assertThat(hashesByVersion.computeIfAbsent(migration.getVersion(), v -> migration.getHash()))
          .as("version %d at %s", migration.getVersion(), node.getName())
          .isEqualTo(migration.getHash());
    }
  }

  private List<Node> listNodes() {
    return Stream.concat(copies.stream(), depots.stream()).toList();
  }

  private Node chooseNode(List<Node> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, 300_000)).isTrue();
    return Futures.awaitResult(future);
  }

  /** A process that runs the control service alone. Copies of headquarters do not listen. */
  private final class Node {
    private final SimulatedHost host;
    private final Path directory;
    private SimulatedEnvironment environment;
    private ControlService service;
    private Site site;

    Node(String name) {
      host = new SimulatedHost(name, scheduler);
      directory = root.resolve(name);
    }

    Node start() {
      environment = new SimulatedEnvironment(host, network);
      site = Site.open(directory, host);
      service = new ControlService(environment, site.getControlStore());
      if (getName().startsWith("copy")) {
        // A copy that has served once, as if the original had been down, is not refused.
        try (ControlService earlier = new ControlService(environment, site.getControlStore())) {
          awaitResult(earlier.listen(getAddress(), () -> null));
        }
      } else {
        awaitResult(service.listen(getAddress(), () -> null));
        service.announceAddress(getAddress());
        service.enableVoting();
      }
      return this;
    }

    void restart() {
      environment.disconnect(random.nextBoolean());
      environment.terminate();
      site.close();
      start();
    }

    void connectTo(Node peer) {
      Futures.handleOutcome(service.openSession(peer.getAddress()), opened -> {}, failure -> {});
    }

    String getName() {
      return host.getName();
    }

    int getSiteId() {
      return site.getIdentity().siteId();
    }

    List<Integer> getVoterIds() {
      return site.getControlStore().getView().getVoterIds();
    }

    Address getAddress() {
      return new Address(getName(), PORT);
    }

    Headquarters getHeadquarters() {
      return new Headquarters(environment, site);
    }

    List<Migration> listMigrations() {
      return site.getControlStore().listMigrations(0);
    }
  }
}
