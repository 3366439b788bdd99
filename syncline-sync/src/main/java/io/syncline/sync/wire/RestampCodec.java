package io.syncline.sync.wire;

import io.syncline.storage.outbox.RestampedRange;
import io.syncline.sync.protocol.wire.RestampedRanges;
import java.util.List;

/** Converts restamped ranges to and from their message, which holds only the newest ones. */
public final class RestampCodec {
  private RestampCodec() {}

  public static RestampedRanges encodeRanges(List<RestampedRange> ranges) {
    RestampedRanges.Builder message = RestampedRanges.newBuilder();
    for (RestampedRange range : selectNewest(ranges)) {
      message.addRanges(
          RestampedRanges.Range.newBuilder()
              .setFirstSequence(range.firstSequence())
              .setLastSequence(range.lastSequence())
              .setFirstWallMillis(range.firstWallMillis())
              .setLastWallMillis(range.lastWallMillis())
              .setErrorMillis(range.errorMillis()));
    }
    return message.build();
  }

  public static List<RestampedRange> decodeRanges(RestampedRanges message) {
    return selectNewest(message.getRangesList()).stream()
        .map(
            range ->
                new RestampedRange(
                    range.getFirstSequence(),
                    range.getLastSequence(),
                    range.getFirstWallMillis(),
                    range.getLastWallMillis(),
                    ClockComparison.checkEpochMillis(range.getErrorMillis())))
        .toList();
  }

  private static <T> List<T> selectNewest(List<T> ranges) {
    return ranges.subList(
        Math.max(0, ranges.size() - RestampedRange.MAX_RETAINED_COUNT), ranges.size());
  }
}
