package io.syncline.sync.transport;

import io.netty.buffer.ByteBuf;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames: a big-endian 32-bit length, then that many bytes. Each byte is
 * copied once, into the array that the handler receives.
 */
final class FrameDecoder {
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private @Nullable ByteBuffer body;

  /** Consumes {@code input} up to the end of one frame. Returns null if it ran out first. */
  byte @Nullable [] readFrame(ByteBuf input) {
    if (body == null) {
      if (!fillBuffer(header, input)) {
        return null;
      }
      body = ByteBuffer.allocate(checkLength(Integer.toUnsignedLong(header.getInt(0))));
    }
    if (!fillBuffer(body, input)) {
      return null;
    }
    @SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated above.
    byte[] frame = body.array();
    body = null;
    header.clear();
    return frame;
  }

  /** Returns the error for a stream that ends here, or null between frames. */
  @Nullable TransportException findTruncation() {
    if (header.position() == 0) {
      return null;
    }
    ByteBuffer partial = body == null ? header : body;
    return new TransportException(
        Reason.UNREACHABLE,
        Text.format(
            "truncated frame: the connection ended after %d of %d bytes",
            partial.position(), partial.capacity()));
  }

  static int checkLength(long length) {
    if (length < 1 || length > Transport.MAX_FRAME_BYTES) {
      throw new TransportException(
          Reason.INVALID_FRAME,
          Text.format(
              "%s frame: length=%d is outside 1..%d bytes",
              length < 1 ? "empty" : "oversized", length, Transport.MAX_FRAME_BYTES));
    }
    return (int) length;
  }

  private static boolean fillBuffer(ByteBuffer buffer, ByteBuf input) {
    buffer.limit(buffer.position() + Math.min(buffer.remaining(), input.readableBytes()));
    input.readBytes(buffer);
    buffer.limit(buffer.capacity());
    return !buffer.hasRemaining();
  }
}
