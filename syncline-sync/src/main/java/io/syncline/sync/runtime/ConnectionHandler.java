package io.syncline.sync.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Receives one connection's events on the event loop. An exception thrown by {@code onOpen}, {@code
 * onFrame} or {@code onWritable} closes that connection only, and becomes the failure of {@code
 * onClose}.
 */
public interface ConnectionHandler {
  /** Called once, when the peer has authenticated. */
  void onOpen(Connection connection);

  /** Called for each frame, in order. The handler owns the array. */
  void onFrame(byte[] frame);

  /** Called when {@link Connection#isWritable} becomes true again. */
  void onWritable();

  /**
   * Called exactly once and last, without {@code onOpen} if the connection attempt failed.
   *
   * @param failure null if either side closed the connection in order
   */
  void onClose(@Nullable RuntimeException failure);
}
