package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateValueFilter;
import io.syncline.storage.row.RowClocks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A depot's search of its log for the writes of one site that the tables no longer show, with the
 * other changes of their rows. One instance finds one {@link LostWritePage}, in a read snapshot.
 */
public final class LostWriteSearch {
  private static final long MAX_PAGE_BYTES = 16 << 20;

  private final Database database;
  private final Catalog catalog;
  private final LateValueFilter lateValues;
  private final int siteId;
  private final UnexaminedPeriod period;
  private final NavigableMap<RowId, LostWritePage.Row> statesByRow = new TreeMap<>();
  private final Set<Hash> loggedHashes = new HashSet<>();

  /** The time of each predecessor that a batch of the period names and the log has not shown. */
  private final Map<Hash, Long> missingMillisByHash = new HashMap<>();

  private Subscription subscription = Subscription.ALL;
  private long maxPageBytes = MAX_PAGE_BYTES;
  private long pageBytes;
  private long minLostClock = Long.MAX_VALUE;
  private boolean hasPeriodEnd;

  /** The first row that does not fit the page; null if all do. */
  private @Nullable RowId nextRow;

  public LostWriteSearch(
      Database database, SchemaHistory schema, int siteId, UnexaminedPeriod period) {
    this.database = database;
    catalog = schema.getCatalog();
    lateValues = new LateValueFilter(catalog.getTables(), schema, siteId);
    this.siteId = siteId;
    this.period = period;
  }

  /** Omits the rows outside {@code subscription}. */
  public LostWriteSearch setSubscription(Subscription subscription) {
    this.subscription = subscription;
    return this;
  }

  /** Limits the heap size of the page's row states. A page always has its first row. */
  public LostWriteSearch setMaxPageBytes(long byteCount) {
    maxPageBytes = byteCount;
    return this;
  }

  /**
   * Returns the encoded page.
   *
   * @param pageToken empty, or the {@link LostWritePage#getNextPageToken} of the previous page
   * @param batches passes each batch of the log; it is called up to twice
   */
  public byte[] findPage(byte[] pageToken, Consumer<Consumer<Batch>> batches) {
    RowId firstRow = pageToken.length == 0 ? RowId.FIRST : RowId.readId(new ByteReader(pageToken));
    batches.accept(batch -> selectRows(batch, firstRow));
    if (!statesByRow.isEmpty()) {
      batches.accept(this::addChanges);
    }

    long missingMillis =
        hasPeriodEnd
            ? missingMillisByHash.values().stream().reduce(0L, Math::max)
            : period.endMillis();
    return LostWritePage.encodePage(catalog, missingMillis, nextRow, statesByRow);
  }

  private void selectRows(Batch batch, RowId firstRow) {
    BatchHeader header = batch.header();
    if (header.siteId() != siteId || !loggedHashes.add(batch.hash())) {
      return;
    }
    missingMillisByHash.remove(batch.hash());
    if (header.getMaxEpochMillis() >= period.startMillis()
        && Timestamp.toEpochMillis(header.minClock()) <= period.endMillis()
        && header.requiredVersion() <= catalog.getVersion()) {
      recordCoverage(header);
      batch.forEachChunk(
          chunk -> chunk.decodeSections().forEach(section -> selectRows(section, firstRow)));
    }
  }

  private void selectRows(Section section, RowId firstRow) {
    Table table = catalog.getTable(section.getTableId());

    RowClocks.Cursor clocks = new RowClocks(database).openCursor(table);
    section.forEachRow(
        change -> {
          RowId row = new RowId(table.getId(), change.key());
          boolean isInPage =
              subscription.containsRow(table, change.key())
                  && row.compareTo(firstRow) >= 0
                  && (nextRow == null || row.compareTo(nextRow) < 0);
          if (!isInPage) {
            return;
          }
          RowState clock = table.isDropped() ? null : clocks.findClock(change.key());
          boolean isLost = clock != null && !isShown(table, change, clock);
          RowState dropped = lateValues.selectLostCells(table, change);
          if (!isLost && dropped.cells().isEmpty()) {
            return;
          }
          LostWritePage.Row states =
              statesByRow.computeIfAbsent(row, unused -> new LostWritePage.Row());
          if (!dropped.cells().isEmpty()) {
            addState(states.droppedChanges(), dropped);
          }
          if (clock != null && isLost) {
            minLostClock = Math.min(minLostClock, change.getMinClock());
            if (states.history().isEmpty()) {
              addState(states.history(), clock);
            }
          }
          limitPageSize();
        });
  }

  private void recordCoverage(BatchHeader header) {
    ChainHead predecessor = header.getPredecessorHead();
    long predecessorMillis =
        Timestamp.toEpochMillis(
            predecessor.getForkClock() == 0 ? predecessor.maxClock() : header.minClock());
    if (predecessor.sequence() > 0
        && subscription.contains(header.getPredecessorPartitionId())
        && predecessorMillis > period.startMillis()
        && !loggedHashes.contains(predecessor.hash())) {
      missingMillisByHash.put(predecessor.hash(), predecessorMillis);
    }
    hasPeriodEnd |= header.getMaxEpochMillis() >= period.endMillis();
  }

  /** A clock shows no write of a dropped column, so only the log tells whether that had lost. */
  private static boolean isShown(Table table, RowState change, RowState clock) {
    if (change.deleteTime() != null && !change.isVisible() && change.cells().isEmpty()) {
      return !clock.isVisible() && change.deleteTime().equals(clock.deleteTime());
    }
    return clock.isVisible()
        && (change.insertTime() == null || change.insertTime().equals(clock.insertTime()))
        && change.cells().stream()
            .allMatch(
                cell ->
                    SeenRows.hasTimestamp(clock, cell)
                        && !ConflictRules.isSuperseded(table, cell, clock));
  }

  private void addChanges(Batch batch) {
    if (batch.header().maxClock() >= minLostClock
        && batch.header().requiredVersion() <= catalog.getVersion()) {
      batch.forEachRow(
          (tableId, change) -> {
            LostWritePage.Row states = statesByRow.get(new RowId(tableId, change.key()));
            if (states != null && !states.history().isEmpty()) {
              addState(
                  states.history(),
                  change.deleteTime() == null
                      ? change
                      : DroppedColumnDeletes.addColumnTimes(
                          change,
                          catalog.getTable(tableId),
                          batch.header().schemaVersion(),
                          () ->
                              states.history().stream()
                                  .skip(1)
                                  .reduce(
                                      RowState.ofUpdate(change.key(), List.of()),
                                      SeenRows::joinTimestamps)));
              limitPageSize();
            }
          });
    }
  }

  private void addState(List<RowState> states, RowState state) {
    RowState withOwnValues =
        state.withCells(
            state.cells().stream()
                .map(cell -> cell.timestamp().siteId() == siteId ? cell : cell.withValue(null))
                .toList());
    states.add(withOwnValues);
    pageBytes += withOwnValues.estimateHeapBytes();
  }

  /** Moves the last rows to the next page. */
  private void limitPageSize() {
    while (pageBytes > maxPageBytes && statesByRow.size() > 1) {
      Map.Entry<RowId, LostWritePage.Row> last = statesByRow.pollLastEntry();
      pageBytes -= last.getValue().estimateHeapBytes();
      nextRow = last.getKey();
    }
  }
}
