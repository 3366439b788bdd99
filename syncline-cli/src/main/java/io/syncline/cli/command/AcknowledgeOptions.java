package io.syncline.cli.command;

import io.syncline.cli.input.TimeArgument;
import io.syncline.cli.output.Report;
import io.syncline.cli.report.SiteNames;
import io.syncline.core.SynclineException;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options with which {@code review}, {@code conflicts} and {@code quarantine} acknowledge or
 * reopen entries.
 */
final class AcknowledgeOptions {
  @Option(
      names = "--acknowledge",
      description =
          "Omit the present entries from this site's lists, counts and warnings. Their values are kept.")
  boolean isAcknowledging;

  @Option(names = "--reopen", description = "List acknowledged entries again.")
  boolean isReopening;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Acknowledge or reopen only the entries of this table.")
  @Nullable String tableName;

  @Option(names = "--author", paramLabel = "NAME", description = "Only the writes of this site.")
  @Nullable String authorName;

  @Option(
      names = "--before",
      paramLabel = "TIME",
      description = "Only the writes made before TIME: an age (7d) or an ISO 8601 date or time.")
  @Nullable String cutoffText;

  /** Returns what is wrong with the options. */
  Optional<String> findUsageError(Clock clock) {
    if (isAcknowledging && isReopening) {
      return Optional.of("--acknowledge and --reopen exclude each other");
    } else if (!isRequested() && (tableName != null || authorName != null || cutoffText != null)) {
      return Optional.of("--table, --author and --before need --acknowledge or --reopen");
    }
    return cutoffText != null && parseCutoff(clock).isEmpty()
        ? Optional.of(
            "invalid time '"
                + cutoffText
                + "'; use a form such as 7d, 2027-01-31, 2027-01-31T17:00")
        : Optional.empty();
  }

  boolean isRequested() {
    return isAcknowledging || isReopening;
  }

  /** Does what the options ask, and returns a report with the number of changed entries. */
  Report markEntries(Acknowledgements.EntryList list, Site site, Replica replica) {
    return markEntries(
        site,
        replica,
        filter ->
            new Acknowledgements(replica.getDatabase()).markEntries(list, filter, isAcknowledging));
  }

  /** Likewise with {@code marker}, which returns the number of entries that it has changed. */
  Report markEntries(Site site, Replica replica, ToLongFunction<Acknowledgements.Filter> marker) {
    if (!isRequested()) {
      return new Report();
    }
    String name = tableName;
    List<Integer> tableIds =
        replica.getSchema().getCatalog().getTables().stream()
            .filter(table -> name != null && SqlText.isSameName(table.getName(), name))
            .map(Table::getId)
            .toList();
    List<Integer> authorIds =
        authorName == null ? List.of() : new SiteNames(site).listSiteIds(authorName);
    if (name != null && tableIds.isEmpty()) {
      throw new SynclineException("no replicated table is named " + name);
    } else if (authorName != null && authorIds.isEmpty()) {
      throw new SynclineException("no site is named " + authorName);
    }
    long beforeMillis =
        parseCutoff(site.getClock()).map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
    long entryCount =
        marker.applyAsLong(new Acknowledgements.Filter(tableIds, authorIds, beforeMillis));
    return new Report()
        .addField(isAcknowledging ? "acknowledged_count" : "reopened_count", entryCount);
  }

  private Optional<Instant> parseCutoff(Clock clock) {
    return Optional.ofNullable(cutoffText)
        .flatMap(
            text ->
                TimeArgument.parseTime(
                    text, Instant.ofEpochMilli(clock.getEpochMillis()), ZoneId.systemDefault()));
  }
}
