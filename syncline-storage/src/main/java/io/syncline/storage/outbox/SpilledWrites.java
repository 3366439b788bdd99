package io.syncline.storage.outbox;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Groups the writes of an outbox by row in a temporary file, for more rows than fit the heap. */
final class SpilledWrites implements AutoCloseable {
  private final Database database = Database.createInMemory();
  private final ByteWriter record = new ByteWriter();

  SpilledWrites() {
    database.executeScript(
        """
        PRAGMA temp_store = FILE; PRAGMA temp.journal_mode = OFF; BEGIN;
        CREATE TEMP TABLE write(table_id INTEGER, row_key BLOB, is_inexact INTEGER, record BLOB)""");
  }

  /** Takes the writes in sequence order. */
  void addWrite(CapturedWrite write, boolean isInexact) {
    record.clear();
    record.writeVarint(write.kind().code);
    record.writeSignedVarint(write.sequence());
    record.writeSignedVarint(write.wallMillis());
    writeCells(write.values());
    List<ColumnValue> priorValues = write.priorValues();
    if (priorValues != null) {
      writeCells(priorValues);
    }
    database.execute(
        "INSERT INTO write VALUES (?, ?, ?, ?)",
        write.table().getId(),
        write.key().getBytes(),
        isInexact ? 1 : 0,
        record.toByteArray());
  }

  /**
   * Passes each row that has an inexact write, in the order of the first such writes, with the
   * result of all its writes. Call it once.
   */
  void forEachInexactRow(Catalog catalog, BiConsumer<CapturedWrite, ExpectedRow> consumer) {
    database.executeScript("CREATE INDEX temp.write_row ON write(table_id, row_key)");
    try (Statement rows =
        database.prepare(
            """
        SELECT candidate.first_id, table_id, row_key, record
        FROM (SELECT min(rowid) AS first_id, table_id, row_key FROM write WHERE is_inexact GROUP BY 2, 3) AS candidate
        CROSS JOIN write USING (table_id, row_key) ORDER BY candidate.first_id, write.rowid""")) {
      boolean hasRow = rows.step();
      while (hasRow) {
        long firstId = rows.getLong(0);
        ExpectedRow expected = new ExpectedRow();
        CapturedWrite write;
        do {
          write = readWrite(catalog, rows);
          expected.applyWrite(write);
          hasRow = rows.step();
        } while (hasRow && rows.getLong(0) == firstId);
        consumer.accept(write, expected);
      }
    }
  }

  private void writeCells(List<ColumnValue> cells) {
    record.writeVarint(cells.size());
    for (ColumnValue cell : cells) {
      record.writeVarint(cell.columnId());
      ValueCodec.writeValue(cell.value(), record);
    }
  }

  private static CapturedWrite readWrite(Catalog catalog, Statement row) {
    ByteReader reader = new ByteReader(row.getBytes(3));
    return new CapturedWrite(
        OutboxRecordKind.fromOperation(reader.readVarint()),
        reader.readSignedVarint(),
        reader.readSignedVarint(),
        catalog.getTable(row.getInt(1)),
        RowKey.fromBytes(row.getBytes(2)),
        readCells(reader),
        reader.hasRemaining() ? readCells(reader) : null);
  }

  private static List<ColumnValue> readCells(ByteReader reader) {
    List<ColumnValue> cells = new ArrayList<>();
    for (int cellCount = reader.readInt("cellCount"); cellCount > 0; cellCount--) {
      cells.add(new ColumnValue(reader.readInt("columnId"), ValueCodec.readValue(reader)));
    }
    return cells;
  }

  @Override
  public void close() {
    database.close();
  }
}
