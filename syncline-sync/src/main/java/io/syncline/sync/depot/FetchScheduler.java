package io.syncline.sync.depot;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which neighbor each missing range is fetched. A stream has one source at a time, so
 * a range crosses into the depot once, unless its source stalls.
 */
final class FetchScheduler {
  private static final int MAX_STALLED_HEARTBEAT_COUNT = 3;

  /** A stalled source that no other can replace is disconnected after this long. */
  private static final int MAX_SOLE_SOURCE_HEARTBEAT_COUNT = 30;

  private final VersionVector heads;
  private final Collection<? extends Source> sources;
  private final Map<Long, Assignment> assignments = new TreeMap<>();

  /** The streams of which some source may have more than this depot. */
  private final Set<Long> laggingStreamIds = new TreeSet<>();

  /** A connected depot. */
  interface Source {
    int getDepotId();

    long getHeadOffset(long streamId);

    /** Returns the oldest offset that the source can serve, as far as it has said so. */
    long getLogStartOffset(long streamId);

    /**
     * Returns whether it has delivered a range in this tick or the last, or one is being stored.
     */
    boolean isDelivering();

    /** Requests intervals. An end of {@code Long.MAX_VALUE} includes future entries. */
    void fetchIntervals(List<Interval> intervals);

    /** Ends the link, because the source does not send what it announced. */
    void disconnect();
  }

  /** A stream's missing entries that every source with newer ones has truncated. */
  record Gap(long streamId, long logStartOffset, int depotId) {}

  /** Both arguments are live views. */
  FetchScheduler(VersionVector heads, Collection<? extends Source> sources) {
    this.heads = heads;
    this.sources = sources;
  }

  /** Fetches what is missing of these streams and not requested yet. */
  void scheduleStreams(Collection<Long> streamIds) {
    Map<Source, List<Interval>> requests = new LinkedHashMap<>();
    for (long streamId : streamIds) {
      scheduleStream(streamId, null, requests);
    }
    requests.forEach(Source::fetchIntervals);
  }

  /** Moves the matching streams of a source that has closed or cannot serve them to others. */
  void releaseStreams(Source source, LongPredicate isReleased) {
    assignments
        .entrySet()
        .removeIf(item -> item.getValue().source.equals(source) && isReleased.test(item.getKey()));
    scheduleStreams(List.copyOf(laggingStreamIds));
  }

  /** Replaces the sources that have stalled. */
  void runHeartbeat() {
    Map<Source, List<Interval>> requests = new LinkedHashMap<>();
    Set<Source> failedSources = new LinkedHashSet<>();
    for (long streamId : List.copyOf(laggingStreamIds)) {
      Assignment assignment = assignments.get(streamId);
      Source stalledSource = null;
      if (assignment != null
          && assignment.countStalledHeartbeats(streamId) >= MAX_STALLED_HEARTBEAT_COUNT) {
        stalledSource = assignment.source;
        if (assignment.stalledHeartbeatCount >= MAX_SOLE_SOURCE_HEARTBEAT_COUNT) {
          failedSources.add(stalledSource);
        }
      }
      scheduleStream(streamId, stalledSource, requests);
    }
    requests.forEach(Source::fetchIntervals);
    failedSources.forEach(Source::disconnect);
  }

  /** Returns, for each stream that cannot be fetched, the lowest floor among the sources. */
  List<Gap> listGaps() {
    List<Gap> gaps = new ArrayList<>();
    for (long streamId : laggingStreamIds) {
      listSourcesAhead(streamId)
          .map(source -> new Gap(streamId, source.getLogStartOffset(streamId), source.getDepotId()))
          .min(Comparator.comparingLong(Gap::logStartOffset))
          .filter(gap -> gap.logStartOffset() > heads.getOffset(streamId))
          .ifPresent(gaps::add);
    }
    return gaps;
  }

  private void scheduleStream(
      long streamId, @Nullable Source stalledSource, Map<Source, List<Interval>> requests) {
    long headOffset = heads.getOffset(streamId);
    if (listSourcesAhead(streamId).findAny().isEmpty()) {
      laggingStreamIds.remove(streamId);
      return;
    }
    laggingStreamIds.add(streamId);
    Assignment current = assignments.get(streamId);
    if (stalledSource == null && current != null && headOffset < current.endOffset) {
      return;
    }
    listSourcesAhead(streamId)
        .filter(
            source ->
                !source.equals(stalledSource) && source.getLogStartOffset(streamId) <= headOffset)
        .min(
            Comparator.<Source, Boolean>comparing(source -> !isAuthor(source, streamId))
                .thenComparingInt(source -> requests.getOrDefault(source, List.of()).size()))
        .ifPresent(
            source -> {
              // The author sends new entries unasked, which saves a round trip for a live edit.
              long endOffset =
                  isAuthor(source, streamId) ? Long.MAX_VALUE : source.getHeadOffset(streamId);
              assignments.put(streamId, new Assignment(source, endOffset));
              requests
                  .computeIfAbsent(source, unused -> new ArrayList<>())
                  .add(new Interval(streamId, headOffset, endOffset));
            });
  }

  private Stream<? extends Source> listSourcesAhead(long streamId) {
    long headOffset = heads.getOffset(streamId);
    return sources.stream().filter(source -> source.getHeadOffset(streamId) > headOffset);
  }

  private static boolean isAuthor(Source source, long streamId) {
    return source.getDepotId() == StreamIds.getDepotId(streamId);
  }

  private final class Assignment {
    final Source source;
    final long endOffset;
    long lastHeadOffset = -1;
    int stalledHeartbeatCount;

    Assignment(Source source, long endOffset) {
      this.source = source;
      this.endOffset = endOffset;
    }

    int countStalledHeartbeats(long streamId) {
      long headOffset = heads.getOffset(streamId);
      boolean isExpected = source.getHeadOffset(streamId) > headOffset && source.isDelivering();
      stalledHeartbeatCount =
          isExpected || headOffset != lastHeadOffset ? 0 : stalledHeartbeatCount + 1;
      lastHeadOffset = headOffset;
      return stalledHeartbeatCount;
    }
  }
}
