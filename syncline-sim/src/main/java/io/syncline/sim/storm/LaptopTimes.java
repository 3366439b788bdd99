package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.sim.storm.StormRecords.AppliedRecord;
import io.syncline.sim.storm.StormRecords.BaselineRecord;
import io.syncline.sim.storm.StormRecords.HeadsRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.RoundRecord;
import io.syncline.storage.log.VersionVector;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;

/**
 * One measured laptop's seconds from the start of its watcher. A time that it has not reached is
 * infinite, so an unfinished run cannot improve a percentile.
 *
 * @param completeSeconds until it had applied what the depot of its round had when it connected. If
 *     that depot recorded nothing, it is {@code roundSeconds}, an upper bound.
 */
record LaptopTimes(
    int laptopIndex,
    long connectMillis,
    BaselineRecord baseline,
    double pushSeconds,
    double backlogSeconds,
    double completeSeconds,
    double roundSeconds,
    boolean isSnapshotLoaded) {
  /** Returns empty if the laptop has not connected. */
  static Optional<LaptopTimes> findTimes(StormResults results, int laptopIndex) {
    String name = Bundle.getLaptopName(laptopIndex);
    double connectMillis = results.findMilestoneMillis(name, Milestone.CONNECT);
    if (Double.isInfinite(connectMillis)) {
      return Optional.empty();
    }
    Optional<RoundRecord> round =
        results
            .streamRecords(RoundRecord.class)
            .filter(record -> record.siteName().equals(name))
            .findFirst();
    DoubleUnaryOperator toSeconds = epochMillis -> (epochMillis - connectMillis) / 1000;
    return Optional.of(
        new LaptopTimes(
            laptopIndex,
            (long) connectMillis,
            results
                .streamRecords(BaselineRecord.class)
                .filter(record -> record.siteName().equals(name))
                .findFirst()
                .orElseThrow(
                    () -> new SynclineException("the input lacks the baseline of " + name)),
            toSeconds.applyAsDouble(results.findPushMillis(laptopIndex)),
            toSeconds.applyAsDouble(results.findMilestoneMillis(name, Milestone.BACKLOG)),
            toSeconds.applyAsDouble(
                round
                    .map(record -> (double) findCompleteMillis(results, record))
                    .orElse(Double.POSITIVE_INFINITY)),
            toSeconds.applyAsDouble(
                round
                    .map(record -> (double) record.epochMillis())
                    .orElse(Double.POSITIVE_INFINITY)),
            round.filter(RoundRecord::isSnapshotLoaded).isPresent()));
  }

  private static long findCompleteMillis(StormResults results, RoundRecord round) {
    return results
        .streamRecords(HeadsRecord.class)
        .filter(
            heads ->
                heads.siteName().equals(round.siteName())
                    && heads.depotName().equals(round.depotName()))
        .flatMap(
            heads ->
                results
                    .streamRecords(AppliedRecord.class)
                    .filter(applied -> applied.siteName().equals(round.siteName()))
                    .filter(
                        applied ->
                            new VersionVector(applied.offsets())
                                .covers(new VersionVector(heads.offsets()))))
        .mapToLong(AppliedRecord::epochMillis)
        .reduce(round.epochMillis(), Math::min);
  }

  double getCompleteMillis() {
    return connectMillis + completeSeconds * 1000;
  }
}
