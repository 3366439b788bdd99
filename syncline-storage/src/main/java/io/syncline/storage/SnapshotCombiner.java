package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.SubscribedRows;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Builds one snapshot of all partitions from the snapshots of subscribed sites at one schema
 * version.
 *
 * <p>Invariant: the rows and clocks of each partition come from one snapshot, which has applied
 * every batch of that partition that any other has. So no collected timestamp is compared, and the
 * union of the snapshots' batch records describes the result.
 */
public final class SnapshotCombiner {
  private final List<Source> sources = new ArrayList<>();

  /**
   * @param selectedNames the partitions that the result takes from this snapshot
   */
  private record Source(
      Database database,
      Subscription subscription,
      VersionVector vector,
      List<String> selectedNames) {}

  private SnapshotCombiner() {}

  /** Creates {@code targetFile}. A partition that none of {@code snapshotFiles} has is empty. */
  public static void combineSnapshots(List<Path> snapshotFiles, Path targetFile, Clock clock) {
    SnapshotCombiner combiner = new SnapshotCombiner();
    GarbageCollectionHorizon horizon;
    try {
      snapshotFiles.forEach(combiner::openSource);
      horizon =
          combiner.sources.stream()
              .map(source -> GarbageCollectionHorizon.readHorizon(source.database))
              .reduce(GarbageCollectionHorizon.NONE, GarbageCollectionHorizon::raiseTo);
      combiner.copyRows(targetFile, clock);
    } finally {
      combiner.sources.forEach(source -> source.database.close());
    }
    try (Replica replica = Replica.open(targetFile, clock)) {
      snapshotFiles.forEach(replica.getSnapshotLoader()::mergeBatchRecords);
      replica
          .getDatabase()
          .runInTransaction(() -> new CollectionCuts(replica.getDatabase()).resetHorizon(horizon));
    }
  }

  private void openSource(Path file) {
    Database database = Database.openReadOnly(file);
    sources.add(
        new Source(
            database,
            new PartitionStore(database).getSubscription(),
            new AppliedBatches(database).getVector(),
            new ArrayList<>()));
  }

  private void copyRows(Path targetFile, Clock clock) {
    sources.stream()
        .flatMap(source -> source.subscription.getNames().stream())
        .distinct()
        .forEach(
            name ->
                selectSource(Partitions.computeId(name), "partition '" + name + "'")
                    .selectedNames
                    .add(name));
    Source base = selectSource(Partitions.SHARED_ID, "the shared tables");
    boolean isCopied =
        SubscriptionCopier.tryCopyReplica(
            base.database,
            targetFile,
            Subscription.of(base.selectedNames),
            clock,
            (target, catalog) -> {
              sources.stream()
                  .filter(source -> !source.equals(base) && !source.selectedNames.isEmpty())
                  .forEach(source -> addPartitions(source, target, catalog));
              new PartitionStore(target).setSubscription(Subscription.ALL);
            });
    if (!isCopied) {
      throw new MalformedDataException("a snapshot has unsealed edits");
    }
  }

  private Source selectSource(int partitionId, String description) {
    List<Source> candidates =
        sources.stream().filter(source -> source.subscription.contains(partitionId)).toList();
    return candidates.stream()
        .filter(
            source ->
                candidates.stream().allMatch(other -> hasAllBatches(source, other, partitionId)))
        .findFirst()
        .orElseThrow(
            () ->
                new SynclineException(
                    "no snapshot has all the edits of " + description + " that the others have"));
  }

  private static boolean hasAllBatches(Source source, Source other, int partitionId) {
    AppliedBatches otherApplied = new AppliedBatches(other.database);
    AtomicBoolean hasAllBatches =
        new AtomicBoolean(source.vector.covers(other.vector.restrictTo(Set.of(partitionId))));
    if (hasAllBatches.get() && !source.equals(other)) {
      new QuarantinedBatchStore(source.database)
          .forEachBatch(
              batch -> {
                if (batch.header().getPartitionId() == partitionId
                    && otherApplied.isApplied(batch)) {
                  hasAllBatches.set(false);
                }
              });
    }
    return hasAllBatches.get();
  }

  private static void addPartitions(Source source, Database target, Catalog catalog) {
    Subscription subscription = Subscription.of(source.selectedNames);
    for (Table table : catalog.getLiveTables()) {
      if (table.getPartitionColumn() != null) {
        SubscribedRows rows = new SubscribedRows(table, subscription);
        insertRows(source.database, target, table.getName(), rows.formatCondition(), row -> true);
        insertRows(
            source.database,
            target,
            "_syncline_pending_update",
            "table_id = " + table.getId(),
            row -> subscription.containsRow(table, RowKey.fromBytes(row.getBytes(1))));
        new RowClockStore(target).addClocks(rows, source.database);
      }
    }
  }

  private static void insertRows(
      Database source,
      Database target,
      String tableName,
      String condition,
      Predicate<Statement> filter) {
    List<String> columnNames =
        target.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')",
            row -> SqlText.quoteIdentifier(row.getString(0)),
            tableName);
    String quotedName = SqlText.quoteIdentifier(tableName);
    String columnList = String.join(", ", columnNames);
    String insertSql =
        Text.format(
            "INSERT OR FAIL INTO main.%s(%s) VALUES (%s)",
            quotedName,
            columnList,
            String.join(", ", Collections.nCopies(columnNames.size(), "?")));
    source.forEachRow(
        Text.format("SELECT %s FROM %s AS t WHERE %s", columnList, quotedName, condition),
        row -> {
          if (filter.test(row)) {
            target.execute(
                insertSql,
                IntStream.range(0, columnNames.size()).mapToObj(row::getValue).toArray());
          }
        });
  }
}
