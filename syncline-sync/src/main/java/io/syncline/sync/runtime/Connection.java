package io.syncline.sync.runtime;

import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;

/** An ordered, reliable stream of frames to one authenticated peer. Confined to the event loop. */
public interface Connection {
  /** Returns the certificate that the peer proved to hold. Valid from {@code onOpen} on. */
  SiteCertificate getPeerCertificate();

  default SiteIdentity getPeer() {
    return getPeerCertificate().identity();
  }

  Address getRemoteAddress();

  /**
   * Queues a frame of 1 to {@link Transport#MAX_FRAME_BYTES} bytes, which the caller must not
   * modify afterwards. Never blocks; does nothing once the connection is closed.
   */
  void send(byte[] frame);

  /** Returns false while the send queue is full. Bulk senders then wait for {@code onWritable}. */
  boolean isWritable();

  /** Stops or resumes reading. Frames that were already read may still be delivered. */
  void setReadPaused(boolean isPaused);

  /** Returns the bytes sent so far, with the overhead of framing and encryption. */
  long getSentByteCount();

  long getReceivedByteCount();

  /**
   * Sends the queued frames, for a bounded time, and closes; or abandons a connection attempt. No
   * further frame is delivered, and {@code onClose} follows. Idempotent.
   */
  void close();
}
