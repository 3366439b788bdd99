package io.syncline.sim.simulation.check;

import io.syncline.core.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The clock errors of a run, and the bounds on timestamps that follow from their evidence. */
public final class ClockErrors {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Map<String, List<Long>> errorsByHost = new HashMap<>();
  private final Map<Integer, Long> readingMillisByEdit = new HashMap<>();

  /** Gives {@code hostName}, which received a disk of {@code sourceName}, that host's errors. */
  public void inheritErrors(String hostName, String sourceName) {
    if (!hostName.equals(sourceName)) {
      errorsByHost.getOrDefault(sourceName, List.of()).forEach(error -> addError(hostName, error));
    }
  }

  void addError(String hostName, long errorMillis) {
    if (errorMillis != 0) {
      errorsByHost.computeIfAbsent(hostName, name -> new ArrayList<>()).add(Math.abs(errorMillis));
    }
  }

  /** Notes that a right clock was read at {@code trueMillis}, before these edits' wall times. */
  void addLaterReading(BitSet editIds, long trueMillis) {
    editIds.stream().forEach(editId -> readingMillisByEdit.putIfAbsent(editId, trueMillis));
  }

  /** Returns the time of the first reading that showed the edit's wall time to be too late. */
  long getMaxStampMillis(int editId) {
    return readingMillisByEdit.getOrDefault(editId, Long.MAX_VALUE);
  }

  /**
   * Returns how far an edit of the host can be moved back: by each error that it can have been made
   * under, which excludes those larger than the run, and by the rounding of an unmeasured one.
   */
  long computeMaxDoubtMillis(String hostName, long runMillis) {
    return errorsByHost.getOrDefault(hostName, List.of()).stream()
        .mapToLong(
            error ->
                (error <= runMillis ? error : 0)
                    + (error > HOUR_MILLIS / 2 ? HOUR_MILLIS : Clock.MAX_SKEW_MILLIS))
        .sum();
  }
}
