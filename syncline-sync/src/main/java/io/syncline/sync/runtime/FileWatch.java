package io.syncline.sync.runtime;

/** Reports writes to the files of a directory, as far as the operating system does. Thread-safe. */
public interface FileWatch extends AutoCloseable {
  /** Runs the watch's listener on the event loop once, after the next write. */
  void awaitNextWrite();

  @Override
  void close();
}
