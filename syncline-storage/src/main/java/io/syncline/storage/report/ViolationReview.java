package io.syncline.storage.report;

import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.batch.Acknowledgements.ViolationId;
import io.syncline.storage.capture.ConstraintIds;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the constraint violations of replicated rows to their authors, so that someone who
 * knows a row learns of it.
 */
public final class ViolationReview {
  private static final String COUNT_PREFIX = "own_violation_count:";

  /**
   * {@code time} is the row's last write of a column of the constraint; null if the row has no such
   * clock.
   */
  public record Entry(Violation violation, ViolationId id, @Nullable Timestamp time) {
    /** Release 0.4.0 identified a constraint by its description. */
    private ViolationId getPreviousId() {
      return id.withConstraint(violation.constraint());
    }

    private boolean isAcknowledged(Set<ViolationId> acknowledgedIds) {
      return acknowledgedIds.contains(id) || acknowledgedIds.contains(getPreviousId());
    }
  }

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
   * Counts the open violations of this site's rows. It does not wait for the write lock, and writes
   * only a changed count.
   */
  public void updateWarning() {
    removeResolvedAcknowledgements();
    long violationCount = listOpenEntries(/* includesAllSites= */ false).size();
    Metadata metadata = new Metadata(database);
    if (violationCount != metadata.getLong(COUNT_PREFIX + siteId)) {
      database.runOptionalTransaction(
          () -> metadata.setValue(COUNT_PREFIX + siteId, violationCount));
    }
  }

  /**
   * Returns the unacknowledged violations of all rows, which takes a scan, or of those whose clocks
   * have a write of this site.
   */
  public List<Entry> listOpenEntries(boolean includesAllSites) {
    Set<ViolationId> acknowledgedIds = Set.copyOf(acknowledgements.listViolations());
    return listEntries(includesAllSites).stream()
        .filter(entry -> !entry.isAcknowledged(acknowledgedIds))
        .toList();
  }

  /**
   * Deletes the acknowledgements of resolved violations, which would hide later ones, and converts
   * those of release 0.4.0. It reads only acknowledged rows, and does not wait for the write lock.
   */
  public void removeResolvedAcknowledgements() {
    List<ViolationId> storedIds = acknowledgements.listViolations();
    if (storedIds.isEmpty()) {
      return;
    }
    Set<ViolationId> acknowledgedIds = Set.copyOf(storedIds);
    List<ViolationId> keptIds =
        listEntries(
                (table, check) ->
                    storedIds.stream()
                        .filter(id -> id.tableId() == table.getId())
                        .map(ViolationId::key)
                        .distinct()
                        .forEach(key -> check.accept(KeyVersions.toStoredValues(table, key))))
            .stream()
            .filter(entry -> entry.isAcknowledged(acknowledgedIds))
            .map(Entry::id)
            .toList();
    if (!acknowledgedIds.equals(Set.copyOf(keptIds))) {
      database.runOptionalTransaction(
          () -> {
            if (storedIds.equals(acknowledgements.listViolations())) {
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
        listEntries(includesAllSites).stream()
            .filter(
                entry ->
                    filter.admitsWrite(
                        entry.id().tableId(),
                        Objects.requireNonNullElse(entry.time(), Timestamp.ZERO)))
            .map(Entry::id)
            .toList(),
        isAcknowledged);
  }

  private List<Entry> listEntries(boolean includesAllSites) {
    if (includesAllSites) {
      return database.callInSnapshot(
          () -> createEntries(new Violations(database, catalog).listViolations(Integer.MAX_VALUE)));
    }
    return listEntries(
        (table, check) ->
            new RowClocks(database)
                .forEachClockOfAuthor(
                    table,
                    siteId,
                    clock -> check.accept(KeyVersions.toStoredValues(table, clock.key()))));
  }

  /** Takes the {@code keySource} of {@link Violations#checkRows}. */
  private List<Entry> listEntries(BiConsumer<Table, Consumer<List<Value>>> keySource) {
    return database.callInSnapshot(
        () -> {
          List<Violation> found = new ArrayList<>();
          new Violations(database, catalog).checkRows(keySource, found::add);
          return createEntries(found);
        });
  }

  private List<Entry> createEntries(List<Violation> violations) {
    RowClocks clocks = new RowClocks(database);
    ConstraintIds constraintIds = new ConstraintIds(database, catalog);
    return violations.stream()
        .sorted(Comparator.comparing(Violation::kind))
        .flatMap(
            violation ->
                catalog
                    .findLiveTable(violation.tableName())
                    .map(
                        table ->
                            createEntry(
                                table,
                                violation,
                                constraintIds.getConstraintId(table, violation),
                                clocks))
                    .stream())
        .toList();
  }

  private static Entry createEntry(
      Table table, Violation violation, String constraintId, RowClocks clocks) {
    RowKey key = RowKey.of(table, violation.key());
    RowState clock = clocks.findClock(table, key);

    Timestamp time =
        clock == null
            ? null
            : Stream.concat(
                    Stream.ofNullable(clock.insertTime()),
                    clock.cells().stream()
                        .filter(
                            cell ->
                                namesColumn(
                                    violation.constraint(),
                                    table.getColumn(cell.columnId()).name()))
                        .map(Cell::timestamp))
                .filter(writeTime -> writeTime.clock() > 0)
                .max(Comparator.naturalOrder())
                .orElse(null);
    return new Entry(
        violation,
        new ViolationId(table.getId(), key, 0, time == null ? 0 : time.clock())
            .withConstraint(constraintId),
        time);
  }

  /** {@code constraint} is a description with unquoted names, not SQL. */
  private static boolean namesColumn(String constraint, String columnName) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(columnName) + "(?!\\w)")
        .matcher(constraint)
        .find();
  }
}
