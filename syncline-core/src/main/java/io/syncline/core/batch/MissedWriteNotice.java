package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.FieldCodec;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The body of a batch that has no edits, with which headquarters tells the authors of late writes
 * that a correction could not carry them: the byte {@link #KIND}, then a list of rows, each a list
 * of values.
 *
 * @param rows rows of the list of missed writes, in the column order in which replicas store them
 */
public record MissedWriteNotice(List<List<Value>> rows) {
  /** The first byte of an {@link Envelope} is less. */
  private static final int KIND = 2;

  /** Only headquarters can send one; {@link Envelope#decode} rejects that of another site. */
  public static boolean isNotice(Batch batch) {
    return batch.isEnvelope()
        && batch.header().siteId() == BatchHeader.HEADQUARTERS_SITE_ID
        && batch.body().getSize() > 0
        && batch.body().read(0, 1)[0] == KIND;
  }

  public static MissedWriteNotice decode(Batch carrier) {
    return new MissedWriteNotice(
        FieldCodec.readList(
            new ByteReader(carrier.body().skip(1).readAll()),
            reader -> FieldCodec.readList(reader, ValueCodec::readValue)));
  }

  /** Returns one notice per partition id. Each row starts with a table id and a key. */
  public Map<Integer, MissedWriteNotice> splitByPartition(Catalog catalog) {
    Map<Integer, MissedWriteNotice> notices = new TreeMap<>();
    for (List<Value> row : rows) {
      int partitionId =
          Partitions.computeId(
              catalog.getTable((int) ((Value.IntegerValue) row.get(0)).value()),
              RowKey.fromBytes(((Value.BytesValue) row.get(1)).getBytes()));
      notices
          .computeIfAbsent(partitionId, unused -> new MissedWriteNotice(new ArrayList<>()))
          .rows
          .add(row);
    }
    return notices;
  }

  /** Returns the batch that follows {@code predecessor} in the chain of headquarters. */
  public Batch encode(ChainHead predecessor, int schemaVersion, long schemaHash) {
    ByteWriter body = new ByteWriter();
    body.writeByte(KIND);
    FieldCodec.writeList(
        body,
        rows,
        (output, row) ->
            FieldCodec.writeList(
                output, row, (writer, value) -> ValueCodec.writeValue(value, writer)));
    return Envelope.encodeCarrier(
        ByteSource.of(body.toByteArray()),
        BatchHeader.HEADQUARTERS_SITE_ID,
        predecessor,
        schemaVersion,
        schemaHash);
  }
}
