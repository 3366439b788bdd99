package io.syncline.pages.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Syncs staged frames in the background while no client is known to commit. A client's first fsync
 * waits for every unsynced frame, which would otherwise be the whole transaction. Thread-safe.
 */
final class WalWriteback {
  private final Path walFile;
  private final Executor executor;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile @Nullable IOException failure;

  WalWriteback(Path walFile, Executor executor) {
    this.walFile = walFile;
    this.executor = executor;
  }

  /** Starts a sync unless one is running. {@code listener} runs when it has succeeded. */
  void requestSync(Runnable listener) {
    if (!isRunning.getAndSet(true)) {
      executor.execute(() -> syncFile(listener));
    }
  }

  void throwFailure() throws IOException {
    IOException error = failure;
    if (error != null) {
      throw error;
    }
  }

  /** Has its own channel, because closing the writer's would wait for the sync. */
  private void syncFile(Runnable listener) {
    try (FileChannel channel = FileChannel.open(walFile, StandardOpenOption.WRITE)) {
      channel.force(false);
      listener.run();
    } catch (IOException e) {
      failure = e;
    } finally {
      isRunning.set(false);
    }
  }
}
