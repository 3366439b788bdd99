package io.syncline.pages.sqlite;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One running wait of this process for a replica's write lock. Any thread can observe it. */
public final class LockWait implements AutoCloseable {
  private static final long MIN_REPORTED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_LIST_READ_COUNT = 8;
  private static final Set<LockWait> RUNNING_WAITS = ConcurrentHashMap.newKeySet();

  /** SQLite's write lock is on this byte of the wal-index. */
  private static final int WRITE_LOCK_OFFSET = 120;

  /**
   * A process that has replaced that lock by one without a process id has a read lock on this byte,
   * which SQLite does not lock.
   */
  public static final int HOLDER_LOCK_OFFSET = 118;

  private final Path file;
  private final Clock clock;
  private final long startNanos;

  private LockWait(Path file, Clock clock) {
    this.file = file;
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
  }

  public static LockWait startWait(Path file, Clock clock) {
    LockWait wait = new LockWait(file, clock);
    RUNNING_WAITS.add(wait);
    return wait;
  }

  /** Names the lock, if a thread has been waiting for {@code file} for three seconds. */
  public static Optional<String> findProblem(Path file) {
    return RUNNING_WAITS.stream()
        .filter(
            wait ->
                wait.file.equals(file)
                    && wait.clock.getMonotonicNanos() - wait.startNanos >= MIN_REPORTED_NANOS)
        .findAny()
        .map(wait -> describeLock(file));
  }

  /** Returns the message for a write lock on {@code file} that another connection holds. */
  public static String describeLock(Path file) {
    return Text.format(
        "sync waits for a lock on data.db that %s holds; unless it is running a migration or a large merge, end its open transaction",
        describeHolder(file));
  }

  /** Names the holder of the write lock on {@code file}. */
  public static String describeHolder(Path file) {
    return findHolder(file).orElse("another connection");
  }

  /** A read of the system's list skips entries while other processes change their locks. */
  private static Optional<String> findHolder(Path file) {
    Optional<String> holder = Optional.empty();
    for (int count = 0; count < MAX_LIST_READ_COUNT && holder.isEmpty(); count++) {
      holder = readHolder(file);
    }
    return holder;
  }

  /** Empty where the system does not list its locks, as Linux does. */
  private static Optional<String> readHolder(Path file) {
    try {
      Matcher lock =
          Pattern.compile(
                  Text.format(
                      "(?m)^\\d+: POSIX +ADVISORY +(?:READ|WRITE) +([1-9]\\d*) \\S+:%s (?:%d|%d) ",
                      Files.getAttribute(Path.of(file.toRealPath() + "-shm"), "unix:ino"),
                      WRITE_LOCK_OFFSET,
                      HOLDER_LOCK_OFFSET))
              .matcher(Files.readString(Path.of("/proc/locks")));
      return lock.find() ? Optional.of("process " + lock.group(1)) : Optional.empty();
    } catch (IOException | UnsupportedOperationException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    RUNNING_WAITS.remove(this);
  }
}
