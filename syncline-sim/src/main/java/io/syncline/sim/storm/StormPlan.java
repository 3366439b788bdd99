package io.syncline.sim.storm;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.Json;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.EditMix;
import io.syncline.sim.bench.workload.Profile;
import io.syncline.sim.bench.workload.Workload;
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
import org.jspecify.annotations.Nullable;

/**
 * Everything that the machines of a storm agree on. Each derives its own sites and their edits from
 * it. Depot 0 is headquarters. The first {@link #countMeasuredLaptops} laptops run the shipped
 * watcher, and the others are simulated clients.
 */
record StormPlan(
    double scale,
    long seed,
    long weekStartMillis,
    long agedEditCount,
    long leadMillis,
    long windowMillis,
    List<String> depotAddresses,
    int clientMachineCount,
    List<Integer> writerSiteIds,
    List<Integer> laptopSiteIds) {
  static final Profile PROFILE = Profile.TRANSFORM;

  /** Headquarters publishes this version during the storm. No author writes its column. */
  static final int FINAL_SCHEMA_VERSION = Workload.LATEST_VERSION + 1;

  static final String FINAL_MIGRATION_SQL = "ALTER TABLE work_order ADD COLUMN dispatch_note TEXT;";

  private static final int SMALL_BATCH_WRITER_INTERVAL = 3;
  private static final int MAX_PULLING_LAPTOPS_PER_DEPOT = 25;
  private static final long SAVE_IDS_PER_LAPTOP = 1_000_000;
  private static final String FILE_NAME = "plan.json";
  private static final int MAX_HELD_AUTHOR_COUNT = 100;
  private static final int OBSERVED_SAVER_COUNT = 12;
  private static final int OBSERVED_AUTHOR_COUNT = 100;
  private static final int ENROLLED_DEPOT_COUNT = 3;

  /** What precedes a laptop's reconnect. */
  enum LaptopKind {
    /** Nothing. There is one per depot. */
    ORDINARY,
    /** It is pinned to version 1, fills its quarantine, and is unpinned. */
    PINNED,
    /** It edits with a clock that is two hours fast, and is refused until that is corrected. */
    FAST_CLOCK,
    /** Nothing, and it has no replica. */
    SIMULATED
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

  /** Returns the least edits that the pinned laptop holds: 2 million in a full storm. */
  long countHeldEdits() {
    return (long) Math.min(MAX_HELD_AUTHOR_COUNT, laptopSiteIds.size() / 2) * countEditsPerSite();
  }

  int countMeasuredLaptops() {
    return depotAddresses.size() + 2;
  }

  /** Machines are numbered in this order: depots, measured laptops, simulated clients. */
  int countMachines() {
    return depotAddresses.size() + countMeasuredLaptops() + clientMachineCount;
  }

  /** Returns the depot's planned address, on the interface {@code listenHost} if that is given. */
  Address getListenAddress(int depotIndex, @Nullable String listenHost) {
    Address address = Address.parse(depotAddresses.get(depotIndex));
    return listenHost == null ? address : new Address(listenHost, address.port());
  }

  /** Returns the other measured laptops whose saves the laptop times. */
  List<Integer> listObservedSavers(int laptopIndex) {
    return IntStream.range(1, Math.min(countMeasuredLaptops(), OBSERVED_SAVER_COUNT + 1))
        .mapToObj(distance -> (laptopIndex + distance) % countMeasuredLaptops())
        .toList();
  }

  /** Returns the other laptops whose offline edits the laptop times: its savers, and a sample. */
  List<Integer> listObservedAuthors(int laptopIndex) {
    int stride = Math.max(1, laptopSiteIds.size() / OBSERVED_AUTHOR_COUNT);
    return Stream.concat(
            listObservedSavers(laptopIndex).stream(),
            IntStream.iterate(
                    laptopIndex % stride,
                    index -> index < laptopSiteIds.size(),
                    index -> index + stride)
                .boxed())
        .filter(index -> index != laptopIndex)
        .distinct()
        .toList();
  }

  LaptopKind findKind(int laptopIndex) {
    if (laptopIndex < depotAddresses.size()) {
      return LaptopKind.ORDINARY;
    } else if (laptopIndex >= countMeasuredLaptops()) {
      return LaptopKind.SIMULATED;
    }
    return laptopIndex == depotAddresses.size() ? LaptopKind.PINNED : LaptopKind.FAST_CLOCK;
  }

  /** Further laptops only push, so that each of a few depots can have the load of a full storm. */
  boolean isPulling(int laptopIndex) {
    return laptopIndex < MAX_PULLING_LAPTOPS_PER_DEPOT * depotAddresses.size();
  }

  List<Integer> listSimulatedLaptopIndexes(int machineIndex) {
    return IntStream.range(countMeasuredLaptops(), laptopSiteIds.size())
        .filter(index -> index % clientMachineCount == machineIndex)
        .boxed()
        .toList();
  }

  /** Returns the id of the row that ends the laptop's saves. Those have the following ids. */
  long getFinalSaveId(int laptopIndex) {
    return (laptopIndex + 1) * SAVE_IDS_PER_LAPTOP;
  }

  List<Integer> listDepotIndexes(int laptopIndex) {
    return listDepotIndexes(laptopIndex, depotAddresses.size());
  }

  /** Returns the depots of a laptop's enrollment: its home depot, and two for a failover. */
  static List<Integer> listDepotIndexes(int laptopIndex, int depotCount) {
    int stride = Math.max(1, depotCount / ENROLLED_DEPOT_COUNT);
    return IntStream.range(0, Math.min(ENROLLED_DEPOT_COUNT, depotCount))
        .mapToObj(rank -> (laptopIndex + rank * stride) % depotCount)
        .toList();
  }

  /** Returns the time from the start of the storm to the laptop's reconnect, which is uniform. */
  long drawConnectDelayMillis(int laptopIndex) {
    return new SplittableRandom(seed * laptopSiteIds.size() + laptopIndex).nextLong(windowMillis);
  }

  Author createLaptopAuthor(int laptopIndex) {
    int version = findKind(laptopIndex) == LaptopKind.PINNED ? 1 : Workload.LAPTOP_VERSION;
    return new Author(
        laptopSiteIds.get(laptopIndex), version, countEditsPerSite(), EditMix.BALANCED);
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
    return Stream.concat(
            createBacklogAuthors().stream(),
            IntStream.range(0, laptopSiteIds.size()).mapToObj(this::createLaptopAuthor))
        .toList();
  }

  /** Returns whether a batch has edits of the offline week, and not only saves of the storm. */
  boolean hasOfflineEdits(BatchHeader header) {
    return Timestamp.toEpochMillis(header.minClock())
        <= weekStartMillis + Workload.OFFLINE_MILLIS + LaptopMachine.FAST_CLOCK_ERROR.toMillis();
  }
}
