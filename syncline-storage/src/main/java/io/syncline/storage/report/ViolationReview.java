package io.syncline.storage.report;

import io.syncline.core.SynclineException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.batch.Acknowledgements.ViolationId;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.capture.ConstraintIds;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.migration.MigrationStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the constraint violations of replicated rows to their authors, so that someone who
 * knows a row learns of it.
 */
public final class ViolationReview {
  private static final String COUNT_PREFIX = "own_violation_count:";

  /**
   * The clocks that one snapshot of a background check reads, in about 10 ms. SQLite can neither
   * checkpoint nor restart the WAL beyond an open snapshot.
   */
  private static final int MAX_SNAPSHOT_CLOCK_COUNT = 50_000;

  /** Checking a row takes about as long as reading this many clocks. */
  private static final int CLOCKS_PER_CHECKED_ROW = 100;

  /**
   * {@code time} is the row's last write of a column of the constraint; null if the row has no such
   * clock.
   */
  public record Entry(Violation violation, ViolationId id, @Nullable Timestamp time) {
    /** Release 0.4.0 identified a constraint by its description. */
    private ViolationId getPreviousId() {
      return id.withConstraint(violation.constraint());
    }

    private boolean isAcknowledged(Predicate<ViolationId> isAcknowledgedId) {
      return isAcknowledgedId.test(id) || isAcknowledgedId.test(getPreviousId());
    }
  }

  /** The first {@code entries} of {@code totalCount}. */
  public record Page(long totalCount, List<Entry> entries) {}

  private final Database database;
  private final Catalog catalog;
  private final int siteId;
  private final Acknowledgements acknowledgements;

  public ViolationReview(Database database, Catalog catalog, int siteId) {
    this.database = database;
    this.catalog = catalog;
    this.siteId = siteId;
    acknowledgements = new Acknowledgements(database);
  }

  /** Returns the warning for the result of the last {@link #updateWarning}. */
  public Optional<String> findWarning() {
    long violationCount = new Metadata(database).getLong(COUNT_PREFIX + siteId);
    return violationCount == 0
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "rows that this site wrote have %,d constraint violation%s, such as a deleted parent or a duplicate value; see 'syncline review'",
                violationCount, violationCount == 1 ? "" : "s"));
  }

  /**
   * Counts the open violations of this site's rows, in short snapshots. It does not wait for the
   * write lock, and writes only a changed count. It has no result if a migration commits meanwhile.
   */
  public void updateWarning() {
    updateWarning(new OwnRowKeys(), () -> false);
  }

  /**
   * Like {@link #updateWarning()}, but scans only the tables that {@code ownKeys} lacks, and adds
   * them to it. Returns false if it has no result, also because {@code isCancelled}.
   */
  public boolean updateWarning(OwnRowKeys ownKeys, BooleanSupplier isCancelled) {
    removeResolvedAcknowledgements();
    database.callInSnapshot(
        () -> {
          ownKeys.refreshKeys(new SealedBatches(database), catalog.getVersion());
          return true;
        });
    PageBuilder page = new PageBuilder(0);
    EntryReader reader = new EntryReader(selectOpenEntries(page::addEntry));
    reader.readOwnRows(ownKeys, isCancelled);
    Metadata metadata = new Metadata(database);
    if (!reader.isOutdated && page.totalCount != metadata.getLong(COUNT_PREFIX + siteId)) {
      database.runOptionalTransaction(
          () -> metadata.setValue(COUNT_PREFIX + siteId, page.totalCount));
    }
    return !reader.isOutdated;
  }

  /**
   * Counts the unacknowledged violations of all rows, which takes a scan, or of those whose clocks
   * have a write of this site. It lists {@code maxCount} by kind, or fewer if their values are very
   * large.
   */
  public Page readOpenEntries(boolean includesAllSites, int maxCount) {
    PageBuilder page = new PageBuilder(maxCount);
    forEachEntry(includesAllSites, selectOpenEntries(page::addEntry));
    return page.buildPage();
  }

  private Consumer<Entry> selectOpenEntries(Consumer<Entry> consumer) {
    return !acknowledgements.hasViolations()
        ? consumer
        : entry -> {
          if (!entry.isAcknowledged(acknowledgements::isAcknowledged)) {
            consumer.accept(entry);
          }
        };
  }

  private static final class PageBuilder {
    private final int maxCount;
    private final Map<Violation.Kind, List<Entry>> entriesByKind =
        new EnumMap<>(Violation.Kind.class);
    private long totalCount;
    private long byteCount;

    PageBuilder(int maxCount) {
      this.maxCount = maxCount;
    }

    void addEntry(Entry entry) {
      totalCount++;
      List<Entry> entries =
          entriesByKind.computeIfAbsent(entry.violation.kind(), kind -> new ArrayList<>());
      if (entries.size() < maxCount && byteCount < Violations.MAX_LISTED_BYTES) {
        entries.add(entry);
        byteCount += Violations.countBytes(entry.violation);
      }
    }

    Page buildPage() {
      return new Page(
          totalCount,
          entriesByKind.values().stream().flatMap(List::stream).limit(maxCount).toList());
    }
  }

  /**
   * Deletes the acknowledgements of resolved violations, which would hide later ones, and converts
   * those of release 0.4.0. It reads only acknowledged rows, and does not wait for the write lock.
   */
  public void removeResolvedAcknowledgements() {
    ViolationId previousId = ViolationId.MINIMUM;
    for (List<ViolationId> page = acknowledgements.listViolations(previousId);
        !page.isEmpty();
        page = acknowledgements.listViolations(previousId)) {
      removeResolvedAcknowledgements(previousId, page);
      previousId = page.get(page.size() - 1);
    }
  }

  private void removeResolvedAcknowledgements(ViolationId previousId, List<ViolationId> storedIds) {
    Set<ViolationId> acknowledgedIds = new HashSet<>(storedIds);
    List<ViolationId> keptIds = new ArrayList<>();
    EntryReader reader =
        new EntryReader(
            entry -> {
              if (entry.isAcknowledged(acknowledgedIds::contains)) {
                keptIds.add(entry.id());
              }
            });
    database.callInSnapshot(
        () -> {
          new Violations(database, catalog)
              .checkRows(
                  (table, check) ->
                      storedIds.stream()
                          .filter(id -> id.tableId() == table.getId())
                          .map(ViolationId::key)
                          .distinct()
                          .forEach(key -> check.accept(KeyVersions.toStoredValues(table, key))),
                  reader::addViolation);
          return true;
        });

    if (!acknowledgedIds.equals(new HashSet<>(keptIds))) {
      database.runOptionalTransaction(
          () -> {
            if (storedIds.equals(acknowledgements.listViolations(previousId))) {
              acknowledgements.markViolations(storedIds, /* isAcknowledged= */ false);
              acknowledgements.markViolations(keptIds, /* isAcknowledged= */ true);
            }
          });
    }
  }

  /** Acknowledges or reopens the selected entries, and returns how many have changed. */
  public long markEntries(
      boolean includesAllSites, Acknowledgements.Filter filter, boolean isAcknowledged) {
    removeResolvedAcknowledgements();
    return acknowledgements.markViolations(
        consumer ->
            forEachEntry(
                includesAllSites,
                entry -> {
                  if (filter.admitsWrite(
                      entry.id().tableId(),
                      Objects.requireNonNullElse(entry.time(), Timestamp.ZERO))) {
                    consumer.accept(entry.id());
                  }
                }),
        isAcknowledged);
  }

  /** Reads one snapshot. */
  private void forEachEntry(boolean includesAllSites, Consumer<Entry> consumer) {
    EntryReader reader = new EntryReader(consumer);
    database.callInSnapshot(
        () -> {
          if (includesAllSites) {
            new Violations(database, catalog).checkAllRows(reader::addViolation);
          } else {
            reader.readOwnRows(new OwnRowKeys(), () -> false);
          }
          return true;
        });
    if (reader.isOutdated) {
      throw new SynclineException("a migration has just changed the schema; repeat the command");
    }
  }

  /** Passes the entry of each violation to {@code consumer}, and retains none. */
  private final class EntryReader {
    private final Consumer<Entry> consumer;
    private final ConstraintIds constraintIds = new ConstraintIds(database, catalog);

    /** Valid within one snapshot. */
    private final Map<Integer, RowClocks.Cursor> cursorsByTableId = new HashMap<>();

    private int remainingClockCount;
    private boolean isOutdated;

    EntryReader(Consumer<Entry> consumer) {
      this.consumer = consumer;
    }

    void addViolation(Violation violation) {
      Table table = catalog.findLiveTable(violation.tableName()).orElseThrow();
      consumer.accept(
          createEntry(
              table,
              violation,
              constraintIds,
              cursorsByTableId.computeIfAbsent(
                  table.getId(), id -> new RowClocks(database).openCursor(table))));
    }

    /** Outside a snapshot, it opens one for each range of keys. */
    void readOwnRows(OwnRowKeys ownKeys, BooleanSupplier isCancelled) {
      Violations violations = new Violations(database, catalog);
      violations.checkRows(
          (table, check) -> {
            if (!database.callInSnapshot(() -> startRange() && violations.hasConstraints(table))) {
              return;
            }
            NavigableSet<RowKey> knownKeys = ownKeys.findKeys(table.getId());
            NavigableSet<RowKey> foundKeys = new TreeSet<>();
            int freeKeyCount = knownKeys == null ? ownKeys.countFreeKeys() : Integer.MAX_VALUE;
            Consumer<RowKey> rowCheck =
                key -> {
                  remainingClockCount -= CLOCKS_PER_CHECKED_ROW;
                  check.accept(KeyVersions.toStoredValues(table, key));
                  if (foundKeys.size() <= freeKeyCount) {
                    foundKeys.add(key);
                  }
                };
            for (Optional<RowKey> key = Optional.of(RowKey.MINIMUM); key.isPresent(); ) {
              RowKey afterKey = key.get();
              isOutdated |= isCancelled.getAsBoolean();
              key =
                  database.callInSnapshot(() -> readKeyRange(table, knownKeys, afterKey, rowCheck));
            }
            if (!isOutdated && foundKeys.size() <= freeKeyCount) {
              ownKeys.putKeys(table.getId(), foundKeys);
            }
          },
          this::addViolation);
    }

    /** Returns false if the result is outdated. */
    private boolean startRange() {
      isOutdated |= new MigrationStore(database).getAppliedVersion() != catalog.getVersion();
      cursorsByTableId.clear();
      remainingClockCount = MAX_SNAPSHOT_CLOCK_COUNT;
      return !isOutdated;
    }

    /** Returns the last key of the range, or empty if no further range follows. */
    private Optional<RowKey> readKeyRange(
        Table table,
        @Nullable NavigableSet<RowKey> knownKeys,
        RowKey afterKey,
        Consumer<RowKey> check) {
      if (!startRange()) {
        return Optional.empty();
      } else if (knownKeys == null) {
        return Optional.ofNullable(
            new RowClocks(database)
                .forEachClockOfAuthor(
                    table,
                    siteId,
                    afterKey,
                    () -> --remainingClockCount <= 0,
                    clock -> check.accept(clock.key())));
      }
      RowClocks.Cursor clocks = new RowClocks(database).openCursor(table);
      for (RowKey key : knownKeys.tailSet(afterKey, /* inclusive= */ false)) {
        RowState clock = clocks.findClock(key);
        if (clock != null && clock.hasAuthor(siteId)) {
          check.accept(key);
        }
        if (remainingClockCount <= 0) {
          return Optional.of(key);
        }
      }
      return Optional.empty();
    }
  }

  private static Entry createEntry(
      Table table, Violation violation, ConstraintIds constraintIds, RowClocks.Cursor clocks) {
    RowKey key = RowKey.of(table, violation.key());
    RowState clock = clocks.findClock(key);
    Set<Integer> inputIds = constraintIds.getInputColumnIds(table, violation);

    Timestamp time =
        clock == null
            ? null
            : Stream.concat(
                    Stream.ofNullable(clock.insertTime()),
                    clock.cells().stream()
                        .filter(cell -> inputIds.contains(cell.columnId()))
                        .map(Cell::timestamp))
                .filter(writeTime -> writeTime.clock() > 0)
                .max(Comparator.naturalOrder())
                .orElse(null);
    return new Entry(
        violation,
        new ViolationId(table.getId(), key, 0, time == null ? 0 : time.clock())
            .withConstraint(constraintIds.getConstraintId(table, violation)),
        time);
  }
}
