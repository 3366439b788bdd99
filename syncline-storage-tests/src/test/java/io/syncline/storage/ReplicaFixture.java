package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.feed.ChangedKeys;
import io.syncline.storage.merge.MergeResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Replicas in one directory that share a manual clock and a migration history. */
public final class ReplicaFixture implements Clock, AutoCloseable {
  private final Path directory;
  private final List<Migration> migrations = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private long epochMillis = 1_800_000_000_000L;

  public ReplicaFixture(Path directory) {
    this.directory = directory;
  }

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return 0;
  }

  public void advanceClock(long millis) {
    epochMillis += millis;
  }

  public void publishMigration(String sql) {
    migrations.add(MigrationPlanner.planNext(migrations, sql, this).migration());
  }

  /** Publishes {@code sql} as if headquarters had the edits that {@code source} has applied. */
  void publishMigration(String sql, Replica source) {
    Migration draft = MigrationPlanner.planNext(migrations, sql, this).migration();
    Map<Integer, Long> appliedClocks = new AppliedBatches(source.getDatabase()).getMaxClocks();
    migrations.add(
        new Migration(
            draft.getHeader(),
            draft.getSteps(),
            draft.getCatalog(),
            new ResidualEffects(List.of(), 0, appliedClocks, List.of())));
  }

  public void applyMigrations(Replica replica) {
    migrations.forEach(replica.getSchema()::addMigration);
    replica.getSchema().applyPendingMigrations();
  }

  public Replica createReplica() {
    Replica replica =
        Replica.create(directory.resolve(replicas.size() + ".db"), replicas.size() + 1, this);
    replicas.add(replica);
    applyMigrations(replica);
    return replica;
  }

  Replica joinFrom(Replica source) {
    Path file = directory.resolve(replicas.size() + ".db");
    source.writeSnapshot(file);
    replicas.add(Replica.createFromSnapshot(file, replicas.size() + 1, this));
    return replicas.get(replicas.size() - 1);
  }

  public void executeSql(Replica replica, String sql) {
    advanceClock(1_000);
    replica.getDatabase().executeScript(sql);
  }

  /** Runs {@code sql} and returns the batch that it seals into. */
  public Batch commitBatch(Replica replica, String sql) {
    executeSql(replica, sql);
    return sealBatch(replica);
  }

  /**
   * Returns {@code batch} as release 0.3.0 sealed it after {@code predecessor}: without a segment,
   * a cut, or the DELETEs that its UPDATEs saw.
   */
  static Batch encodeAtLevel3(Batch batch, ChainHead predecessor, Catalog catalog) {
    BatchHeader header = batch.header();
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(catalog, header.schemaVersion(), body::writeBytes);
    batch.forEachChunk(
        chunk -> {
          for (Section section : chunk.decodeSections()) {
            section
                .readRowsWithSeenInserts()
                .forEachRemaining(row -> builder.addEdit(section.getTableId(), row));
          }
        });
    return builder.buildBatch(
        header.siteId(), predecessor, header.schemaHash(), () -> ByteSource.of(body.toByteArray()));
  }

  /**
   * Fails each write of a job that satisfies {@code condition}, until the index local_veto is
   * dropped.
   */
  void injectMergeFailure(Replica replica, String condition) {
    executeSql(
        replica, "CREATE INDEX local_veto ON job(zeroblob(2e9 + length(id))) WHERE " + condition);
  }

  static Batch sealBatch(Replica replica) {
    long sequence = replica.getSealedBatches().getChainHead().sequence();
    assertThat(replica.sealEdits()).hasSize(1);
    Batch batch =
        Batch.decode(
            replica.getSealedBatches().listBatches(sequence, 1).get(0).getEncoded().readAll());
    BatchValidator.validateBatch(batch, replica.getSchema().getCatalog());
    return batch;
  }

  /** Returns what a listener of {@code replica} learns of {@code work}. */
  static ChangedKeys trackChanges(Replica replica, Runnable work) {
    ChangedKeys changes = new ChangedKeys();
    ChangeTracker tracker = new ChangeTracker(changes::addChanges);
    tracker.startTracking(replica.getSchema().getSiteContext());
    replica.getChangeReporter().setTracker(tracker);
    work.run();
    tracker.stopTracking();
    return changes;
  }

  static MergeResult mergeBatches(Replica replica, Batch... batches) {
    return replica.mergeBatches(List.of(batches), Map.of());
  }

  static List<String> queryRows(Replica replica, String sql) {
    return replica
        .getDatabase()
        .queryList(
            sql,
            row ->
                IntStream.range(0, row.getColumnCount())
                    .mapToObj(index -> row.getValue(index).toString())
                    .collect(Collectors.joining(",")));
  }

  @Override
  public void close() {
    replicas.forEach(Replica::close);
  }
}
