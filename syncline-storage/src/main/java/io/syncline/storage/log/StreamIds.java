package io.syncline.storage.log;

import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Builds and reads stream ids. From the most significant bit: a zero, the depot's site id (18
 * bits), a generation (14 bits) and 31 random bits.
 *
 * <p>The random bits keep a restored depot from reusing an id. The generation only orders a depot's
 * streams, so that all but the newest collapse in a vector; correctness does not depend on it.
 */
public final class StreamIds {
  private static final int GENERATION_SHIFT = 31;
  private static final int DEPOT_SHIFT = 45;
  private static final long MAX_GENERATION = (1 << (DEPOT_SHIFT - GENERATION_SHIFT)) - 1;

  /**
   * Partitions start at different generations, so that few streams differ only in the random bits.
   */
  private static final int FIRST_GENERATION_COUNT = 1024;

  private StreamIds() {}

  /** Creates the id of a stream of partition 0. */
  public static long createStreamId(
      int depotId, VersionVector knownStreams, RandomGenerator random) {
    return createStreamId(depotId, 0, knownStreams, random);
  }

  /**
   * Returns an id that is not in {@code knownStreams} and follows the depot's ids in {@code
   * partitionId}.
   */
  public static long createStreamId(
      int depotId, int partitionId, VersionVector knownStreams, RandomGenerator random) {
    long generation = partitionId % FIRST_GENERATION_COUNT;
    for (long streamId :
        knownStreams.restrictTo(Set.of(partitionId)).selectNewestStreams().getStreamIds()) {
      if (getDepotId(streamId) == depotId) {
        generation = Math.min(MAX_GENERATION, (streamId >>> GENERATION_SHIFT & MAX_GENERATION) + 1);
      }
    }
    long prefix = (long) depotId << DEPOT_SHIFT | generation << GENERATION_SHIFT;
    long streamId;
    do {
      streamId = prefix | random.nextLong(1L << GENERATION_SHIFT);
    } while (knownStreams.getOffset(streamId) > 0);
    return streamId;
  }

  public static int getDepotId(long streamId) {
    return (int) (streamId >>> DEPOT_SHIFT);
  }

  /** Returns the least possible id of a stream of {@code depotId}. */
  static long getFirstId(int depotId) {
    return (long) depotId << DEPOT_SHIFT;
  }

  /** Formats an id for messages, as {@code depot/rest}. */
  public static String formatStreamId(long streamId) {
    return getDepotId(streamId) + "/" + Long.toHexString(streamId & (1L << DEPOT_SHIFT) - 1);
  }
}
