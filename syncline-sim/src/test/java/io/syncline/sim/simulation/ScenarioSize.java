package io.syncline.sim.simulation;

/** The row counts of the large scenarios: a fiftieth, unless {@code -Dscenario.fullSize=true}. */
final class ScenarioSize {
  private static final int DIVISOR = Boolean.getBoolean("scenario.fullSize") ? 1 : 50;

  private ScenarioSize() {}

  static int scaleCount(int fullCount) {
    return fullCount / DIVISOR;
  }

  /** Returns a WITH clause that defines {@code series(value)} as 1 to {@code count}. */
  static String defineSeries(int count) {
    return "WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series LIMIT "
        + count
        + ") ";
  }
}
