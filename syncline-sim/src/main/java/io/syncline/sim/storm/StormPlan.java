package io.syncline.sim.storm;

import io.syncline.sim.bench.CatchUp;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.Json;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.EditMix;
import io.syncline.sim.bench.workload.Profile;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Everything that the machines of a storm agree on. Each derives its own sites and their edits from
 * it. Depot 0 is headquarters.
 */
record StormPlan(
    double scale,
    long seed,
    long weekStartMillis,
    long agedEditCount,
    List<String> depotAddresses,
    int laptopCount,
    int machineCount,
    List<Integer> writerSiteIds,
    List<Integer> laptopSiteIds,
    List<Integer> simulatedSiteIds) {
  /** Late laptops would otherwise load a snapshot, in which the fixed backlog has no own time. */
  static final SyncSettings SETTINGS = CatchUp.LOG.createSettings();

  static final Profile PROFILE = Profile.TRANSFORM;

  /** The backlog has 540,000 edits, which is no multiple of a pull window. */
  static final int BACKLOG_WRITER_COUNT = 27;

  private static final int SMALL_BATCH_WRITER_INTERVAL = 3;

  /** A prime, so that the saving laptops are spread over the machines and the depots. */
  private static final int SAVING_LAPTOP_INTERVAL = 7;

  private static final long SAVE_IDS_PER_LAPTOP = 1_000_000;
  private static final String FILE_NAME = "plan.json";
  private static final int MAX_HELD_AUTHOR_COUNT = 100;
  private static final int BURST_LAPTOP_COUNT = 25;
  private static final int FAILOVER_DEPOT_COUNT = 4;

  /** What a laptop does besides syncing until it has the backlog. */
  enum LaptopKind {
    ORDINARY,
    /** Stays connected until it has every edit of the storm. There is one per depot. */
    CONNECTED,
    /** Connects to headquarters at the end of the window, in the same second as 24 others. */
    BURST,
    /** Is pinned to version 1, fills its quarantine, and comes back unpinned. */
    PINNED,
    /** Edited with a clock that is two hours fast, and is refused until that is corrected. */
    FAST_CLOCK
  }

  static StormPlan read(Path bundleDirectory) throws IOException {
    return Json.parse(Files.readString(bundleDirectory.resolve(FILE_NAME)), StormPlan.class);
  }

  void write(Path bundleDirectory) throws IOException {
    Files.writeString(bundleDirectory.resolve(FILE_NAME), Json.format(this));
  }

  Workload createWorkload() {
    return Workload.create(PROFILE, scale, seed, weekStartMillis);
  }

  int countEditsPerSite() {
    return Workload.scaleWeeklyEditCount(scale);
  }

  /** Returns the edits that the pinned laptop holds when it leaves: 2 million in a full storm. */
  long countHeldEdits() {
    return (long) Math.min(MAX_HELD_AUTHOR_COUNT, laptopCount / 2) * countEditsPerSite();
  }

  /** Gives each connected laptop, which merges throughout, its own machine if there are enough. */
  private int countDedicatedMachines() {
    return machineCount > depotAddresses.size() ? depotAddresses.size() : 0;
  }

  private int findMachineIndex(int laptopIndex) {
    int dedicatedCount = countDedicatedMachines();
    return laptopIndex < dedicatedCount
        ? laptopIndex
        : dedicatedCount + (laptopIndex - dedicatedCount) % (machineCount - dedicatedCount);
  }

  List<Integer> listLaptopIndexes(int machineIndex) {
    return IntStream.range(0, laptopCount)
        .filter(index -> findMachineIndex(index) == machineIndex)
        .boxed()
        .toList();
  }

  LaptopKind findKind(int laptopIndex) {
    int depotCount = depotAddresses.size();
    if (laptopIndex < depotCount) {
      return LaptopKind.CONNECTED;
    } else if (laptopIndex <= depotCount + 1) {
      return laptopIndex == depotCount ? LaptopKind.PINNED : LaptopKind.FAST_CLOCK;
    }
    boolean hasBurst = machineCount - countDedicatedMachines() >= BURST_LAPTOP_COUNT;
    return hasBurst && laptopIndex >= laptopCount - BURST_LAPTOP_COUNT
        ? LaptopKind.BURST
        : LaptopKind.ORDINARY;
  }

  /** Returns whether an application saves on the laptop throughout its sync. */
  boolean isSaving(int laptopIndex) {
    return laptopIndex % SAVING_LAPTOP_INTERVAL == 0;
  }

  /** Returns the id of the row that ends the laptop's saves. Those have the following ids. */
  long getFinalSaveId(int laptopIndex) {
    return (laptopIndex + 1) * SAVE_IDS_PER_LAPTOP;
  }

  int findHomeDepotIndex(int laptopIndex) {
    return findKind(laptopIndex) == LaptopKind.BURST ? 0 : laptopIndex % depotAddresses.size();
  }

  /** Returns the home depot, then others that differ between laptops to spread a failover. */
  List<Address> listDepots(int laptopIndex) {
    IntStream otherIndexes =
        new SplittableRandom(laptopIndex).ints(FAILOVER_DEPOT_COUNT * 4L, 0, depotAddresses.size());
    return IntStream.concat(IntStream.of(findHomeDepotIndex(laptopIndex)), otherIndexes)
        .distinct()
        .limit(FAILOVER_DEPOT_COUNT)
        .mapToObj(depotIndex -> Address.parse(depotAddresses.get(depotIndex)))
        .toList();
  }

  /** Returns the depot of a machine's lone syncs, on one of the ports after a real depot's. */
  Address findUncontendedDepot(int machineIndex) {
    Address address = Address.parse(depotAddresses.get(machineIndex % depotAddresses.size()));
    return new Address(address.host(), address.port() + 1 + machineIndex / depotAddresses.size());
  }

  /**
   * Returns when the laptop connects, as a fraction of the storm's window. Real laptops share no
   * machine, so those that do here connect at equal intervals, from a random start.
   */
  double drawConnectPosition(int laptopIndex) {
    int machineIndex = findMachineIndex(laptopIndex);
    double phase = new SplittableRandom(seed * machineCount + machineIndex).nextDouble();
    List<Integer> laptopIndexes = listLaptopIndexes(machineIndex);
    return switch (findKind(laptopIndex)) {
      case PINNED -> 0;
      case CONNECTED -> phase / 10;
      case BURST -> 1;
      default -> (laptopIndexes.indexOf(laptopIndex) + phase) / laptopIndexes.size();
    };
  }

  Author createLaptopAuthor(int laptopIndex) {
    int version = findKind(laptopIndex) == LaptopKind.PINNED ? 1 : Workload.LAPTOP_VERSION;
    return createAuthor(laptopSiteIds.get(laptopIndex), version);
  }

  /** Returns a laptop's week of edits. */
  Author createAuthor(int siteId, int schemaVersion) {
    return new Author(siteId, schemaVersion, countEditsPerSite(), EditMix.BALANCED);
  }

  /** Returns the laptops that have no replica; headquarters starts with their edits in its log. */
  List<Author> createSimulatedAuthors() {
    return simulatedSiteIds.stream().map(id -> createAuthor(id, Workload.LAPTOP_VERSION)).toList();
  }

  List<Author> createBacklogAuthors() {
    return createWorkload().createWriters(writerSiteIds, countEditsPerSite());
  }

  /** Logs the backlog at headquarters. Every third writer has sealed each transaction by itself. */
  void appendBacklog(FleetBuilder fleet) {
    List<Author> writers = createBacklogAuthors();
    Map<Boolean, List<Author>> writersByIsOnline =
        writers.stream()
            .collect(
                Collectors.partitioningBy(
                    writer -> writers.indexOf(writer) % SMALL_BATCH_WRITER_INTERVAL == 0));
    writersByIsOnline.forEach(
        (isOnline, group) -> fleet.appendBacklog(group, isOnline ? 1 : Integer.MAX_VALUE));
  }

  List<Author> createAllAuthors() {
    List<Author> laptops =
        IntStream.range(0, laptopCount).mapToObj(this::createLaptopAuthor).toList();
    return Stream.of(createBacklogAuthors(), createSimulatedAuthors(), laptops)
        .flatMap(List::stream)
        .toList();
  }
}
