package io.syncline.storage.report;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.SubscribedRows;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * A fingerprint of the replicated tables' values and types. It does not depend on row order, on
 * rowids or on names, so equal replicas at one schema version have equal digests.
 *
 * @param vector the stream offsets that the replica had merged when it was read
 */
public record Digest(
    Hash hash, int schemaVersion, List<TableDigest> tables, Map<Long, Long> vector) {
  /** The sum of one table's row hashes. */
  public record TableDigest(String name, long rowCount, Hash hash) {}

  private static final int MAX_THREAD_COUNT = 8;
  private static final long MIN_PARALLEL_PAGE_COUNT = 10_000;

  /**
   * Reads the rows of {@code subscription} from one snapshot of the replica, with several threads
   * if it is large.
   */
  public static Digest compute(Database database, ReplicaSchema schema, Subscription subscription) {
    if (database.queryLong("PRAGMA page_count") < MIN_PARALLEL_PAGE_COUNT) {
      return database.callInSnapshot(
          () ->
              combineTables(
                  schema.getVersion(),
                  new AppliedBatches(database).getVector(),
                  schema.getCatalog().getLiveTables().stream()
                      .map(table -> hashTable(database, table, subscription))
                      .toList()));
    }
    BlockingQueue<Database> readers = new LinkedBlockingQueue<>();
    try {
      return database
          .callInTransaction(() -> openReaders(database, schema, subscription, readers))
          .get();
    } finally {
      readers.forEach(Database::close);
    }
  }

  /** The write lock is held while the readers start, so that they all see the same state. */
  private static Supplier<Digest> openReaders(
      Database database,
      ReplicaSchema schema,
      Subscription subscription,
      BlockingQueue<Database> readers) {
    for (int index = 0;
        index < Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        index++) {
      Database reader = Database.openReadOnly(database.getFile());
      readers.add(reader);
      reader.executeScript("BEGIN; SELECT 1 FROM _syncline_meta");
    }
    Catalog catalog = schema.getCatalog();
    Map<Long, Long> vector = new AppliedBatches(database).getVector();
    return () -> {
      ExecutorService executor = Executors.newFixedThreadPool(readers.size());
      try {
        List<CompletableFuture<TableDigest>> results =
            catalog.getLiveTables().stream()
                .map(
                    table ->
                        CompletableFuture.supplyAsync(
                            () -> hashWithIdleReader(readers, table, subscription), executor))
                .toList();
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
        return combineTables(
            catalog.getVersion(), vector, results.stream().map(CompletableFuture::join).toList());
      } finally {
        executor.shutdown();
      }
    };
  }

  private static TableDigest hashWithIdleReader(
      BlockingQueue<Database> readers, Table table, Subscription subscription) {
    Database reader = readers.remove();
    try {
      return hashTable(reader, table, subscription);
    } finally {
      readers.add(reader);
    }
  }

  private static TableDigest hashTable(Database database, Table table, Subscription subscription) {
    List<String> names =
        table.getColumns().stream()
            .filter(column -> !column.isDropped())
            .map(column -> "t." + SqlText.quoteIdentifier(column.name()))
            .toList();
    MessageDigest digest = Hash.createDigest();
    ByteWriter writer = new ByteWriter();
    long rowCount = 0;
    long high = 0;
    long low = 0;
    try (Statement rows =
        database.prepare(
            Text.format(
                "SELECT %s FROM %s AS t WHERE %s",
                String.join(", ", names),
                SqlText.quoteIdentifier(table.getName()),
                new SubscribedRows(table, subscription).formatCondition()))) {
      for (; rows.step(); rowCount++) {
        for (int index = 0; index < names.size(); index++) {
          writer.clear();
          ValueCodec.writeValue(rows.getValue(index), writer);
          digest.update(writer.openRange(0, writer.getSize()).getBuffer(), 0, writer.getSize());
        }
        Hash rowHash = Hash.fromBytes(digest.digest());
        high += rowHash.high();
        low += rowHash.low();
      }
    }
    return new TableDigest(table.getName(), rowCount, new Hash(high, low));
  }

  private static Digest combineTables(
      int schemaVersion, Map<Long, Long> vector, List<TableDigest> tables) {
    ByteWriter writer = new ByteWriter();
    for (TableDigest table : tables) {
      writer.writeVarint(table.rowCount());
      writer.writeBytes(table.hash().toBytes());
    }
    return new Digest(Hash.compute(writer.toByteArray()), schemaVersion, tables, vector);
  }
}
