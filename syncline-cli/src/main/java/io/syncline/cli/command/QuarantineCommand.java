package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.QuarantineReports;
import io.syncline.cli.report.SiteNames;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.integrity.HistoryFetcher;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Show held edits and dropped values; replay, retry, release or purge them.",
    footer = {
      "%nExamples:",
      "  syncline quarantine laptop",
      "  syncline quarantine laptop --page 2 --limit 500 --json",
      "  syncline quarantine laptop --replay",
      "  syncline quarantine hq --acknowledge --author laptop-17",
      "  syncline quarantine hq --purge"
    })
final class QuarantineCommand extends ReplicaCommand {
  @Option(names = "--page", paramLabel = "N", description = "The page of both lists. Default: 1.")
  int pageNumber = 1;

  @Mixin LimitOption limitOption;
  @Mixin AcknowledgeOptions acknowledgeOptions;

  @Option(names = "--replay", description = "Migrate and apply what can apply, without a network.")
  boolean isReplaying;

  @Option(names = "--retry", description = "Replay, including batches held with apply_error.")
  boolean isRetrying;

  @Option(names = "--purge", description = "Delete this site's dropped values, permanently.")
  boolean isPurging;

  @Option(
      names = "--release",
      arity = "0..1",
      paramLabel = "AUTHOR",
      description =
          "At headquarters: make every site apply the edits listed as revoked_depot, all or those of one site.")
  @Nullable String releasedAuthor;

  @Override
  void validateArguments() {
    checkUsage(pageNumber >= 1, "--page must be at least 1");
    acknowledgeOptions
        .findUsageError(getContext().clock())
        .ifPresent(error -> checkUsage(false, error));
  }

  @Override
  int runOnReplica(Site site, Replica replica) {
    Report report =
        acknowledgeOptions.markEntries(Acknowledgements.EntryList.DROPPED_VALUES, site, replica);
    if (isPurging) {
      long purgedCount = replica.getQuarantine().purgeDroppedValues(Long.MAX_VALUE);
      report.addField("purged_value_count", purgedCount);
    }
    if (isRetrying) {
      report.addField("retried_batch_count", replica.getQuarantine().retryFailedBatches());
    }
    if (releasedAuthor != null) {
      report.addField("released_edit_count", releaseEdits(site, replica, releasedAuthor));
    }
    boolean isReplayDue = isRetrying || isReplaying || releasedAuthor != null;
    if (isReplayDue) {
      replayOffline(site);
    }
    addContents(report, site, replica);
    reportOption.printReport(getContext(), report);
    warnIfRegional(site, "held edits and dropped values");
    if (isReplayDue) {
      checkReplayed(replica);
    }
    return ExitCode.DONE;
  }

  private static void checkReplayed(Replica replica) {
    Optional<String> problem =
        replica.getStatus().drift().stream()
            .findFirst()
            .or(replica.getSchema()::getMigrationFailure)
            .or(() -> replica.findCorrectionWait().map(CorrectionWaitStore.Wait::describeWait));
    if (problem.isPresent()) {
      throw new SynclineException("the replay is incomplete: " + problem.get());
    }
  }

  private static long releaseEdits(Site site, Replica replica, String author) {
    if (site.getIdentity().role() != Role.HEADQUARTERS) {
      throw new SynclineException(
          site.getIdentity() + " cannot release edits; run this command at headquarters");
    }
    SiteNames names = new SiteNames(site);
    long editCount =
        new UnverifiedBatches(replica.getDatabase())
            .releaseBatches(
                siteId -> author.isEmpty() || author.equals(names.getName(siteId)),
                new UnverifiedBatches.Sender(
                    replica.getSiteId(), replica.getSchema(), site.getClock()));
    List<String> lateAuthors =
        new QuarantinedBatchStore(replica.getDatabase())
            .listBatchesAwaitingHistory(replica.getSchema().getVersion()).stream()
                .map(batch -> names.getName(batch.header().siteId()))
                .filter(name -> author.isEmpty() || author.equals(name))
                .distinct()
                .toList();
    if (editCount == 0 && !lateAuthors.isEmpty()) {
      throw new SynclineException(
          Text.format(
              "cannot release the edits of %s that are listed as history: without their rows' timestamps they could overwrite newer values. If no depot has those, %s",
              String.join(", ", lateAuthors), HistoryFetcher.LOST_HISTORY_REMEDY));
    }
    return editCount;
  }

  private void replayOffline(Site site) {
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        SyncProgressBar progress = new SyncProgressBar(getContext());
        DeviceNode device = runtime.createDevice(site, progress)) {
      Futures.awaitResult(device.replayOffline());
    }
  }

  private void addContents(Report report, Site site, Replica replica) {
    ReplicaStatus status = replica.getStatus();
    QuarantineReports reports = new QuarantineReports(site, replica);
    int limit = limitOption.getLimit();
    long offset = (pageNumber - 1L) * limit;
    boolean hasNextPage = replica.getQuarantine().hasEntryAt(offset + limit);
    report
        .addField("schema_version", status.schemaVersion())
        .addField("quarantined_edit_count", status.quarantinedEditCount())
        .addField("dropped_value_count", status.droppedValueCount())
        .addField("next_page", hasNextPage ? pageNumber + 1 : null)
        .addField("groups", reports.listGroups())
        .addField("missing_predecessors", reports.listMissingPredecessors())
        .addField("held_edits", reports.listHeldEdits(offset, limit))
        .addField("dropped_values", reports.listDroppedValues(offset, limit));
  }
}
