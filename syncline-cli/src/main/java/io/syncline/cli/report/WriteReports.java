package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.report.WriteHistory;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Describes what became of the writes in a depot's retained log. */
public final class WriteReports {
  private final Site site;
  private final Replica replica;
  private final SiteNames names;

  public WriteReports(Site site, Replica replica) {
    this.site = site;
    this.replica = replica;
    this.names = new SiteNames(site);
  }

  public List<Report> listRowWrites(Table table, RowKey key) {
    return describeWrites(
        () ->
            replica
                .getWriteHistory()
                .listRowWrites(
                    table,
                    key,
                    consumer -> {
                      forEachResidualBatch(tableId -> tableId == table.getId(), consumer);
                      forEachRetainedBatch(consumer);
                    }));
  }

  private void forEachResidualBatch(IntPredicate tableIdFilter, Consumer<Batch> consumer) {
    replica.getSchema().getMigrations().stream()
        .limit(replica.getSchema().getVersion())
        .flatMap(migration -> migration.getResidualEffects().batches().stream())
        .filter(batch -> tableIdFilter.test(batch.tableId()))
        .filter(this::isStored)
        .forEach(
            batch -> consumer.accept(batch.openBatch(site.getControlStore()::findResidualBlock)));
  }

  /** A device lacks the blocks of other partitions, and those that were omitted when it joined. */
  private boolean isStored(ResidualBatch batch) {
    return batch.blockHashes().stream()
        .allMatch(hash -> site.getControlStore().findResidualBlock(hash).isPresent());
  }

  /** Returns whether the log still has every write since the fleet was created. */
  public boolean isLogComplete() {
    try (StreamLog log = site.openLog()) {
      return OmittedBlocks.readDigest(site.getControlStore()) == 0
          && log.getLogStartOffsets().isEmpty()
          && log.getHeads().covers(new VersionVector(replica.getAppliedVector()));
    }
  }

  public List<Report> listLostWrites(String siteName) {
    List<Integer> siteIds = new ArrayList<>(names.listSiteIds(siteName));
    boolean isHeadquarters = siteIds.contains(Migration.AUTHOR_SITE_ID);
    if (isHeadquarters) {
      IntStream.rangeClosed(Migration.MIN_RESERVED_SITE_ID, Migration.RESIDUAL_SITE_ID)
          .forEach(siteIds::add);
    }
    Consumer<Consumer<Batch>> batches =
        consumer -> {
          forEachResidualBatch(tableId -> isHeadquarters, consumer);
          forEachRetainedBatch(consumer);
        };
    return describeWrites(() -> replica.getWriteHistory().listLostWrites(siteIds, batches));
  }

  /** Returns a view that reads each write when it is printed, while the replica is open. */
  private List<Report> describeWrites(Supplier<List<WriteHistory.Write>> query) {
    List<WriteHistory.Write> writes = replica.getDatabase().callInSnapshot(query);
    return new AbstractList<>() {
      @Override
      public Report get(int index) {
        return describeWrite(writes.get(index));
      }

      @Override
      public int size() {
        return writes.size();
      }
    };
  }

  private void forEachRetainedBatch(Consumer<Batch> consumer) {
    try (StreamLog log = site.openLog()) {
      log.forEachBatch(log.getHeads(), consumer);
    }
  }

  private Report describeWrite(WriteHistory.Write write) {
    Timestamp winner = write.winnerTimestamp();
    return new Report()
        .addField("time", Instant.ofEpochMilli(write.timestamp().getEpochMillis()))
        .addField("site", names.getName(write.timestamp().siteId()))
        .addField("operation", write.operation())
        .addField("table", write.table())
        .addField("key", write.key())
        .addField("column", write.column())
        .addField("value", write.value())
        .addField("outcome", write.outcome())
        .addField("winner_site", winner == null ? null : names.getName(winner.siteId()))
        .addField(
            "winner_time", winner == null ? null : Instant.ofEpochMilli(winner.getEpochMillis()))
        .addField("winner_value", write.winnerValue());
  }
}
