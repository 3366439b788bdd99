package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.LockWait;
import io.syncline.pages.wal.WriteLockPoller;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.capture.KeyGaps;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.merge.WriterChoice;
import io.syncline.storage.outbox.ClockRefusal;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.Restamping;
import io.syncline.storage.report.SyncProblem;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.schema.ComputedValueRules;
import io.syncline.sync.client.LastSync;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteWarnings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The fields of {@code status}. Reading them does not depend on the amount of data. */
public final class StatusReport {
  private StatusReport() {}

  public static Report createReport(Site site, Replica replica) {
    replica.getOutbox().checkpointEditCount();
    ReplicaStatus status = replica.getStatus();
    OptionalInt pin = replica.getSchema().getPin();
    Optional<LastSync> lastSync = LastSync.findLastSync(replica);
    String problem =
        WriteLockPoller.findBlockingLock(replica.getDatabase())
            .map(
                lock ->
                    replica.findCorrectionWait().isPresent()
                        ? describeLockDuringWait(replica)
                        : lock)
            .orElseGet(() -> SyncProblem.readProblem(replica.getDatabase()).description());
    Outbox outbox = replica.getOutbox();
    long collectedClock =
        replica.getDatabase().queryLong("SELECT " + GarbageCollectionHorizon.CLOCK_SQL);
    Report report =
        new Report()
            .addField("site", site.getIdentity().name())
            .addField("site_id", site.getIdentity().siteId())
            .addField("role", site.getIdentity().role())
            .addField("is_revoked", site.getControlStore().getView().isSelfRevoked())
            .addField("partitions", listPartitionNames(replica.getSubscription()))
            .addField("release", Release.NUMBER)
            .addField(
                "feature_level", site.getControlStore().getView().getFeatureLevel().getNumber())
            .addField("database", site.getDatabaseFile())
            .addField("schema_version", status.schemaVersion())
            .addField("latest_schema_version", status.latestSchemaVersion())
            .addField("pinned_version", pin.isPresent() ? pin.getAsInt() : null)
            .addField(
                "application_version",
                replica.getSchema().getApplicationVersion() == 0
                    ? null
                    : replica.getSchema().getApplicationVersion())
            .addField("pending_edit_count", status.pendingEditCount())
            .addField("quarantined_edit_count", status.quarantinedEditCount())
            .addField("dropped_value_count", status.droppedValueCount())
            .addField(
                "uncorrected_edit_count",
                new LateEditQueue(replica.getDatabase()).getWaitingEditCount())
            .addField("conflict_count", new Conflicts(replica.getDatabase()).countConflicts())
            .addField("conflict_hint_count", new Conflicts(replica.getDatabase()).countHints())
            .addField(
                "last_sync",
                lastSync.map(sync -> Instant.ofEpochMilli(sync.epochMillis())).orElse(null))
            .addField("last_sync_depot", lastSync.map(LastSync::depotName).orElse(null))
            .addField("is_caught_up", CatchUpState.isCaughtUp(replica.getDatabase()))
            .addField("sync_problem", problem.isEmpty() ? null : problem)
            .addField("migration_failure", replica.getSchema().getMigrationFailure().orElse(null))
            .addField(
                "migration_wait",
                replica
                    .findCorrectionWait()
                    .map(CorrectionWaitStore.Wait::describeWait)
                    .orElse(null))
            .addField(
                "clock_refusal",
                outbox.findClockRefusal().map(StatusReport::describeRefusal).orElse(null))
            .addField(
                "collected_before_time",
                collectedClock == 0
                    ? null
                    : Instant.ofEpochMilli(Timestamp.toEpochMillis(collectedClock)))
            .addField(
                "collection_obstacle",
                replica
                    .getDatabase()
                    .queryFirst(
                        "SELECT "
                            + Collector.OBSTACLE_SQL
                            + " AS obstacle WHERE obstacle IS NOT NULL",
                        row -> row.getString(0))
                    .orElse(null))
            .addField("future_timestamp", outbox.findFutureTime().orElse(null))
            .addField("key_gaps", KeyGaps.describeGaps(replica.getDatabase()))
            .addField("warnings", listWarnings(site, replica))
            .addField("unreplicated_tables", status.unreplicatedTables())
            .addField(
                "schema_drift",
                new ReplicaRepair(replica)
                    .findObstacles().stream().map(StatusReport::describeObstacle).toList())
            .addField(
                "restampings",
                outbox.listRestampings().stream().map(StatusReport::describeRestamping).toList());
    addUnexaminedPeriod(report, site, replica);
    return MergeWriterReport.addFields(report, WriterChoice.findLatest(replica.getDatabase()));
  }

  /** Returns null for all partitions. */
  public static @Nullable List<String> listPartitionNames(Subscription subscription) {
    return subscription.isAll() ? null : subscription.getNames();
  }

  /** Adds the field {@code unknown_conflicts}, which is null if the site's list is complete. */
  public static Report addUnexaminedPeriod(Report report, Site site, Replica replica) {
    return report.addField(
        "unknown_conflicts",
        UnexaminedPeriod.findPeriod(replica.getDatabase(), site.getClock().getEpochMillis())
            .map(period -> period.describePeriod(site.getIdentity().name()))
            .orElse(null));
  }

  private static List<String> listWarnings(Site site, Replica replica) {
    Catalog catalog = replica.getSchema().getCatalog();
    List<String> warnings = new ArrayList<>(SiteWarnings.listWarnings(site, replica));
    warnings.addAll(ComputedValueRules.listWarnings(replica.getDatabase(), catalog));
    if (!replica.getSubscription().equals(site.getSubscription())) {
      warnings.add(
          "headquarters has subscribed this site to "
              + site.getSubscription()
              + "; a sync carries that out");
    }
    return warnings;
  }

  public static Report describeObstacle(ValidationError obstacle) {
    return new Report()
        .addField("object", obstacle.object())
        .addField("problem", obstacle.problem())
        .addField("fix", obstacle.fix());
  }

  private static Report describeRefusal(ClockRefusal refusal) {
    return new Report()
        .addField("local_time", Instant.ofEpochMilli(refusal.wallMillis()))
        .addField("offset_millis", refusal.offsetMillis())
        .addField("clock", TextFormat.formatClockOffset(refusal.offsetMillis()));
  }

  private static Report describeRestamping(Restamping restamping) {
    OptionalLong errorMillis = restamping.errorMillis();
    return new Report()
        .addField("time", Instant.ofEpochMilli(restamping.sealMillis()))
        .addField("edit_count", restamping.editCount())
        .addField("clock_error_millis", errorMillis.isPresent() ? errorMillis.getAsLong() : null)
        .addField("method", restamping.isMeasured() ? "measured" : "estimated");
  }

  /** Another process's write pause looks like any other lock. */
  private static String describeLockDuringWait(Replica replica) {
    return Text.format(
        "%s holds a lock on data.db; if it syncs this site, it is pausing writes until the awaited migration, and otherwise sync waits for its transaction",
        LockWait.describeHolder(replica.getDatabase().getFile()));
  }
}
