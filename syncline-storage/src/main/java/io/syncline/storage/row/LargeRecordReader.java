package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.value.Value;

/** Reads a record through a window, and leaves its large values in the source. */
final class LargeRecordReader {
  /** Half of it exceeds the row times, a group header, and a value that is read onto the heap. */
  private static final int WINDOW_BYTES = 2 << 20;

  private final ByteSource record;
  private ByteReader window = new ByteReader(new byte[0]);
  private long windowEnd;

  LargeRecordReader(ByteSource record) {
    this.record = record;
  }

  /** Returns a reader of the next bytes, which is valid until the next call on this object. */
  ByteReader getWindow() {
    if (window.getRemaining() < WINDOW_BYTES / 2 && windowEnd < record.getSize()) {
      moveWindow(windowEnd - window.getRemaining());
    }
    return window;
  }

  Value readValue() {
    return ValueCodec.tryReadBytesTag(getWindow(), ValueSpool.MIN_EXTERNAL_BYTES)
        .map(this::skipValue)
        .orElseGet(() -> ValueCodec.readValue(window));
  }

  private Value skipValue(ValueCodec.BytesTag tag) {
    long start = windowEnd - window.getRemaining();
    ByteSource rest = record.skip(start);
    if (tag.byteCount() > rest.getSize()) {
      throw new MalformedDataException(
          "a value of byteCount=" + tag.byteCount() + " exceeds its row clock");
    } else if (tag.byteCount() <= window.getRemaining()) {
      window.skipBytes(tag.byteCount());
    } else {
      moveWindow(start + tag.byteCount());
    }
    return Value.ofExternalBytes(
        tag.isText(), tag.byteCount(), () -> rest.read(0, tag.byteCount()));
  }

  private void moveWindow(long start) {
    windowEnd = Math.min(record.getSize(), start + WINDOW_BYTES);
    window = new ByteReader(record.read(start, (int) (windowEnd - start)));
  }
}
