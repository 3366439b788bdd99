package io.syncline.core.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;

/**
 * Encodes a timestamp as its difference from a reference timestamp.
 *
 * <p>Layout, in varints: 0, 1 or 2 alone is {@link Timestamp#ZERO}, {@link ReplacedTime#UNKNOWN} or
 * {@link ReplacedTime#NO_ROW}. Otherwise {@code 3 + (millisDistance << 3 | isEarlier << 2 |
 * hasOtherSite << 1 | hasCounter)}, then the counter and the site id if they are present. The
 * distance 0 with {@code isEarlier} means the clock 0, and the site id follows.
 */
public final class TimestampCodec {
  private static final Timestamp[] ZERO_CLOCK_TIMES = {
    Timestamp.ZERO, ReplacedTime.UNKNOWN, ReplacedTime.NO_ROW
  };
  private static final int HAS_COUNTER = 1;
  private static final int HAS_OTHER_SITE = 2;
  private static final int IS_EARLIER = 4;
  private static final int FLAG_BITS = 3;

  private TimestampCodec() {}

  public static void writeTimestamp(Timestamp time, Timestamp reference, ByteWriter writer) {
    if (time.clock() == 0 && time.siteId() < ZERO_CLOCK_TIMES.length) {
      writer.writeByte(time.siteId());
      return;
    } else if (time.clock() == 0) {
      writer.writeByte(ZERO_CLOCK_TIMES.length + IS_EARLIER);
      writer.writeVarint(time.siteId());
      return;
    }
    long millisDelta = time.getEpochMillis() - reference.getEpochMillis();
    long counter = time.clock() & Timestamp.MAX_COUNTER;
    boolean hasOtherSite = time.siteId() != reference.siteId();
    int flags =
        (millisDelta < 0 ? IS_EARLIER : 0)
            | (hasOtherSite ? HAS_OTHER_SITE : 0)
            | (counter != 0 ? HAS_COUNTER : 0);
    writer.writeVarint(ZERO_CLOCK_TIMES.length + (Math.abs(millisDelta) << FLAG_BITS | flags));
    if (counter != 0) {
      writer.writeVarint(counter);
    }
    if (hasOtherSite) {
      writer.writeVarint(time.siteId());
    }
  }

  public static void skipTimestamp(ByteReader reader) {
    long header = reader.readBoundedLong("timestampCode", Long.MAX_VALUE) - ZERO_CLOCK_TIMES.length;
    if (header >= 0 && (header & HAS_COUNTER) != 0) {
      reader.readVarint();
    }
    if (header >= 0 && (header == IS_EARLIER || (header & HAS_OTHER_SITE) != 0)) {
      reader.readVarint();
    }
  }

  public static Timestamp readTimestamp(Timestamp reference, ByteReader reader) {
    long code = reader.readBoundedLong("timestampCode", Long.MAX_VALUE);
    if (code < ZERO_CLOCK_TIMES.length) {
      return ZERO_CLOCK_TIMES[(int) code];
    }
    long header = code - ZERO_CLOCK_TIMES.length;
    if (header == IS_EARLIER) {
      return new Timestamp(0, reader.readBoundedInt("siteId", Timestamp.MAX_SITE_ID));
    }
    long distance = header >> FLAG_BITS;
    long millis = reference.getEpochMillis() + ((header & IS_EARLIER) != 0 ? -distance : distance);
    if (millis < 0 || millis > Timestamp.MAX_EPOCH_MILLIS) {
      throw new MalformedDataException("a timestamp is out of range: epochMillis=" + millis);
    }
    long counter =
        (header & HAS_COUNTER) != 0 ? reader.readBoundedLong("counter", Timestamp.MAX_COUNTER) : 0;
    int siteId =
        (header & HAS_OTHER_SITE) != 0
            ? reader.readBoundedInt("siteId", Timestamp.MAX_SITE_ID)
            : reference.siteId();
    return new Timestamp(Timestamp.toClock(millis) + counter, siteId);
  }
}
