package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a device that wrote a snapshot file with unsent edits, which no depot has checked.
 * Stored big-endian as wallMillis i64, then hasVerifiedTimes u8, which releases before 0.4.0 omit.
 *
 * @param hasVerifiedTimes whether the edits cannot profit from an error of the clock: the uptime
 *     continues a check without sleep, or they have their earliest possible times
 */
record SnapshotClock(long wallMillis, boolean hasVerifiedTimes) {
  static SnapshotClock decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new SnapshotClock(buffer.getLong(), buffer.hasRemaining() && buffer.get() == 1);
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + 1)
        .putLong(wallMillis)
        .put((byte) (hasVerifiedTimes ? 1 : 0))
        .array();
  }

  /**
   * Fails if the clock can have been over five minutes fast. The file's age hides such an error
   * from {@code depotClock}, so unverified times need the operator's {@code writeTime}.
   */
  void checkTime(Path file, Clock depotClock, @Nullable Instant writeTime) {
    long maxTrueMillis =
        Math.min(
            depotClock.getEpochMillis(),
            writeTime == null ? Long.MAX_VALUE : writeTime.toEpochMilli());
    if (wallMillis > maxTrueMillis + Clock.MAX_SKEW_MILLIS) {
      throw new SynclineException(
          Text.format(
              "%s has unsent edits of a device whose clock read %s; correct that clock and write the snapshot again",
              file, Instant.ofEpochMilli(wallMillis)));
    } else if (!hasVerifiedTimes && writeTime == null) {
      throw new SynclineException(
          file
              + " has unsent edits of a device that has rebooted or slept since its last clock check; add --written-at TIME with the time at which the file was written, from another clock than the device's");
    }
  }
}
