package io.syncline.sim.simulation.check;

import io.syncline.sim.simulation.workload.Observation;

/**
 * A sync round that the device reported as complete.
 *
 * @param depotAtStart what the serving depot showed when the round started
 * @param deviceAtEnd what the device showed when it ended
 * @param maxSchemaVersion the device's pin, or {@link Integer#MAX_VALUE}
 * @param clockLeadMillis how far the device's clock was ahead of the depot's throughout the round
 * @param isPullLimited whether the device said that it could not apply what the depot has, or the
 *     round was reported as isolated by a depot that was restored, emptied or joined and has served
 *     only isolated rounds since
 */
public record Round(
    Observation depotAtStart,
    Observation deviceAtEnd,
    int maxSchemaVersion,
    long clockLeadMillis,
    boolean isPullLimited,
    boolean isSnapshotLoaded) {
  @Override
  public String toString() {
    return "the round of " + deviceAtEnd + " with " + depotAtStart;
  }
}
