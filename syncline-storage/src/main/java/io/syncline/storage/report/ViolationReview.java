package io.syncline.storage.report;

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
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
  public record Entry(Violation violation, ViolationId id, @Nullable Timestamp time) {}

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
    return listEntries(includesAllSites).stream()
        .filter(entry -> !acknowledgements.isAcknowledged(entry.id()))
        .toList();
  }

  /** Acknowledges or reopens the selected entries, and returns how many have changed. */
  public long markEntries(
      boolean includesAllSites, Acknowledgements.Filter filter, boolean isAcknowledged) {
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
    return database.callInSnapshot(
        () -> {
          RowClocks clocks = new RowClocks(database);
          Violations violations = new Violations(database, catalog);
          List<Violation> found = new ArrayList<>();
          if (includesAllSites) {
            found.addAll(violations.listViolations(Integer.MAX_VALUE));
          } else {
            violations.checkRows(
                (table, check) ->
                    clocks.forEachClockOfAuthor(
                        table,
                        siteId,
                        clock -> check.accept(KeyVersions.toStoredValues(table, clock.key()))),
                found::add);
          }
          return found.stream()
              .sorted(Comparator.comparing(Violation::kind))
              .flatMap(
                  violation ->
                      catalog
                          .findLiveTable(violation.tableName())
                          .map(table -> createEntry(table, violation, clocks))
                          .stream())
              .toList();
        });
  }

  private static Entry createEntry(Table table, Violation violation, RowClocks clocks) {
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
        new ViolationId(
            table.getId(), key, violation.constraint(), time == null ? 0 : time.clock()),
        time);
  }

  /** {@code constraint} is a description with unquoted names, not SQL. */
  private static boolean namesColumn(String constraint, String columnName) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(columnName) + "(?!\\w)")
        .matcher(constraint)
        .find();
  }
}
