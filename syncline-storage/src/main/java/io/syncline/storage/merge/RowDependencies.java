package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.SeenInsert;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.AnnouncedCuts;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.Dependency;
import io.syncline.storage.batch.MissingRow;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.merge.RowEventIndex.Event;
import io.syncline.storage.merge.RowEventIndex.IndexedBatch;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the INSERTs that the batches of one merge need, because they update a row which the table
 * lacks, or has from an earlier INSERT. Without them only a part of a transaction would show.
 *
 * <p>Few merges need one, so an instance starts <em>optimistic</em>: it decodes no batch, and
 * checks only the row that a held batch has awaited. The writer must then throw a {@link
 * MissingRowException} for each absent row.
 *
 * <p>A result can hold a batch needlessly. Each replay examines the awaited row again.
 */
final class RowDependencies {
  private final MergeStores stores;
  private final HeldRowIndex heldIndex;
  private final Subscription subscription;
  private final List<Batch> receivedBatches;
  private final Map<Long, Long> streamOffsets;
  private final Map<Hash, List<Dependency>> dependenciesByHash = new HashMap<>();
  private final Map<Integer, Set<Hash>> reportsByAuthorId = new HashMap<>();
  private final Map<Integer, TableRows> rowsByTableId = new HashMap<>();
  private final Map<Integer, Long> appliedClocksBySiteId = new HashMap<>();
  private final List<Batch> committedBatches = new ArrayList<>();
  private final Set<Hash> committedHashes = new HashSet<>();
  private final Map<Hash, Set<RowReference>> lostRowsByHash = new HashMap<>();
  private boolean isOptimistic = true;
  private @Nullable Snapshot snapshot;

  /** What one plan reads, loaded when its first row is examined. */
  private record Snapshot(
      Catalog catalog,
      GarbageCollectionHorizon horizon,
      RowClocks clocks,
      boolean hasUnsealedEdits,
      RowEventIndex receivedEvents,
      RowEventIndex heldEvents,
      Set<Hash> pendingResidualHashes,
      Map<Integer, List<Batch>> unheldBatchesBySiteId,
      boolean areCutsCovered,
      long minUnindexedClock) {}

  /** {@code receivedBatches} complete {@code streamOffsets}. Both are empty for a replay. */
  RowDependencies(
      MergeStores stores,
      HeldRowIndex heldIndex,
      List<Batch> receivedBatches,
      Map<Long, Long> streamOffsets) {
    this.stores = stores;
    this.heldIndex = heldIndex;
    this.receivedBatches = receivedBatches;
    this.streamOffsets = streamOffsets;
    subscription = stores.readSubscription();
  }

  Subscription getSubscription() {
    return subscription;
  }

  /** Returns whether the writer of {@code batches} must throw a {@link MissingRowException}. */
  boolean needsRowCheck(List<Batch> batches) {
    return isOptimistic && batches.stream().anyMatch(RowDependencies::canAwaitRow);
  }

  /** From now on, looks up the updated rows of each batch. */
  void enableRowLookups() {
    isOptimistic = false;
    dependenciesByHash.clear();
  }

  /**
   * Returns the absent rows that {@code batches} update without awaiting their lost or revoked
   * INSERT.
   */
  List<RowReference> listLostRows(List<Batch> batches) {
    return lostRowsByHash.isEmpty()
        ? List.of()
        : batches.stream()
            .flatMap(batch -> lostRowsByHash.getOrDefault(batch.hash(), Set.of()).stream())
            .toList();
  }

  void recordCommit(List<Batch> batches) {
    committedBatches.addAll(batches);
  }

  /** Returns whether this merge has applied the batch. */
  boolean isCommitted(Hash hash) {
    committedBatches.forEach(batch -> committedHashes.add(batch.hash()));
    committedBatches.clear();
    return committedHashes.contains(hash);
  }

  /**
   * Returns one dependency for each set of suppliers, unless this merge has applied one of them.
   */
  List<Dependency> listDependencies(Batch batch, boolean mayBeHeld, Set<Hash> selectedHashes) {
    if ((isOptimistic && !mayBeHeld)
        || !canAwaitRow(batch)
        || !subscription.contains(batch.header().getPartitionId())) {
      return List.of();
    }
    List<Dependency> dependencies = dependenciesByHash.get(batch.hash());
    if (dependencies == null) {
      dependencies =
          isOptimistic
              ? stores
                  .awaited
                  .findAwaitedRow(batch.hash())
                  .map(row -> findDependency(batch, row, selectedHashes))
                  .stream()
                  .toList()
              : examineRows(batch, selectedHashes);
      dependenciesByHash.put(batch.hash(), dependencies);
    }
    return dependencies.stream()
        .filter(dependency -> dependency.supplierHashes().stream().noneMatch(this::isCommitted))
        .toList();
  }

  /** Call before the snapshot or transaction of a plan ends. */
  void releaseSnapshot() {
    snapshot = null;
    reportsByAuthorId.clear();
    appliedClocksBySiteId.clear();
    rowsByTableId.values().forEach(TableRows::close);
    rowsByTableId.clear();
  }

  /** Site id 0 carries changed rows, which are complete states. A migration applies whole. */
  private static boolean canAwaitRow(Batch batch) {
    return batch.header().siteId() != 0 && batch.header().siteId() != Migration.RESIDUAL_SITE_ID;
  }

  /**
   * Of the writes that have not arrived, it keeps each site's latest, whose skip covers the others.
   */
  private List<Dependency> examineRows(Batch batch, Set<Hash> selectedHashes) {
    Map<Map.Entry<Long, List<Hash>>, Dependency> dependencies = new LinkedHashMap<>();
    RowEventIndex.forEachReadableRow(
        batch,
        Section::readRowsWithSeenDeletes,
        (tableId, row) -> {
          Dependency dependency =
              row.insertTime() == null && row.deleteTime() == null
                  ? findDependency(
                      batch,
                      new MissingRow(tableId, row.key(), SeenInsert.ofUpdate(row)),
                      selectedHashes)
                  : null;
          if (dependency != null) {
            dependencies.merge(
                Map.entry(dependency.awaitedHash().high(), dependency.supplierHashes()),
                dependency,
                (first, second) ->
                    second.awaitedHash().low() > first.awaitedHash().low() ? second : first);
          }
        });
    return List.copyOf(dependencies.values());
  }

  /** Returns null if the UPDATE of {@code row} shows, loses to a DELETE, or has lost its INSERT. */
  private @Nullable Dependency findDependency(
      Batch batch, MissingRow row, Set<Hash> selectedHashes) {
    Snapshot state = getSnapshot();
    Table table = state.catalog.findTable(row.tableId());
    if (table == null || table.isDropped()) {
      return null;
    }
    BatchHeader header = batch.header();
    SeenInsert seen = row.seenInsert();

    List<Event> events = listEvents(header, row, state, getReportedHashes(header.siteId(), state));
    // A DELETE of this merge can remove an earlier row with the same key.
    long deleteClock =
        events.stream()
            .filter(event -> event.isDelete() && !seen.isSupersededBy(event.clock()))
            .filter(
                event ->
                    state.receivedEvents.containsBatch(event.batch().hash())
                        || selectedHashes.contains(event.batch().hash()))
            .mapToLong(Event::clock)
            .reduce(0, Math::max);
    boolean isStored =
        rowsByTableId
            .computeIfAbsent(table.getId(), id -> new TableRows(stores.database, table))
            .containsRow(row.key());
    // A restored site shows its own UPDATEs on the rows of its backup.
    boolean isInsertUnapplied =
        seen.kind() == SeenInsert.Kind.NAMED
            && header.siteId() != stores.siteId
            && seen.time().siteId() != header.siteId()
            && seen.time().clock()
                > appliedClocksBySiteId.computeIfAbsent(
                    seen.time().siteId(), stores.applied::getMaxClock);
    if (isStored && deleteClock == 0 && !isInsertUnapplied) {
      return null;
    }
    RowState times =
        joinRowTimes(
            row.key(),
            state.clocks.findClock(table, row.key()),
            state.hasUnsealedEdits ? stores.unsealedRows.findEdits(table, row.key()) : null);
    if ((isStored && deleteClock == 0)
        || (times.isVisible() && getClock(times.insertTime()) >= deleteClock)) {
      if (!isInsertUnapplied
          || !namesLaterInsert(seen, times, state.horizon)
          || replacesRow(seen, times, events, state)) {
        return null;
      }
      events.removeIf(event -> event.clock() < seen.time().clock());
    }
    long minClock = Math.max(deleteClock, getClock(times.deleteTime()));
    events.removeIf(event -> event.clock() <= minClock);
    return seen.isSupersededBy(minClock)
        ? null
        : createDependency(batch, row, events, minClock != 0, times.getMaxClock(), selectedHashes);
  }

  /** {@code events} are the unapplied ones after the DELETE of the absent {@code row}. */
  private @Nullable Dependency createDependency(
      Batch batch,
      MissingRow row,
      List<Event> events,
      boolean hasDelete,
      long maxRowClock,
      Set<Hash> selectedHashes) {
    Snapshot state = getSnapshot();
    BatchHeader header = batch.header();
    SeenInsert seen = row.seenInsert();

    List<Hash> supplierHashes = new ArrayList<>();
    long maxClock = Math.max(header.maxClock(), seen.time().clock()); // A correction is backdated.

    events.stream()
        .filter(event -> !event.isDelete() && event.clock() <= maxClock)
        .forEach(event -> supplierHashes.add(0, event.batch().hash()));
    // A depot had accepted a collected INSERT before this batch was written.
    Timestamp awaitedTime =
        seen.kind() == SeenInsert.Kind.COLLECTED
            ? new Timestamp(header.maxClock(), 0)
            : seen.time();
    boolean isAwaited =
        !supplierHashes.isEmpty() || mayBeInTransit(header, seen, hasDelete, maxRowClock);
    if (isAwaited
        ? supplierHashes.stream().anyMatch(getReportedHashes(header.siteId(), state)::contains)
            || (supplierHashes.isEmpty()
                && !mayBeUnindexed(seen, state)
                && (stores.awaited.isWriteSkipped(awaitedTime)
                    || stores.awaited.isWriteSkipped(stores.awaited.findAcceptanceBound(batch))))
        : !hasDelete && state.horizon.clock() == 0) {
      // After a DELETE, only a named INSERT is certain to have existed.
      if (!hasDelete || seen.kind() == SeenInsert.Kind.NAMED || !supplierHashes.isEmpty()) {
        lostRowsByHash
            .computeIfAbsent(batch.hash(), hash -> new HashSet<>())
            .add(new RowReference(row.tableId(), row.key()));
      }
      return null;
    } else if (!isAwaited) {
      return null;
    }
    // The quarantine lacks the batches of a pending migration, which must not count as lost.
    Hash awaitedHash =
        supplierHashes.isEmpty()
            ? AwaitedWrites.encodeWriteTime(awaitedTime)
            : state.pendingResidualHashes.contains(supplierHashes.get(0))
                ? batch.hash()
                : supplierHashes.get(0);
    // A later DELETE can hide a collected one on every site, so only that later one ends the wait.
    boolean mayHideDelete = AwaitedWrites.mayHaveCollectedDelete(seen, state.horizon);
    for (Event event : events) {
      if (event.isDelete()
          && (mayHideDelete || selectedHashes.contains(event.batch().hash()))
          && (seen.isSupersededBy(event.clock())
              || (event.equals(events.get(events.size() - 1))
                  && !mayBeInTransit(header, seen, true, maxRowClock)))) {
        supplierHashes.add(event.batch().hash());
      }
    }
    return new Dependency(Dependency.Kind.ROW, awaitedHash, supplierHashes, row);
  }

  /**
   * Returns whether a full index can have omitted an INSERT whose batch {@code seen} does not name.
   */
  private static boolean mayBeUnindexed(SeenInsert seen, Snapshot state) {
    return seen.kind() != SeenInsert.Kind.NAMED && state.minUnindexedClock < seen.time().clock();
  }

  /** Returns whether the INSERT of an absent row can be in an unapplied batch that no index has. */
  private boolean mayBeInTransit(
      BatchHeader header, SeenInsert seen, boolean hasDelete, long maxRowClock) {
    // Such a batch announces no cut, and release 0.3.0 does not name every INSERT.
    boolean lacksEvidence =
        header.formatVersion() < BatchHeader.EXTENDED_FORMAT_VERSION
            && !Migration.isReservedSiteId(header.siteId());
    Snapshot state = getSnapshot();
    Timestamp time = seen.time();
    return switch (seen.kind()) {
      case NAMED ->
          time.siteId() != header.siteId()
              || (time.clock() < header.minClock()
                  && !stores.awaited.hasSkippedBatch(time.siteId()));
      case COLLECTED ->
          lacksEvidence
              || !state.areCutsCovered
              || mayBeUnindexed(seen, state)
              // Unless a full index has omitted the INSERT, only a DELETE explains the absence.
              || (!hasDelete && state.minUnindexedClock == Long.MAX_VALUE);
      case REPLACED_WRITE ->
          lacksEvidence
              && time.clock() > Math.min(maxRowClock, stores.applied.getMaxClock(time.siteId()));
      case UNKNOWN -> false;
    };
  }

  /**
   * Returns, by clock, the events of unapplied batches that the author of {@code header} can have
   * seen.
   */
  private List<Event> listEvents(
      BatchHeader header, MissingRow row, Snapshot state, Set<Hash> reportedHashes) {
    List<Event> events = state.heldEvents.listEvents(row.tableId(), row.key());
    events.removeIf(
        event -> {
          Hash hash = event.batch().hash();
          return state.pendingResidualHashes.contains(hash)
              ? event.batch().schemaVersion() > header.schemaVersion()
              : !reportedHashes.contains(hash) && !stores.held.contains(hash);
        });
    events.addAll(state.receivedEvents.listEvents(row.tableId(), row.key()));
    if (state.minUnindexedClock != Long.MAX_VALUE
        && row.seenInsert().kind() == SeenInsert.Kind.NAMED) {
      addUnindexedInsert(header, row.seenInsert().time(), state, events);
    }
    events.sort(Comparator.comparingLong(Event::clock));
    return events;
  }

  /**
   * Finds the batch of the INSERT at {@code time} by its header, if a full index has omitted it.
   */
  private void addUnindexedInsert(
      BatchHeader header, Timestamp time, Snapshot state, List<Event> events) {
    if (events.stream().anyMatch(event -> event.clock() == time.clock())) {
      return;
    }
    Stream.concat(
            state.unheldBatchesBySiteId.getOrDefault(time.siteId(), List.of()).stream(),
            stores.awaited.listBatchesSpanning(time).stream())
        .filter(
            batch ->
                batch.header().getPartitionId() == header.getPartitionId()
                    && batch.header().minClock() <= time.clock()
                    && batch.header().maxClock() >= time.clock()
                    && !batch.isEnvelope()
                    && !batch.header().equals(header))
        .forEach(batch -> events.add(new Event(IndexedBatch.ofBatch(batch), time.clock(), false)));
  }

  private Set<Hash> getReportedHashes(int authorId, Snapshot state) {
    return reportsByAuthorId.computeIfAbsent(
        authorId,
        unused -> {
          Set<Hash> reports = new HashSet<>();
          for (Batch batch : stores.awaited.listReportedBatches(authorId)) {
            state.heldEvents.addBatch(batch);
            reports.add(batch.hash());
          }
          return reports;
        });
  }

  private Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = readSnapshot();
    }
    return snapshot;
  }

  private Snapshot readSnapshot() {
    RowEventIndex receivedEvents = new RowEventIndex();
    List<Batch> unheldBatches = new ArrayList<>();
    if (!isOptimistic) {
      receivedBatches.stream()
          .filter(batch -> !isCommitted(batch.hash()))
          .forEach(unheldBatches::add);
      unheldBatches.forEach(receivedEvents::addBatch);
    }
    RowEventIndex heldEvents = heldIndex.refreshIndex(stores.held);
    Set<Hash> pendingResidualHashes = new HashSet<>();
    for (Batch batch : new ResidualBlocks(stores.database).openPendingBatches(stores.schema)) {
      pendingResidualHashes.add(batch.hash());
      unheldBatches.add(batch);
      try {
        heldEvents.addBatch(batch);
      } catch (StorageException e) {
        throw e;
      } catch (SynclineException expected) {
        // A damaged block must not stop merges. Its migration fetches it again.
      }
    }
    Catalog catalog = stores.schema.getCatalog();
    boolean hasUnsealedEdits = !stores.outbox.isEmpty();
    if (hasUnsealedEdits) {
      stores.unsealedRows.updateIndex(catalog);
    }
    return new Snapshot(
        catalog,
        GarbageCollectionHorizon.readHorizon(stores.database),
        new RowClocks(stores.database),
        hasUnsealedEdits,
        receivedEvents,
        heldEvents,
        pendingResidualHashes,
        unheldBatches.stream().collect(Collectors.groupingBy(batch -> batch.header().siteId())),
        new AnnouncedCuts(stores.database).areCutsCovered(receivedBatches, streamOffsets),
        unheldBatches.stream()
            .filter(
                batch ->
                    (pendingResidualHashes.contains(batch.hash()) ? heldEvents : receivedEvents)
                        .isFull())
            .mapToLong(batch -> batch.header().minClock())
            .reduce(heldEvents.isFull() ? stores.held.findMinClock() : Long.MAX_VALUE, Math::min));
  }

  /**
   * Returns whether an UPDATE among {@code changes}, which turn {@code oldClock} into {@code
   * newClock}, lacks its row without a DELETE that explains it.
   */
  static boolean isRowMissing(
      List<RowState> changes,
      @Nullable RowState oldClock,
      RowState newClock,
      @Nullable RowState unsealedEdits,
      GarbageCollectionHorizon horizon) {
    if (newClock.isVisible()) {
      for (RowState change : changes) {
        if (change.insertTime() == null
            && change.deleteTime() == null
            && namesLaterInsert(SeenInsert.ofUpdate(change), newClock, horizon)) {
          return true;
        }
      }
      return false;
    }
    RowState times = joinRowTimes(newClock.key(), newClock, unsealedEdits);
    Set<Timestamp> missingTimes = new HashSet<>();
    for (RowState change : changes) {
      SeenInsert seen = SeenInsert.ofUpdate(change);
      if (change.insertTime() != null
          || change.deleteTime() != null
          || seen.isSupersededBy(getClock(times.deleteTime()))) {
        continue;
      } else if (seen.kind() != SeenInsert.Kind.REPLACED_WRITE || times.deleteTime() == null) {
        return !times.isVisible();
      }
      missingTimes.add(seen.time());
    }
    // A replaced write that has applied has awaited the INSERT itself.
    if (!missingTimes.isEmpty()) {
      Stream.concat(Stream.ofNullable(oldClock), changes.stream())
          .flatMap(row -> row.cells().stream())
          .forEach(cell -> missingTimes.remove(cell.timestamp()));
    }
    return !missingTimes.isEmpty() && !times.isVisible();
  }

  /**
   * Returns whether {@code row} is an earlier one with the key of the row that an UPDATE has seen.
   * Its DELETE can be in transit, and would then hide the UPDATE. The INSERTs of migrations and
   * corrections are backdated, so their time shows no order.
   */
  private static boolean namesLaterInsert(
      SeenInsert seen, RowState row, GarbageCollectionHorizon horizon) {
    return seen.kind() == SeenInsert.Kind.NAMED
        && !Migration.isReservedSiteId(seen.time().siteId())
        && seen.time().clock() >= horizon.clock()
        && seen.time().clock() > getClock(row.insertTime());
  }

  /**
   * Returns whether no DELETE separates {@code row} from the INSERT that {@code seen} names. That
   * INSERT then continues the row, as a REPLACE does, so an UPDATE need not await it.
   */
  private boolean replacesRow(SeenInsert seen, RowState row, List<Event> events, Snapshot state) {
    Timestamp deleteTime = seen.deleteTime();
    boolean hasArrived = events.stream().anyMatch(event -> event.clock() == seen.time().clock());
    // The author can have collected a DELETE, and this site the clock of an applied one.
    boolean mayLackDelete =
        deleteTime.equals(ReplacedTime.UNKNOWN)
            ? !hasArrived
            : (!hasArrived && !state.areCutsCovered)
                || (deleteTime.clock() > getClock(row.insertTime())
                    && (deleteTime.clock() >= state.horizon.clock()
                        || deleteTime.clock() > stores.applied.getMaxClock(deleteTime.siteId())));
    return !mayLackDelete
        && events.stream()
            .noneMatch(
                event ->
                    event.isDelete()
                        && event.clock() > getClock(row.insertTime())
                        && event.clock() <= seen.time().clock());
  }

  private static RowState joinRowTimes(
      RowKey key, @Nullable RowState clock, @Nullable RowState unsealedEdits) {
    RowState times = clock != null ? clock : RowState.ofUpdate(key, List.of());
    return unsealedEdits == null ? times : times.join(unsealedEdits.withCells(List.of()));
  }

  private static long getClock(@Nullable Timestamp time) {
    return time == null ? 0 : time.clock();
  }
}
