package io.syncline.sim.bench;

import io.syncline.core.util.Text;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** One line of benchmark output: a name, then {@code key=value} pairs that scripts can parse. */
public final class ResultLine {
  private final StringBuilder text;

  public ResultLine(String name) {
    text = new StringBuilder(name);
  }

  public ResultLine addField(String key, double value) {
    return addField(key, Text.format("%.3f", value));
  }

  public ResultLine addField(String key, long value) {
    return addField(key, Long.toString(value));
  }

  public ResultLine addField(String key, String value) {
    text.append(' ').append(key).append('=').append(value);
    return this;
  }

  /** Returns the median of a figure over one or more samples. */
  public static <T> double computeMedian(Collection<T> samples, ToDoubleFunction<T> figure) {
    double[] values = samples.stream().mapToDouble(figure).sorted().toArray();
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  public void print(PrintWriter output) {
    output.println(text);
    output.flush();
  }
}
