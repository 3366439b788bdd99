package io.syncline.sim.bench.workload;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a replica the row clocks and tombstones of an earlier week, and leaves its rows unchanged,
 * so that an aged and a new replica share one baseline. Each write to a base row stores the base's
 * value again, and each inserted row ends as a tombstone.
 */
public final class ReplicaAging {
  /** Above the id of every enrolled site. */
  private static final int FIRST_SITE_ID = 100_000;

  private static final int EDITS_PER_SITE = 20_000;
  private static final int SITES_PER_MERGE = 25;

  /** Earlier sites are merged four times as many at once: compaction joins their runs anyway. */
  private static final int RECENT_SITE_COUNT = 300;

  private ReplicaAging() {}

  /** Merges {@code editCount} edits, rounded up to whole sites, into the replica {@code file}. */
  public static void ageReplica(Workload workload, Path file, long editCount, Clock clock) {
    Workload earlierWeek =
        new Workload(
            workload.profile(),
            workload.tables(),
            workload.seed(),
            workload.startMillis() - 2 * Workload.OFFLINE_MILLIS);
    int siteCount = Math.toIntExact((editCount + EDITS_PER_SITE - 1) / EDITS_PER_SITE);
    try (Replica replica = Replica.open(file, clock)) {
      ReplicaSchema schema = replica.getSchema();
      int version = schema.getVersion();
      long schemaHash = schema.getSchemaHash(version);
      BatchEncoder encoder =
          new BatchEncoder(earlierWeek, schema.getCatalog(), unused -> schemaHash);
      for (int start = 0, end; start < siteCount; start = end) {
        end =
            Math.min(
                siteCount,
                start + SITES_PER_MERGE * (siteCount - start > RECENT_SITE_COUNT ? 4 : 1));
        List<Batch> batches =
            IntStream.range(start, end)
                .parallel()
                .mapToObj(
                    index ->
                        earlierWeek.createAuthor(FIRST_SITE_ID + index, version, EDITS_PER_SITE))
                .map(author -> createBatch(encoder, author))
                .toList();
        if (replica.mergeBatches(batches, Map.of()).getHeldEditCount() > 0) {
          throw new SynclineException("the replica has held edits that should age it");
        }
        boolean isCompacting = true;
        while (isCompacting) {
          isCompacting = replica.compactRowClocks();
        }
      }
    }
  }

  private static Batch createBatch(BatchEncoder encoder, Author author) {
    Workload workload = encoder.workload();
    return encoder.createBatch(
        author,
        workload.generateEdits(author).stream().flatMap(ReplicaAging::removeEffect).toList(),
        ChainHead.EMPTY,
        (edit, columnIndex) ->
            workload.generateBaseValue(edit.table(), edit.rowIndex(), columnIndex));
  }

  private static Stream<Edit> removeEffect(Edit edit) {
    if (edit.rowIndex() >= 0 && edit.rowIndex() < edit.table().rowCount()) {
      return edit.kind() == Edit.Kind.UPDATE ? Stream.of(edit) : Stream.empty();
    }
    return Stream.of(
        new Edit(
            edit.author(),
            edit.clock(),
            Edit.Kind.DELETE,
            edit.table(),
            edit.rowIndex(),
            0,
            0,
            edit.endsTransaction()));
  }
}
