package io.syncline.storage.conflict;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Finds {@code duplicate_rows} whose DELETE and INSERT are in different batches, so that the DELETE
 * is not marked as a replacement.
 *
 * <p>Until that is decided, two DELETEs of one row are a tracked entry with the negated table id.
 * Its value has the two flags below, and above them the other site's clock at the last search.
 */
public final class ConcurrentDeletes {
  static final int HAS_OWN_INSERT = 1;
  static final int HAS_OTHER_INSERT = 2;
  private static final int FLAG_BITS = 2;

  private static final long MAX_INSERT_DELAY_CLOCKS = Timestamp.toClock(60_000);

  /** Per table. Every seal and merge reads the entries. */
  private static final int MAX_CANDIDATE_COUNT = 1_000;

  /** Decoding every row clock of a table costs about as much as this many scans for one author. */
  private static final int MAX_AUTHOR_SCAN_COUNT = 3;

  private static final String KEY_SQL =
      " WHERE (table_id, row_key, column_id, clock) = (-?1, ?2, -1, ?3)";

  private final Database database;
  private final int siteId;
  private final MergedInserts mergedInserts;

  private record Candidate(int tableId, RowKey key, long clock, Timestamp otherTime, long value) {}

  /**
   * The candidates of one table and one other site.
   *
   * @param ownClocks this site's DELETEs without a known INSERT
   * @param otherClocks the other site's DELETEs without a known INSERT
   * @param dueCandidates those for which the other site's INSERT must be searched
   */
  private record Group(
      List<Candidate> candidates,
      long otherClock,
      NavigableSet<Long> ownClocks,
      NavigableSet<Long> otherClocks,
      List<Candidate> dueCandidates) {}

  public ConcurrentDeletes(Database database, int siteId) {
    this(database, siteId, List.of());
  }

  /** The {@code mergedBatches} of the preceding merge can save scans of all row clocks. */
  public ConcurrentDeletes(Database database, int siteId, List<Batch> mergedBatches) {
    mergedInserts = new MergedInserts(mergedBatches);
    this.database = database;
    this.siteId = siteId;
  }

  /** Returns how many more entries {@code table} may get. */
  static long countFreeEntries(Database database, Table table) {
    return Math.max(
        0,
        MAX_CANDIDATE_COUNT
            - database.queryLong(
                "SELECT count(*) FROM _syncline_conflict WHERE table_id = ? AND column_id < 0",
                -table.getId()));
  }

  /**
   * Lists or deletes the entries that are decided, and searches without the write lock. A failure
   * is only logged, so that the caller can report its commit.
   */
  public void resolveCandidates(Supplier<Catalog> catalog, Outbox outbox, long nowMillis) {
    try {
      updateCandidates(catalog, outbox, nowMillis);
    } catch (SynclineException e) {
      LoggerFactory.getLogger(ConcurrentDeletes.class)
          .warn("the search for duplicate_rows failed: {}", e.getMessage());
    }
  }

  private void updateCandidates(Supplier<Catalog> catalog, Outbox outbox, long nowMillis) {
    if (database.queryLong("SELECT 1 FROM _syncline_conflict WHERE table_id < 0 AND column_id < 0")
        == 0) {
      return;
    }
    List<Runnable> updates = new ArrayList<>();
    database.callInSnapshot(
        () -> {
          long sealedClock =
              Math.max(
                  new SealedBatches(database).getChainHead().maxClock(),
                  outbox.isEmpty() ? Timestamp.toClock(nowMillis) : 0);
          readCandidates()
              .forEach(
                  (tableId, candidates) ->
                      searchTable(catalog.get().getTable(tableId), candidates)
                          .forEach(group -> planUpdates(group, sealedClock, updates)));
          return true;
        });
    if (!updates.isEmpty()) {
      database.runInTransaction(() -> updates.forEach(Runnable::run));
    }
  }

  /** Groups the entries by table id, and then by the other site's id. */
  private Map<Integer, Map<Integer, List<Candidate>>> readCandidates() {
    return database
        .queryList(
            "SELECT -table_id, row_key, clock, winner_clock, winner_site_id, value FROM _syncline_conflict WHERE table_id < 0 AND column_id < 0",
            row ->
                new Candidate(
                    row.getInt(0),
                    RowKey.fromBytes(row.getBytes(1)),
                    row.getLong(2),
                    new Timestamp(row.getLong(3), row.getInt(4)),
                    row.getLong(5)))
        .stream()
        .collect(
            Collectors.groupingBy(
                Candidate::tableId, Collectors.groupingBy(item -> item.otherTime.siteId())));
  }

  /** A snapshot can leave candidates of hundreds of sites, which share one scan. */
  private Collection<Group> searchTable(
      Table table, Map<Integer, List<Candidate>> candidatesBySiteId) {
    Map<Integer, Group> groups = new HashMap<>();
    candidatesBySiteId.forEach(
        (otherSiteId, candidates) ->
            groups.put(otherSiteId, createGroup(table, otherSiteId, candidates)));
    Set<Integer> authorIds =
        groups.keySet().stream()
            .filter(
                authorId -> !Objects.requireNonNull(groups.get(authorId)).dueCandidates.isEmpty())
            .collect(Collectors.toSet());
    Consumer<RowState> visitor =
        row -> {
          Timestamp time = findInsertTime(row);
          if (time != null && authorIds.contains(time.siteId()) && row.hasAuthor(time.siteId())) {
            removeReplacements(
                row, time.siteId(), Objects.requireNonNull(groups.get(time.siteId())).otherClocks);
          }
        };
    RowClocks clocks = new RowClocks(database);
    List<Integer> scannedIds = new ArrayList<>();
    for (int authorId : authorIds) {
      RowClocks.Cursor cursor = clocks.openCursor(table);
      findInsertedKeys(table, authorId, Objects.requireNonNull(groups.get(authorId)))
          .ifPresentOrElse(
              keys ->
                  keys.forEach(key -> Stream.ofNullable(cursor.findClock(key)).forEach(visitor)),
              () -> scannedIds.add(authorId));
    }
    if (scannedIds.size() <= MAX_AUTHOR_SCAN_COUNT) {
      scannedIds.forEach(authorId -> clocks.forEachClockOfAuthor(table, authorId, visitor));
    } else {
      clocks.forEachClock(
          table,
          RowKey.MINIMUM,
          row -> {
            visitor.accept(row);
            return true;
          });
    }
    return groups.values();
  }

  /** Covers the period from each due DELETE, or its last search, until a minute after it. */
  private Optional<SortedSet<RowKey>> findInsertedKeys(Table table, int authorId, Group group) {
    long afterClock = Long.MAX_VALUE;
    long lastClock = 0;
    for (Candidate candidate : group.dueCandidates) {
      long deleteClock = candidate.otherTime.clock();
      afterClock = Math.min(afterClock, Math.max(deleteClock, candidate.value >>> FLAG_BITS));
      lastClock = Math.max(lastClock, deleteClock + MAX_INSERT_DELAY_CLOCKS);
    }
    return mergedInserts.findKeys(
        table.getId(), authorId, afterClock, Math.min(lastClock, group.otherClock));
  }

  private Group createGroup(Table table, int otherSiteId, List<Candidate> candidates) {
    long otherClock = new AppliedBatches(database).getMaxClock(otherSiteId);
    NavigableSet<Long> ownClocks = new TreeSet<>();
    candidates.stream()
        .filter(candidate -> (candidate.value & HAS_OWN_INSERT) == 0)
        .forEach(candidate -> ownClocks.add(candidate.clock));
    removeOwnReplacements(table, ownClocks);
    NavigableSet<Long> otherClocks = new TreeSet<>();
    List<Candidate> dueCandidates = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if ((candidate.value & HAS_OTHER_INSERT) == 0) {
        otherClocks.add(candidate.otherTime.clock());
        if (!ownClocks.contains(candidate.clock)
            && candidate.value >>> FLAG_BITS != otherClock
            && !table.isDropped()) {
          dueCandidates.add(candidate);
        }
      }
    }
    return new Group(candidates, otherClock, ownClocks, otherClocks, dueCandidates);
  }

  /** This site has sealed all its edits up to {@code sealedClock}. */
  private void planUpdates(Group group, long sealedClock, List<Runnable> updates) {
    long otherClock = group.otherClock;
    for (Candidate candidate : group.candidates) {
      boolean hasOwnInsert = !group.ownClocks.contains(candidate.clock);
      boolean hasOtherInsert = !group.otherClocks.contains(candidate.otherTime.clock());
      long searchedValue = otherClock << FLAG_BITS | HAS_OWN_INSERT;
      if (hasOwnInsert && hasOtherInsert) {
        updates.add(() -> deleteIfListed(candidate));
        updates.add(
            createUpdate(
                "UPDATE OR REPLACE _syncline_conflict SET table_id = ?1, kind = 'duplicate_rows', value = NULL",
                candidate));
      } else if ((!hasOwnInsert && hasExpired(candidate.clock, sealedClock))
          || (hasOwnInsert && hasExpired(candidate.otherTime.clock(), otherClock))) {
        updates.add(createUpdate("DELETE FROM _syncline_conflict", candidate));
      } else if (hasOwnInsert && candidate.value != searchedValue) {
        updates.add(
            createUpdate("UPDATE _syncline_conflict SET value = " + searchedValue, candidate));
      }
    }
  }

  /** Keeps the hint for {@code candidate} from replacing a conflict of the same DELETE. */
  private void deleteIfListed(Candidate candidate) {
    database.execute(
        "DELETE FROM _syncline_conflict"
            + KEY_SQL
            + " AND EXISTS (SELECT 1 FROM _syncline_conflict WHERE (table_id, row_key, column_id, clock) = (?1, ?2, -1, ?3) AND kind != 'tracked')",
        candidate.tableId,
        candidate.key.getBytes(),
        candidate.clock);
  }

  private Runnable createUpdate(String sql, Candidate candidate) {
    return () ->
        database.execute(
            sql + KEY_SQL, candidate.tableId, candidate.key.getBytes(), candidate.clock);
  }

  private static boolean hasExpired(long deleteClock, long laterClock) {
    return laterClock - deleteClock > MAX_INSERT_DELAY_CLOCKS;
  }

  /** Reads each retained batch within a minute after one of {@code deleteClocks} at most once. */
  private void removeOwnReplacements(Table table, NavigableSet<Long> deleteClocks) {
    SealedBatches sealed = new SealedBatches(database);
    long readSequence = 0;
    for (long clock : List.copyOf(deleteClocks)) {
      long sequence = DeliveryTimes.findSequence(database, new Timestamp(clock, siteId));
      while (sequence != 0 && deleteClocks.contains(clock)) {
        List<Batch> next = sealed.listBatches(Math.max(readSequence, sequence - 1), 1);
        if (next.isEmpty()
            || (next.get(0).header().isLastOfGroup()
                && hasExpired(clock, next.get(0).header().minClock()))) {
          break;
        }
        readSequence = next.get(0).header().sequence();
        next.get(0)
            .forEachRow(
                (tableId, row) -> {
                  if (tableId == table.getId()) {
                    removeReplacements(row, siteId, deleteClocks);
                  }
                });
      }
    }
  }

  /** Removes the {@code deleteClocks} that an INSERT of {@code row} by {@code authorId} follows. */
  private static void removeReplacements(
      RowState row, int authorId, NavigableSet<Long> deleteClocks) {
    Timestamp time = findInsertTime(row);
    if (time != null && time.siteId() == authorId && !isInsertOfExistingRow(row)) {
      deleteClocks.subSet(time.clock() - MAX_INSERT_DELAY_CLOCKS, time.clock()).clear();
    }
  }

  private static @Nullable Timestamp findInsertTime(RowState row) {
    return row.isVisible() ? row.insertTime() : row.deletedRow().rowTime();
  }

  private static boolean isInsertOfExistingRow(RowState row) {
    return row.cells().stream()
        .anyMatch(
            cell ->
                cell.timestamp().equals(row.insertTime())
                    && cell.replacedTime().isAfter(row.deleteTime())
                    && !cell.replacedTime().equals(ReplacedTime.UNKNOWN)
                    && !ReplacedTime.isMissingRow(cell.replacedTime()));
  }
}
