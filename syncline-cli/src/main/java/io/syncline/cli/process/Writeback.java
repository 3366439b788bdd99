package io.syncline.cli.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Shortens the checkpoint before a command exits. A checkpoint fsyncs the WAL, copies it and fsyncs
 * the database; a thread of this class does most of the first fsync during the merge, and most of
 * the second during the copy. SQLite still runs both, so a failure here costs only time.
 */
public final class Writeback implements AutoCloseable {
  private static final long MIN_WAL_BYTES = 32 << 20;

  /** A shorter interval writes more of the zeros that precede the merge in the WAL. */
  private static final long WAL_INTERVAL_MILLIS = 200;

  private static final long DATABASE_INTERVAL_MILLIS = 5;

  /**
   * Open until the process exits: closing any descriptor of a file releases all POSIX locks that
   * the process holds on it. SQLite locks the database, but not the WAL.
   */
  private static final List<RandomAccessFile> DATABASE_FILES = new CopyOnWriteArrayList<>();

  private final Path databaseFile;
  private final Path walFile;
  private final CountDownLatch mergeEnd = new CountDownLatch(1);
  private final CountDownLatch checkpointEnd = new CountDownLatch(1);

  private Writeback(Path databaseFile) {
    this.databaseFile = databaseFile;
    walFile = databaseFile.resolveSibling(databaseFile.getFileName() + "-wal");
  }

  /** Starts with the WAL of {@code databaseFile}. */
  public static Writeback start(Path databaseFile) {
    Writeback writeback = new Writeback(databaseFile);
    Thread thread = new Thread(writeback::syncFiles, "syncline-writeback");
    thread.setDaemon(true);
    thread.start();
    return writeback;
  }

  /** Continues with the database. Call it when the last merge has committed. */
  public void switchToDatabase() {
    mergeEnd.countDown();
  }

  private void syncFiles() {
    try {
      while (!mergeEnd.await(WAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        syncWal();
      }
      if (isWalLarge()) {
        syncDatabaseUntilClosed();
      }
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(Writeback.class).debug("cannot fsync {}", databaseFile, e);
    }
  }

  private void syncWal() throws IOException {
    if (isWalLarge()) {
      try (FileChannel channel = FileChannel.open(walFile, StandardOpenOption.WRITE)) {
        channel.force(false);
      }
    }
  }

  private void syncDatabaseUntilClosed() throws IOException, InterruptedException {
    RandomAccessFile file = new RandomAccessFile(databaseFile.toFile(), "rw");
    DATABASE_FILES.add(file);
    while (!checkpointEnd.await(DATABASE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
      file.getFD().sync();
    }
  }

  private boolean isWalLarge() {
    return walFile.toFile().length() >= MIN_WAL_BYTES;
  }

  @Override
  public void close() {
    checkpointEnd.countDown();
    mergeEnd.countDown();
  }
}
