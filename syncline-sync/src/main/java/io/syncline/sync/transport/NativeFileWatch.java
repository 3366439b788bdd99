package io.syncline.sync.transport;

import io.syncline.sync.runtime.FileWatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link FileWatch} on the JDK's {@link WatchService}. It is registered only until the first
 * write in the directory, so the many writes of a merge or a checkpoint cost nothing.
 */
final class NativeFileWatch implements FileWatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeFileWatch.class);

  private final Path directory;
  private final WatchService service;

  private NativeFileWatch(Path directory) throws IOException {
    this.directory = directory;
    service = directory.getFileSystem().newWatchService();
  }

  /** Returns empty if the operating system has no watch left. */
  static Optional<FileWatch> openWatch(Path directory, Runnable listener) {
    try {
      NativeFileWatch watch = new NativeFileWatch(directory);
      Thread thread = new Thread(() -> watch.deliverEvents(listener), "syncline-file-watch");
      thread.setDaemon(true);
      thread.start();
      return Optional.of(watch);
    } catch (IOException e) {
      LOGGER.debug("cannot watch {}", directory, e);
      return Optional.empty();
    }
  }

  @Override
  public void awaitNextWrite() {
    try {
      directory.register(service, StandardWatchEventKinds.ENTRY_MODIFY);
    } catch (IOException e) {
      LOGGER.trace("cannot watch {}", directory, e);
    }
  }

  @Override
  public void close() {
    try {
      service.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deliverEvents(Runnable listener) {
    try {
      while (true) {
        WatchKey key = service.take();
        key.cancel();
        listener.run();
      }
    } catch (ClosedWatchServiceException | InterruptedException e) {
      LOGGER.trace("stopped watching {}", directory, e);
    }
  }
}
