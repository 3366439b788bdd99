package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.ReportSource;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.batch.Edit;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.conflict.Conflict;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.report.ViolationReview;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteWarnings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A site's unacknowledged violations, dropped values and conflicts in one form. A depot has the
 * violations of all sites.
 */
public final class ReviewList {
  /** {@code entries} has the first {@code listedCount} of {@code totalCount}. */
  public record Page(long totalCount, long listedCount, ReportSource entries) {}

  private final Replica replica;
  private final SiteNames names;
  private final boolean isDepot;
  private final ViolationReview violations;

  public ReviewList(Site site, Replica replica) {
    this.replica = replica;
    names = new SiteNames(site);
    isDepot = site.getIdentity().role().isDepot();
    violations = SiteWarnings.createViolationReview(replica);
  }

  /** Acknowledges or reopens the selected entries, and returns how many have changed. */
  public long markEntries(Acknowledgements.Filter filter, boolean isAcknowledged) {
    long entryCount = violations.markEntries(isDepot, filter, isAcknowledged);
    for (Acknowledgements.EntryList list : Acknowledgements.EntryList.values()) {
      entryCount +=
          new Acknowledgements(replica.getDatabase()).markEntries(list, filter, isAcknowledged);
    }
    return entryCount;
  }

  public Page readPage(int limit) {
    ViolationReview.Page violationPage = violations.readOpenEntries(isDepot, limit);
    Conflicts conflicts = new Conflicts(replica.getDatabase());
    long droppedCount = replica.getStatus().droppedValueCount();
    long otherCount = droppedCount + conflicts.countConflicts();
    int droppedLimit = (int) Math.max(0, limit - violationPage.totalCount());
    Catalog catalog = replica.getSchema().getCatalog();
    return new Page(
        violationPage.totalCount() + otherCount,
        violationPage.entries().size() + Math.min(droppedLimit, otherCount),
        consumer -> {
          violationPage.entries().stream().map(this::describeViolation).forEach(consumer);
          replica
              .getQuarantine()
              .forEachDroppedValue(
                  0, droppedLimit, entry -> consumer.accept(describeDroppedValue(entry)));
          conflicts.forEachConflict(
              catalog,
              replica.getSiteId(),
              (int) Math.max(0, droppedLimit - droppedCount),
              conflict ->
                  consumer.accept(
                      describeConflict(conflict)
                          .addField("winner_value", conflicts.readWinnerValue(catalog, conflict))));
        });
  }

  private Report describeViolation(ViolationReview.Entry entry) {
    Violation violation = entry.violation();
    return describeRow(violation.kind(), entry.time(), violation.tableName(), violation.key())
        .addField("column", null)
        .addField("value", violation.values())
        .addField("cause", violation.constraint())
        .addField("winner_value", null);
  }

  private Report describeDroppedValue(Quarantine.Entry entry) {
    Edit edit = entry.edit();
    return describeRow(entry.reason(), edit.timestamp(), edit.table(), edit.key())
        .addField("column", edit.values().keySet().stream().findFirst().orElse(null))
        .addField("value", edit.values().values().stream().findFirst().orElse(null))
        .addField("cause", "migration " + entry.schemaVersion())
        .addField("winner_value", null);
  }

  private Report describeConflict(Conflict conflict) {
    Timestamp winnerTime = conflict.winnerTime();
    return describeRow(conflict.kind(), conflict.lostTime(), conflict.tableName(), conflict.key())
        .addField("column", conflict.columnName())
        .addField("value", conflict.lostValue())
        .addField("cause", winnerTime == null ? null : names.getName(winnerTime.siteId()));
  }

  private Report describeRow(
      Object kind, @Nullable Timestamp time, String tableName, List<Value> key) {
    return new Report()
        .addField("kind", kind)
        .addField("author", time == null ? null : names.getName(time.siteId()))
        .addField("time", time == null ? null : Instant.ofEpochMilli(time.getEpochMillis()))
        .addField("table", tableName)
        .addField("key", key);
  }
}
