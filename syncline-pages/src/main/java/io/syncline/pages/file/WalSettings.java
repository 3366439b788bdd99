package io.syncline.pages.file;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * The limits of a page writer. Tests lower them to reach every path with small files.
 *
 * @param bufferSize the bytes of frames that one hold of the write lock may write; a transaction
 *     with more uses the STAGED protocol
 * @param minGapSize the bytes of the WAL that stay free for clients before the staged frames
 * @param rebaseTimeoutNanos how long a first attempt to commit may plan under the write lock
 * @param fileDecorator wraps each opened file, to inject faults
 * @param writebackExecutor runs syncs of staged frames for which nothing waits
 */
public record WalSettings(
    int bufferSize,
    int minGapSize,
    long rebaseTimeoutNanos,
    BiFunction<Path, PositionalFile, PositionalFile> fileDecorator,
    Executor writebackExecutor) {
  public static final WalSettings DEFAULT =
      new WalSettings(24 << 20, 16 << 20, 25_000_000, (path, file) -> file);

  /** Runs each background sync on a new thread. */
  public WalSettings(
      int bufferSize,
      int minGapSize,
      long rebaseTimeoutNanos,
      BiFunction<Path, PositionalFile, PositionalFile> fileDecorator) {
    this(bufferSize, minGapSize, rebaseTimeoutNanos, fileDecorator, WalSettings::startThread);
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "syncline-writeback");
    thread.setDaemon(true);
    thread.start();
  }
}
