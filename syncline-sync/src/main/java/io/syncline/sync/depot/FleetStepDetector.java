package io.syncline.sync.depot;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.StreamLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds, in the depots' confirmed clock readings, the last step of the time that they all share.
 */
final class FleetStepDetector {
  private FleetStepDetector() {}

  /**
   * Returns the last step of the clock of {@code depotId}, or {@link FleetStep#NONE} if it only
   * ended an error of that clock: it has returned to an earlier time, or another site had the new
   * one.
   *
   * @param steadyDepotIds depots that brought trusted time; each must have confirmed the same step
   */
  static FleetStep findStep(StreamLog log, int depotId, Clock clock, Set<Integer> steadyDepotIds) {
    List<ClockSample> samples = new ArrayList<>(ConfirmedClockRecords.listSamples(log, depotId));
    samples.add(ClockSample.read(clock));
    FleetStep step = findLastStep(samples);
    boolean isShared =
        step.stepMillis() != 0
            && steadyDepotIds.stream()
                .map(siteId -> findLastStep(ConfirmedClockRecords.listSamples(log, siteId)))
                .allMatch(other -> !exceedsSkew(other.stepMillis() - step.stepMillis()));
    return isShared ? step : FleetStep.NONE;
  }

  private static FleetStep findLastStep(List<ClockSample> samples) {
    for (int index = samples.size() - 1; index > 0; index--) {
      ClockSample sample = samples.get(index);
      long stepMillis = samples.get(index - 1).measureStep(sample).orElse(0);
      if (exceedsSkew(stepMillis)) {
        boolean hasReturned =
            samples.subList(0, index).stream()
                .flatMapToLong(earlier -> earlier.measureStep(sample).stream())
                .anyMatch(millis -> !exceedsSkew(millis));
        return hasReturned
            ? FleetStep.NONE
            : new FleetStep(stepMillis, sample.wallMillis() - stepMillis);
      }
    }
    return FleetStep.NONE;
  }

  private static boolean exceedsSkew(long millis) {
    return Math.abs(millis) > Clock.MAX_SKEW_MILLIS;
  }
}
