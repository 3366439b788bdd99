package io.syncline.storage.changes;

import com.github.luben.zstd.Zstd;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.rebuild.load.SnapshotRows;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Encodes the rows of a snapshot that have a write within some {@link EditBounds}, as {@link
 * ChangeRecord}s. Each row has all its edited cells, so a receiver that has collected older row
 * clocks can merge it too. Thread-safe if the sink is.
 */
public final class ChangedRowsWriter {
  static final int FRAGMENT_BYTES = 1 << 20;
  private static final long PART_HEAP_BYTES = 10 << 20;

  private final Path snapshotFile;
  private final EditBounds bounds;
  private final Clock clock;
  private final Consumer<byte[]> sink;
  private final AtomicInteger nextTableIndex = new AtomicInteger();
  private final Object largePartLock = new Object();

  public ChangedRowsWriter(
      Path snapshotFile, EditBounds bounds, Clock clock, Consumer<byte[]> sink) {
    this.snapshotFile = snapshotFile;
    this.bounds = bounds;
    this.clock = clock;
    this.sink = sink;
  }

  /**
   * Writes the snapshot's internal tables without the row clocks, by way of {@code temporaryFile}.
   */
  public void writeInternalTables(Path temporaryFile) {
    DatabaseFiles.deleteDatabase(temporaryFile);
    try {
      copyInternalTables(temporaryFile);
      try (InputStream input = Files.newInputStream(temporaryFile)) {
        for (byte[] piece = input.readNBytes(FRAGMENT_BYTES);
            piece.length > 0;
            piece = input.readNBytes(FRAGMENT_BYTES)) {
          sink.accept(new ChangeRecord(false, Zstd.compress(piece)).encode());
        }
      }
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot read %s: %s", temporaryFile, e), e);
    } finally {
      DatabaseFiles.deleteDatabase(temporaryFile);
    }
  }

  /** Writes the tables that no concurrent call has taken. */
  public void writeRows() {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      snapshot.executeScript("BEGIN");
      ReplicaSchema schema = new ReplicaSchema(snapshot, 0, clock);
      List<Table> tables = schema.getCatalog().getLiveTables();
      for (int index = nextTableIndex.getAndIncrement();
          index < tables.size();
          index = nextTableIndex.getAndIncrement()) {
        writeTable(snapshot, schema, tables.get(index));
      }
    }
  }

  private void copyInternalTables(Path file) {
    try (Database target = Database.createWithRollbackJournal(file)) {
      target.executeScript("PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF");
      target.execute("ATTACH ? AS snapshot", Database.toUri(snapshotFile) + "?mode=ro");
      target
          .queryList(
              """
              SELECT name, sql FROM snapshot.sqlite_schema WHERE type = 'table' AND name GLOB '_syncline_*'
                AND name NOT IN ('_syncline_clock_run', '_syncline_clock_block')""",
              row ->
                  Text.format(
                      "%2$s; INSERT INTO main.%1$s SELECT * FROM snapshot.%1$s",
                      SqlText.quoteIdentifier(row.getString(0)), row.getString(1)))
          .forEach(target::executeScript);
    }
  }

  private void writeTable(Database snapshot, ReplicaSchema schema, Table table) {
    List<RowState> part = new ArrayList<>();
    long[] heapByteCount = {0};
    try (TableRows rows = new TableRows(snapshot, table)) {
      new RowClocks(snapshot)
          .forEachClock(
              table,
              rowClock -> {
                if (bounds.selectsRow(rowClock)) {
                  RowState row =
                      SnapshotRows.readEdits(rows, table, rowClock, /* keepsHiddenCells= */ true);
                  if (!BatchBuilder.fitsChunk(row)) {
                    throw new SynclineException(
                        "a changed row of table "
                            + table.getName()
                            + " exceeds the size of a chunk");
                  }
                  part.add(row);
                  heapByteCount[0] += row.estimateHeapBytes();
                }
                if (heapByteCount[0] >= PART_HEAP_BYTES + FRAGMENT_BYTES) {
                  // Encoding a large row takes several copies of it.
                  synchronized (largePartLock) {
                    writePart(schema, table, part);
                  }
                  heapByteCount[0] = 0;
                } else if (heapByteCount[0] >= PART_HEAP_BYTES) {
                  writePart(schema, table, part);
                  heapByteCount[0] = 0;
                }
              });
    }
    if (!part.isEmpty()) {
      writePart(schema, table, part);
    }
  }

  private void writePart(ReplicaSchema schema, Table table, List<RowState> rows) {
    Catalog catalog = schema.getCatalog();
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(catalog, catalog.getVersion(), body::writeBytes);
    rows.forEach(row -> builder.addEdit(table.getId(), row));
    rows.clear();
    Batch batch =
        builder.buildBatch(
            0,
            new ChainHead(0, Hash.ZERO, 0),
            schema.getSchemaHash(catalog.getVersion()),
            () -> ByteSource.of(body.toByteArray()));
    sink.accept(new ChangeRecord(true, batch.getEncoded().readAll()).encode());
  }
}
