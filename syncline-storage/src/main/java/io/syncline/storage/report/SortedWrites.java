package io.syncline.storage.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.Edit;
import io.syncline.storage.report.WriteHistory.Outcome;
import io.syncline.storage.report.WriteHistory.Write;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distinct writes in timestamp order, held in the connection's TEMP tables so that they can exceed
 * the heap. An instance is valid until the next one is collected on the same connection.
 */
final class SortedWrites extends AbstractList<Write> {
  private final Database database;
  private final int writeCount;

  private SortedWrites(Database database, int writeCount) {
    this.database = database;
    this.writeCount = writeCount;
  }

  /** Stores the writes that {@code source} passes to its argument. */
  static List<Write> collectWrites(Database database, Consumer<Consumer<Write>> source) {
    database.executeScript(
        """
        DROP TABLE IF EXISTS temp._syncline_write; DROP TABLE IF EXISTS temp._syncline_write_order;
        CREATE TEMP TABLE _syncline_write(
          id INTEGER PRIMARY KEY, clock, site_id, digest UNIQUE, encoded)""");
    source.accept(write -> insertWrite(database, write));
    database.executeScript(
        """
        CREATE TEMP TABLE _syncline_write_order AS
        SELECT id FROM temp._syncline_write ORDER BY clock, site_id, id""");
    return new SortedWrites(
        database,
        Math.toIntExact(database.queryLong("SELECT count(*) FROM temp._syncline_write_order")));
  }

  @Override
  public int size() {
    return writeCount;
  }

  @Override
  public Write get(int index) {
    return database
        .queryFirst(
            """
            SELECT encoded FROM temp._syncline_write_order AS position
            JOIN temp._syncline_write USING (id) WHERE position.rowid = ?""",
            row -> decodeWrite(new ByteReader(row.getBytes(0))),
            Objects.checkIndex(index, writeCount) + 1)
        .orElseThrow();
  }

  /** A batch that was pushed to several depots is in the log several times. */
  private static void insertWrite(Database database, Write write) {
    byte[] encoded = encodeWrite(write);
    database.execute(
        "INSERT OR IGNORE INTO temp._syncline_write VALUES(NULL, ?, ?, ?, ?)",
        write.timestamp().clock(),
        write.timestamp().siteId(),
        Hash.createDigest().digest(encoded),
        encoded);
  }

  private static byte[] encodeWrite(Write write) {
    ByteWriter writer = new ByteWriter();
    writeText(write.table(), writer);
    writer.writeVarint(write.key().size());
    write.key().forEach(value -> ValueCodec.writeValue(value, writer));
    writeText(write.operation().name(), writer);
    writeTimestamp(write.timestamp(), writer);
    writeOptional(write.column(), writer, name -> writeText(name, writer));
    writeOptional(write.value(), writer, value -> ValueCodec.writeValue(value, writer));
    writeText(write.outcome().name(), writer);
    writeOptional(write.winnerTimestamp(), writer, time -> writeTimestamp(time, writer));
    writeOptional(write.winnerValue(), writer, value -> ValueCodec.writeValue(value, writer));
    return writer.toByteArray();
  }

  private static Write decodeWrite(ByteReader reader) {
    return new Write(
        readText(reader),
        Stream.generate(() -> ValueCodec.readValue(reader))
            .limit(reader.readInt("keyLength"))
            .toList(),
        Edit.Operation.valueOf(readText(reader)),
        readTimestamp(reader),
        readPresence(reader) ? readText(reader) : null,
        readPresence(reader) ? ValueCodec.readValue(reader) : null,
        Outcome.valueOf(readText(reader)),
        readPresence(reader) ? readTimestamp(reader) : null,
        readPresence(reader) ? ValueCodec.readValue(reader) : null);
  }

  private static <T> void writeOptional(@Nullable T field, ByteWriter writer, Consumer<T> encoder) {
    writer.writeVarint(field == null ? 0 : 1);
    if (field != null) {
      encoder.accept(field);
    }
  }

  private static boolean readPresence(ByteReader reader) {
    return reader.readVarint() != 0;
  }

  private static void writeText(String text, ByteWriter writer) {
    writer.writeSizedBytes(text.getBytes(UTF_8));
  }

  private static String readText(ByteReader reader) {
    return new String(reader.readSizedBytes(), UTF_8);
  }

  private static void writeTimestamp(Timestamp timestamp, ByteWriter writer) {
    writer.writeVarint(timestamp.clock());
    writer.writeVarint(timestamp.siteId());
  }

  private static Timestamp readTimestamp(ByteReader reader) {
    return new Timestamp(reader.readVarint(), reader.readInt("siteId"));
  }
}
