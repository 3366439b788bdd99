package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.ReportSource;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Edit;
import io.syncline.storage.batch.Quarantine;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.util.List;

/** Describes held edits and dropped values. */
public final class QuarantineReports {
  private final Quarantine quarantine;
  private final SiteNames names;

  public QuarantineReports(Site site, Replica replica) {
    this.quarantine = replica.getQuarantine();
    this.names = new SiteNames(site);
  }

  /** Returns the counts by reason, version and author: of values if dropped, else of edits. */
  public List<Report> listGroups() {
    return quarantine.listGroups().stream()
        .map(group -> describeGroup(group).addField("error", group.error()))
        .toList();
  }

  /** Like {@link #listGroups}, without the errors, which can quote a row. */
  public List<Report> listGroupsWithoutRowData() {
    return quarantine.listGroups().stream().map(this::describeGroup).toList();
  }

  public List<Report> listMissingPredecessors() {
    return quarantine.listMissingPredecessors().stream()
        .map(
            missing ->
                new Report()
                    .addField("author", names.getName(missing.siteId()))
                    .addField("batch", missing.hash()))
        .toList();
  }

  public ReportSource listHeldEdits(long offset, int limit) {
    return consumer ->
        quarantine.forEachHeldEdit(offset, limit, entry -> consumer.accept(describeEntry(entry)));
  }

  public ReportSource listDroppedValues(long offset, int limit) {
    return consumer ->
        quarantine.forEachDroppedValue(
            offset, limit, entry -> consumer.accept(describeEntry(entry)));
  }

  private Report describeGroup(Quarantine.Group group) {
    return new Report()
        .addField("reason", group.reason())
        .addField("schema_version", group.schemaVersion())
        .addField("author", names.getName(group.siteId()))
        .addField("count", group.count());
  }

  private Report describeEntry(Quarantine.Entry entry) {
    Edit edit = entry.edit();
    return new Report()
        .addField("reason", entry.reason())
        .addField("version", entry.schemaVersion())
        .addField("author", names.getName(edit.timestamp().siteId()))
        .addField("time", Instant.ofEpochMilli(edit.timestamp().getEpochMillis()))
        .addField("operation", edit.operation())
        .addField("table", edit.table())
        .addField("key", edit.key())
        .addField("values", edit.values());
  }
}
