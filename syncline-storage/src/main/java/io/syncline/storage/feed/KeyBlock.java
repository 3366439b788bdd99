package io.syncline.storage.feed;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Encodes keys of one table twice: exactly for {@link FeedReader}, and as a JSON array for the view
 * {@code syncline_changes}.
 *
 * <p>Each key of the exact form has three varints and a suffix: the signed difference from the
 * previous key's outbox sequence, the length of the prefix that it shares with that key, and the
 * length of the suffix. A merged row has the sequence 0.
 */
final class KeyBlock {
  private static final int FULL_BYTES = 32 << 10;

  private final Table table;
  private final ByteWriter keys = new ByteWriter();
  private final ByteWriter json = new ByteWriter();
  private RowKey lastKey = RowKey.MINIMUM;
  private long lastSequence;
  private int keyCount;

  KeyBlock(Table table) {
    this.table = table;
  }

  /** Passes each key of the exact form {@code encoded}, with its outbox sequence. */
  static void forEachKey(byte[] encoded, ObjLongConsumer<RowKey> consumer) {
    RowKey key = RowKey.MINIMUM;
    long sequence = 0;
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      sequence += reader.readSignedVarint();
      key =
          key.readSuccessor(reader.readInt("sharedLength"), reader.readInt("suffixLength"), reader);
      consumer.accept(key, sequence);
    }
  }

  /** Returns the values that a consumer gets for {@code key}, which are equal for equal keys. */
  static List<Value> toValues(Table table, RowKey key) {
    List<Value> values = KeyVersions.toStoredValues(table, key);
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof Value.IntegerValue integer
          && table.getKeyColumns().get(index).affinity() == Affinity.REAL) {
        values.set(index, Value.ofReal((double) integer.value()));
      }
    }
    return values;
  }

  void addKey(RowKey key, long sequence) {
    byte[] bytes = key.getBytes();
    int sharedLength = key.countSharedBytes(lastKey);
    keys.writeSignedVarint(sequence - lastSequence);
    keys.writeVarint(sharedLength);
    keys.writeVarint(bytes.length - sharedLength);
    keys.writeBytes(bytes, sharedLength, bytes.length - sharedLength);
    lastKey = key;
    lastSequence = sequence;

    json.writeByte(keyCount++ == 0 ? '[' : ',');
    List<Value> values = toValues(table, key);
    if (values.size() == 1) {
      writeJson(values.get(0));
      return;
    }
    for (int index = 0; index < values.size(); index++) {
      json.writeByte(index == 0 ? '[' : ',');
      writeJson(values.get(index));
    }
    json.writeByte(']');
  }

  private void writeJson(Value value) {
    if (value instanceof Value.IntegerValue integer) {
      writeAscii(Long.toString(integer.value()));
    } else if (value instanceof Value.RealValue real) {
      writeAscii(Double.toString(real.value()).replace("Infinity", "9e999"));
    } else if (value instanceof Value.BlobValue blob) {
      writeAscii("{\"hex\":\"" + HexFormat.of().formatHex(blob.getBytes()) + "\"}");
    } else {
      json.writeByte('"');
      for (byte next : ((Value.TextValue) value).getBytes()) {
        if (next == '"' || next == '\\') {
          writeAscii("\\" + (char) next);
        } else if (next >= 0 && next < ' ') {
          writeAscii("\\u00" + HexFormat.of().toHexDigits(next));
        } else {
          json.writeByte(next);
        }
      }
      json.writeByte('"');
    }
  }

  private void writeAscii(String text) {
    json.writeBytes(text.getBytes(StandardCharsets.ISO_8859_1));
  }

  Table getTable() {
    return table;
  }

  int getKeyCount() {
    return keyCount;
  }

  int getByteCount() {
    return keys.getSize() + json.getSize();
  }

  boolean isFull() {
    return getByteCount() >= FULL_BYTES;
  }

  byte[] encodeKeys() {
    return keys.toByteArray();
  }

  Value formatJson() {
    byte[] text = Arrays.copyOf(json.getBuffer(), json.getSize() + 1);
    text[text.length - 1] = ']';
    return Value.ofText(text);
  }
}
