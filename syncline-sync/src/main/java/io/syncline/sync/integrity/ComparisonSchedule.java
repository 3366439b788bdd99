package io.syncline.sync.integrity;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.files.FileLocks;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * How far a site's comparison has come, and how much is due. It is stored outside {@code data.db},
 * so that it also shows when that file was restored or was not closed. One process at a time owns
 * it. Thread-safe.
 *
 * <p>The file {@code comparison} holds varints: the format version, whether a process has the site
 * open, and the fields of this class in their order. An unreadable file makes a full pass due.
 */
final class ComparisonSchedule {
  /** A pass takes this long, so that a site that syncs on working days completes one each week. */
  static final long PASS_MILLIS = Duration.ofDays(4).toMillis();

  /** A replica that is a single part is compared this often, and after each round. */
  private static final long MIN_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

  private static final long OVERDUE_MILLIS = Duration.ofDays(7).toMillis();
  private static final int FORMAT_VERSION = 1;

  private final Site site;
  private final Path file;
  private @Nullable FileChannel lock;
  private boolean isFullPassDue;

  /** The time up to which the due share of the replica has been compared. */
  private long comparedMillis;

  private long lastPassMillis;
  private long lastPassByteCount;
  private long passByteCount;

  /** The sum of the counters of the last known {@link ReplicaPosition}. */
  private long positionSum;

  private ScanPosition position = ScanPosition.START;

  ComparisonSchedule(Site site) {
    this.site = site;
    file = site.getDirectory().resolve("comparison");
    comparedMillis = site.getClock().getEpochMillis();
    lastPassMillis = comparedMillis;
  }

  /**
   * Takes the schedule over if no other process has it. Returns whether that showed {@code replica}
   * to be restored.
   */
  synchronized boolean tryAcquire(Replica replica) {
    if (lock != null) {
      return false;
    }
    try {
      lock = FileLocks.tryLockFile(file.resolveSibling("comparison.lock"));
      if (lock != null && Files.exists(file)) {
        decodeFields(new ByteReader(Files.readAllBytes(file)));
      }
    } catch (MalformedDataException e) {
      requestFullPass();
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
    boolean isRestored = readPositionSum(replica) < positionSum;
    // A depot must not serve the damage of its snapshot, or of the time while it was stopped.
    if (isRestored || (site.getIdentity().role().isDepot() && !isFullPassDue)) {
      requestFullPass();
    }
    recordPosition(replica);
    return isRestored;
  }

  synchronized boolean isOwned() {
    return lock != null;
  }

  synchronized void recordPosition(Replica replica) {
    positionSum = readPositionSum(replica);
    writeFile(true);
  }

  synchronized void requestFullPass() {
    isFullPassDue = true;
    position = ScanPosition.START;
    passByteCount = 0;
    writeFile(true);
  }

  /**
   * Returns whether a part is due. It starts a full pass if the site has compared nothing for as
   * long as one takes.
   */
  synchronized boolean isRunDue(boolean isAfterRound) {
    if (getLagMillis() >= PASS_MILLIS && !isFullPassDue) {
      requestFullPass();
    }
    return isPartDue()
        || (estimatePassBytes() <= LocalPart.MAX_BYTES
            && (isAfterRound || getLagMillis() >= MIN_INTERVAL_MILLIS));
  }

  synchronized boolean isPartDue() {
    return isFullPassDue || getLagMillis() >= toMillis(LocalPart.MAX_BYTES);
  }

  /** Returns whether some rows were last compared longer ago than a pass takes. */
  synchronized boolean isUrgent() {
    return getLagMillis() >= Math.min(PASS_MILLIS, toMillis(LocalPart.MAX_BYTES));
  }

  synchronized boolean isFullPassDue() {
    return isFullPassDue;
  }

  synchronized boolean isOverdue() {
    return site.getClock().getEpochMillis() - lastPassMillis > OVERDUE_MILLIS;
  }

  synchronized ScanPosition getPosition() {
    return position;
  }

  /** Does nothing if a full pass was requested while {@code part} was compared. */
  synchronized void recordPart(LocalPart part) {
    if (!position.equals(part.start())) {
      return;
    }
    long nowMillis = site.getClock().getEpochMillis();
    comparedMillis = Math.min(nowMillis, comparedMillis + toMillis(part.byteCount()));
    passByteCount += part.byteCount();
    position = part.end();
    if (position.equals(ScanPosition.END)) {
      comparedMillis =
          isFullPassDue || passByteCount <= LocalPart.MAX_BYTES ? nowMillis : comparedMillis;
      isFullPassDue = false;
      lastPassMillis = nowMillis;
      lastPassByteCount = passByteCount;
      passByteCount = 0;
      position = ScanPosition.START;
    }
    writeFile(true);
  }

  /** Records that the site was closed in order. */
  synchronized void release() {
    writeFile(false);
    try (FileChannel unused = lock) {
      lock = null;
    } catch (IOException e) {
      throw FileFailures.describeFailure("unlock", file, e);
    }
  }

  private long getLagMillis() {
    long nowMillis = site.getClock().getEpochMillis();
    comparedMillis = Math.min(comparedMillis, nowMillis);
    return nowMillis - comparedMillis;
  }

  private long toMillis(long byteCount) {
    return (long) ((double) PASS_MILLIS * byteCount / estimatePassBytes());
  }

  private long estimatePassBytes() {
    return Math.max(
            Math.max(lastPassByteCount, passByteCount), site.getDatabaseFile().toFile().length())
        + 1;
  }

  private static long readPositionSum(Replica replica) {
    return ReplicaPosition.readPosition(
            replica.getDatabase(), replica.getOutbox(), replica.getSchema())
        .sumCounters();
  }

  private void decodeFields(ByteReader reader) {
    reader.readBoundedInt("formatVersion", FORMAT_VERSION);
    boolean wasLeftOpen = reader.readVarint() != 0;
    isFullPassDue = reader.readVarint() != 0;
    comparedMillis = reader.readVarint();
    lastPassMillis = reader.readVarint();
    lastPassByteCount = reader.readVarint();
    passByteCount = reader.readVarint();
    positionSum = reader.readVarint();
    position = ScanPosition.decode(reader.readSizedBytes());
    if (wasLeftOpen) {
      requestFullPass(); // SQLite replays a remaining WAL onto any file that has taken the
      // database's name.
    }
  }

  /** A failure, such as a full disk, only causes parts to be compared again. */
  private void writeFile(boolean isOpen) {
    if (lock == null) {
      return;
    }
    ByteWriter writer = new ByteWriter();
    LongStream.of(
            FORMAT_VERSION,
            isOpen ? 1 : 0,
            isFullPassDue ? 1 : 0,
            comparedMillis,
            lastPassMillis,
            lastPassByteCount,
            passByteCount,
            positionSum)
        .forEach(writer::writeVarint);
    writer.writeSizedBytes(position.encode());
    try {
      Files.write(file, writer.toByteArray(), StandardOpenOption.CREATE);
    } catch (IOException e) {
      LoggerFactory.getLogger(ComparisonSchedule.class)
          .warn("cannot write {}: {}", file, e.toString());
    }
  }
}
