package io.syncline.pages.sqlite;

import java.nio.file.Path;

/**
 * Learns which writes would survive a power loss. A {@link Clock} that implements it is notified.
 */
public interface CommitObserver {
  /**
   * Called on the committing thread after each write transaction and checkpoint.
   *
   * @param isDurable whether everything committed to {@code file} so far is fsynced
   */
  void onCommit(Path file, boolean isDurable);
}
