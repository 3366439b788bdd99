package io.syncline.sim.simulation.check;

import com.google.protobuf.InvalidProtocolBufferException;
import io.syncline.core.SynclineException;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import io.syncline.sim.simulation.workload.TransactionGenerator;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.storage.Replica;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.ClockSkewException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Runs the application's transactions and rounds on a fleet, and records them in a history. */
public final class HistoryRecorder {
  /** Keeps evidence that depends on the five-minute limit clear of that limit. */
  private static final long MIN_EVIDENT_ERROR_MILLIS = Clock.MAX_SKEW_MILLIS + 30_000;

  private final SimulatedFleet fleet;
  private final History history = History.createEmpty();
  private final TransactionGenerator generator;
  private final Map<String, SiteRecord> records = new HashMap<>();
  private final Set<String> impersonatorNames = new HashSet<>();
  private final BitSet replicatedEditIds = new BitSet();

  public HistoryRecorder(SimulatedFleet fleet) {
    this.fleet = fleet;
    generator = new TransactionGenerator(fleet.getScheduler().createRandom());
  }

  public History getHistory() {
    return history;
  }

  /** Reads the replica of {@code site}, and records the result if it has changed. */
  public Observation observeReplica(SimulatedSite site) {
    SiteRecord record = getRecord(site);
    Database database = site.getDatabase();
    Observation observation =
        Observation.readReplica(
            site.getName(),
            fleet.getScheduler().getEpochMillis(),
            (int) database.queryLong("SELECT schema_version FROM syncline_status"),
            record.ownEditIds,
            database);
    if (record.lastObservation == null || !record.lastObservation.hasSameContents(observation)) {
      history.observations().add(observation);
      if (site.hasReplica() && record.lastObservation != null) {
        countLateEdits(site.getReplica(), record.lastObservation, observation);
      }
      record.lastObservation = observation;
      recordStep(
          Text.format(
              "%s shows v%d %s", site, observation.schemaVersion(), observation.formatEditIds()));
      BitSet receivedEditIds = (BitSet) observation.editIds().clone();
      receivedEditIds.andNot(record.ownEditIds);
      replicatedEditIds.or(receivedEditIds);
      if (site.isDepot()) {
        record.replicatedEditIds.or(receivedEditIds);
      }
    }
    return observation;
  }

  /** Counts the merged edits that are older than one whose row clock the replica has collected. */
  private void countLateEdits(Replica replica, Observation before, Observation after) {
    BitSet newEditIds = before.findMissingEdits(after.editIds());
    if (newEditIds.isEmpty()
        || GarbageCollectionHorizon.readHorizon(replica.getDatabase()).clock() == 0) {
      return;
    }
    before.editIds().stream()
        .filter(
            editId ->
                editId > newEditIds.nextSetBit(0)
                    && !before.ownEditIds().get(editId)
                    && readEditTime(replica, editId) == null)
        .max()
        .ifPresent(
            collectedId ->
                history.addToCounter(
                    "edits merged after a later one was collected",
                    newEditIds.get(0, collectedId).cardinality()));
  }

  public Transaction commitTransaction(SimulatedSite site) {
    SiteRecord record = getRecord(site);
    Observation before = observeReplica(site);
    List<ItemEdit> edits = generator.commitTransaction(site.getDatabase(), before);
    if (site.hasPreviousRelease()) {
      history.addToCounter("edits under the previous release", edits.size());
    }
    record.ownEditIds = (BitSet) record.ownEditIds.clone();
    edits.forEach(edit -> record.ownEditIds.set(edit.id()));
    recordStep(site + " commits " + edits.stream().map(ItemEdit::toString).toList());
    Transaction transaction =
        new Transaction(before, edits, observeReplica(site), site.getHost().getWallOffsetMillis());
    history.transactions().add(transaction);
    recordClockReading(site);
    record.editIdsSinceClockStep.or(transaction.getEditIds());
    if (record.isClockRefused) {
      history.observedErrorEditIds().or(transaction.getEditIds());
    } else if (transaction.clockOffsetMillis() > MIN_EVIDENT_ERROR_MILLIS) {
      record.fastTransactions.add(transaction);
    }
    return transaction;
  }

  /** Starts a round of {@code device}, records its outcome, and returns whether it completed. */
  public CompletableFuture<Boolean> startRound(SimulatedSite device, SimulatedSite... depots) {
    Map<String, SiteState> statesAtStart = new HashMap<>();
    fleet.getDepots().forEach(depot -> statesAtStart.put(depot.getName(), getState(depot)));
    SiteState deviceAtStart = getState(device);
    recordStep(device + " syncs with " + List.of(depots));
    return device
        .sync(depots)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                recordRoundFailure(deviceAtStart, Futures.unwrapFailure(failure));
              } else {
                recordRound(deviceAtStart, statesAtStart.get(result.depotName()), result);
              }
              return failure == null;
            });
  }

  /** Records an exception unless it is a refusal or a network failure that Syncline reports. */
  public void recordIfUnexpected(String source, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      boolean isExpected =
          cause instanceof CompletionException
              || cause instanceof InvalidProtocolBufferException
              || (cause instanceof SynclineException && !(cause instanceof StorageException));
      if (!isExpected) {
        recordFailure(source, failure);
        return;
      }
    }
  }

  public void recordFailure(String source, Throwable failure) {
    StringWriter stackTrace = new StringWriter();
    failure.printStackTrace(new PrintWriter(stackTrace));
    fleet.getScheduler().getTrace().recordNote(source + " failed: " + stackTrace);
    history.failures().add(source + " failed: " + failure);
  }

  /** Keeps a violation of P8 up to now. Call it before exempting any edit from that check. */
  public void checkAuthorization() {
    Violation.findViolation(new AuthorizationChecker(), history)
        .ifPresent(history.earlierViolations()::add);
  }

  /** Lets the revoked {@code site} show {@code editIds} from now on. */
  public void permitEdits(SimulatedSite site, BitSet editIds) {
    BitSet confidentialIds = history.confidentialEditIds().get(site.getName());
    if (confidentialIds != null && confidentialIds.intersects(editIds)) {
      checkAuthorization();
      confidentialIds.andNot(editIds);
    }
  }

  /** Records that {@code cause} involves a replica at {@code oldVersion}. */
  public void recordVersionGap(String cause, int oldVersion) {
    int newVersion =
        history.observations().stream()
            .mapToInt(Observation::schemaVersion)
            .max()
            .orElse(oldVersion);
    history.versionGaps().add(new VersionGap(cause, oldVersion, newVersion));
  }

  /** A depot serves {@code site} only the partitions of the device whose identity it presents. */
  public void recordImpersonation(SimulatedSite site) {
    impersonatorNames.add(site.getName());
  }

  public void recordClockStep(SimulatedSite site) {
    history.clockFaultHosts().add(site.getName());
    history.clockErrors().addError(site.getName(), site.getHost().getWallOffsetMillis());
    getRecord(site).editIdsSinceClockStep.clear();
    getRecord(site).isClockRefused = false;
    recordDisturbance(site);
  }

  /** Exempts the rounds that {@code site} is part of now from the checks. */
  public void recordDisturbance(SimulatedSite site) {
    getRecord(site).disturbanceCount++;
  }

  public DiskContents getDiskContents(SimulatedSite site) {
    SiteRecord record = getRecord(site);
    BitSet unsentEditIds = (BitSet) record.ownEditIds.clone();
    unsentEditIds.andNot(replicatedEditIds);
    return new DiskContents(
        record.ownEditIds, (BitSet) record.replicatedEditIds.clone(), unsentEditIds);
  }

  /** Records that the disk of {@code site} was replaced by a copy that holds {@code contents}. */
  public void recordDiskReplacement(SimulatedSite site, DiskContents contents) {
    SiteRecord record = new SiteRecord();
    record.isLogIncomplete = true;
    record.ownEditIds = contents.ownEditIds();
    record.replicatedEditIds.or(contents.replicatedEditIds());
    record.disturbanceCount = getRecord(site).disturbanceCount + 1;
    records.put(site.getName(), record);
    history.copiedEditIds().or(contents.unsentEditIds());
  }

  /** Records the final contents of {@code sites}, and what their disks are responsible for. */
  public void recordFinalState(List<SimulatedSite> sites) {
    for (SimulatedSite site : sites) {
      history.retainedEditIds().or(getRecord(site).ownEditIds);
      history.retainedEditIds().or(getRecord(site).replicatedEditIds);
      if (site.hasReplica()) {
        Observation observation = observeReplica(site);
        history.finalObservations().add(observation);
        history
            .conflictLists()
            .add(ConflictList.readConflicts(observation, site.getReplica().getDatabase()));
        observation.editIds().stream()
            .forEach(
                editId ->
                    history
                        .editTimes()
                        .computeIfAbsent(editId, id -> readEditTime(site.getReplica(), id)));
      }
    }
  }

  private record SiteState(
      SimulatedSite site,
      int disturbanceCount,
      BitSet ownEditIds,
      @Nullable Observation observation) {}

  private SiteState getState(SimulatedSite site) {
    SiteRecord record = getRecord(site);
    return new SiteState(site, record.disturbanceCount, record.ownEditIds, record.lastObservation);
  }

  private boolean isUndisturbed(SiteState state) {
    return getRecord(state.site()).disturbanceCount == state.disturbanceCount()
        && !state.site().isStopping();
  }

  private void recordRound(SiteState device, @Nullable SiteState depot, SyncResult result) {
    recordStep(device.site() + " completes " + result);
    if (result.isSnapshotLoaded() && device.observation() != null) {
      recordVersionGap("snapshot loads", device.observation().schemaVersion());
    }
    if (depot == null || !isUndisturbed(device) || !isUndisturbed(depot)) {
      return;
    }
    recordClockReading(device.site());
    getRecord(depot.site()).replicatedEditIds.or(device.ownEditIds());
    getRecord(depot.site()).isLogIncomplete &= result.isIsolated();
    if (depot.observation() != null) {
      history
          .rounds()
          .add(
              new Round(
                  depot.observation(),
                  observeReplica(device.site()),
                  device.site().getReplica().getSchema().getPin().orElse(Integer.MAX_VALUE),
                  device.site().getHost().getWallOffsetMillis()
                      - depot.site().getHost().getWallOffsetMillis(),
                  result.pullProblem() != null
                      || getRecord(depot.site()).isLogIncomplete
                      || (impersonatorNames.contains(device.site().getName())
                          && new PartitionStore(device.site().getDatabase()).isPartitioned()),
                  result.isSnapshotLoaded()));
    }
  }

  private void recordRoundFailure(SiteState device, RuntimeException failure) {
    fleet.getScheduler().getTrace().recordNote(device.site() + " fails its round: " + failure);
    recordIfUnexpected("a round of " + device.site(), failure);
    if (failure instanceof ClockSkewException refusal
        && refusal.isPeerVerified()
        && isUndisturbed(device)
        && Math.abs(device.site().getHost().getWallOffsetMillis()) > MIN_EVIDENT_ERROR_MILLIS) {
      SiteRecord record = getRecord(device.site());
      record.isClockRefused = true;
      history.observedErrorEditIds().or(record.editIdsSinceClockStep);
    }
  }

  /** A right clock that reads well before an earlier edit's wall time is evidence of its error. */
  private void recordClockReading(SimulatedSite site) {
    long nowMillis = fleet.getScheduler().getEpochMillis();
    for (Transaction transaction : getRecord(site).fastTransactions) {
      long leadMillis = transaction.getCommitMillis() + transaction.clockOffsetMillis() - nowMillis;
      if (site.getHost().getWallOffsetMillis() == 0 && leadMillis > MIN_EVIDENT_ERROR_MILLIS) {
        history.clockErrors().addLaterReading(transaction.getEditIds(), nowMillis);
      }
    }
  }

  /** Returns null while the edit is unsealed, and once its clock is collected. */
  private static @Nullable EditTime readEditTime(Replica replica, int editId) {
    Catalog catalog = replica.getSchema().getCatalog();
    Table table =
        catalog
            .findLiveTable(
                catalog.isPartitioned() && WorkloadPartitions.isShared(editId)
                    ? "shared_marker"
                    : "marker")
            .orElseThrow();
    List<Value> key =
        List.of(Value.ofInteger(editId), Value.ofInteger(WorkloadPartitions.getIndex(editId)));
    Timestamp time =
        replica
            .readRowState(
                table.getId(), RowKey.of(table, key.subList(0, table.getKeyColumns().size())))
            .insertTime();
    return time == null || time.equals(Timestamp.ZERO)
        ? null
        : new EditTime(time.clock(), time.siteId());
  }

  private SiteRecord getRecord(SimulatedSite site) {
    return records.computeIfAbsent(site.getName(), name -> new SiteRecord());
  }

  private void recordStep(String description) {
    fleet.getScheduler().getTrace().recordStep(description);
  }
}
