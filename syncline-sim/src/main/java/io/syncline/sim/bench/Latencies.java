package io.syncline.sim.bench;

import java.util.List;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** A histogram of durations with three significant digits. Thread-safe. */
public final class Latencies {
  private final Histogram microseconds = new Histogram(3);

  /** Merges the durations of several samples. */
  public static <T> Latencies of(List<T> samples, Function<T, List<Double>> getSeconds) {
    Latencies latencies = new Latencies();
    samples.forEach(sample -> getSeconds.apply(sample).forEach(latencies::recordSeconds));
    return latencies;
  }

  public synchronized void recordSeconds(double seconds) {
    microseconds.recordValue(Math.round(seconds * 1e6));
  }

  public synchronized long getCount() {
    return microseconds.getTotalCount();
  }

  public synchronized double getSecondsAt(double percentile) {
    return microseconds.getValueAtPercentile(percentile) / 1e6;
  }

  /** Adds the count, the median, the 99th percentile and the maximum, unless there is no value. */
  public ResultLine addPercentiles(ResultLine line, String name) {
    if (getCount() == 0) {
      return line;
    }
    return line.addField(name + "_count", getCount())
        .addField(name + "_p50_ms", getSecondsAt(50) * 1000)
        .addField(name + "_p99_ms", getSecondsAt(99) * 1000)
        .addField(name + "_max_ms", getSecondsAt(100) * 1000);
  }
}
