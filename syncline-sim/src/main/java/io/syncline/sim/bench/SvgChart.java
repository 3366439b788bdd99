package io.syncline.sim.bench;

import io.syncline.core.util.Text;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** A scatter chart with linear axes that start at zero. */
public record SvgChart(String title, String xLabel, List<Series> seriesList) {
  private static final int WIDTH = 520;
  private static final int HEIGHT = 340;
  private static final int MARGIN = 55;
  private static final int CHARTS_PER_ROW = 2;
  private static final int MAX_TICK_COUNT = 6;
  private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  /** One dot. */
  public record Point(double x, double y) {}

  /** The dots of one colour. */
  public record Series(String name, List<Point> points) {}

  /** Maps values to pixels, from zero to the first round number at or above the maximum. */
  private record Axis(double step, int heartbeatCount, double startPixel, double endPixel) {
    static Axis fit(double maximum, double startPixel, double endPixel) {
      double power = Math.pow(10, Math.floor(Math.log10(maximum / MAX_TICK_COUNT)));
      double step =
          power
              * IntStream.of(1, 2, 5)
                  .filter(n -> n * power * MAX_TICK_COUNT >= maximum)
                  .findFirst()
                  .orElse(10);
      return new Axis(step, (int) Math.ceil(maximum / step), startPixel, endPixel);
    }

    double toPixel(double value) {
      return startPixel + (endPixel - startPixel) * value / (step * heartbeatCount);
    }

    String formatTick(int tickIndex) {
      int decimalCount = (int) Math.max(0, -Math.floor(Math.log10(step)));
      return formatWithoutLocale("%." + decimalCount + "f", step * tickIndex);
    }
  }

  /** Returns an SVG document with the charts in a grid. */
  public static String renderDocument(List<SvgChart> charts) {
    int rowCount = (charts.size() + CHARTS_PER_ROW - 1) / CHARTS_PER_ROW;
    StringBuilder svg = new StringBuilder("<svg xmlns='http://www.w3.org/2000/svg'");
    svg.append(
        formatWithoutLocale(" viewBox='0 0 %d %d'", WIDTH * CHARTS_PER_ROW, HEIGHT * rowCount));
    svg.append(" font-family='sans-serif' font-size='12'>\n");
    svg.append("<rect width='100%' height='100%' fill='white'/>\n");
    for (int index = 0; index < charts.size(); index++) {
      int left = index % CHARTS_PER_ROW * WIDTH;
      svg.append(
          formatWithoutLocale(
              "<g transform='translate(%d %d)'>\n", left, index / CHARTS_PER_ROW * HEIGHT));
      charts.get(index).renderChart(svg);
      svg.append("</g>\n");
    }
    return svg.append("</svg>\n").toString();
  }

  private void renderChart(StringBuilder svg) {
    Axis xAxis = Axis.fit(findMaximum(Point::x), MARGIN, WIDTH - MARGIN / 2.0);
    Axis yAxis = Axis.fit(findMaximum(Point::y), HEIGHT - MARGIN, MARGIN);
    svg.append(formatText(MARGIN, 22, "font-weight='bold'", title));
    svg.append(formatText(WIDTH / 2.0, HEIGHT - 18, "text-anchor='middle'", xLabel));
    for (int tick = 0; tick <= xAxis.heartbeatCount(); tick++) {
      double x = xAxis.toPixel(tick * xAxis.step());
      svg.append(
          formatText(x, yAxis.startPixel() + 16, "text-anchor='middle'", xAxis.formatTick(tick)));
    }
    for (int tick = 0; tick <= yAxis.heartbeatCount(); tick++) {
      double y = yAxis.toPixel(tick * yAxis.step());
      svg.append(
          formatWithoutLocale(
              "<path d='M%d %.1fH%.1f' stroke='#ddd'/>", MARGIN, y, xAxis.endPixel()));
      svg.append(formatText(MARGIN - 6, y + 4, "text-anchor='end'", yAxis.formatTick(tick)));
    }
    for (int index = 0; index < seriesList.size(); index++) {
      Series series = seriesList.get(index);
      String color = COLORS.get(index);
      svg.append(formatText(MARGIN + index * 150, 42, "fill='" + color + "'", series.name()));
      svg.append("<path stroke-linecap='round' stroke-width='4' stroke='" + color + "' d='");
      for (Point point : series.points()) {
        svg.append(
            formatWithoutLocale(
                "M%.0f %.0fh0", xAxis.toPixel(point.x()), yAxis.toPixel(point.y())));
      }
      svg.append("'/>\n");
    }
  }

  private double findMaximum(ToDoubleFunction<Point> coordinate) {
    return seriesList.stream()
        .flatMap(series -> series.points().stream())
        .mapToDouble(coordinate)
        .reduce(0.01, Math::max);
  }

  private static String formatText(double x, double y, String attributes, String text) {
    return formatWithoutLocale("<text x='%.0f' y='%.0f' %s>%s</text>\n", x, y, attributes, text);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String formatWithoutLocale(String pattern, Object... arguments) {
    return Text.format(pattern, arguments);
  }
}
