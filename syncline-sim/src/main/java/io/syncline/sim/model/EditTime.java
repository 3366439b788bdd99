package io.syncline.sim.model;

/** The timestamp of an edit, ordered by {@code clock} and then by {@code siteId}. */
public record EditTime(long clock, int siteId) implements Comparable<EditTime> {
  /** The insert time of rows adopted from an existing database. */
  public static final EditTime ZERO = new EditTime(0, 0);

  @Override
  public int compareTo(EditTime other) {
    return clock != other.clock
        ? Long.compare(clock, other.clock)
        : Integer.compare(siteId, other.siteId);
  }

  public boolean isAfter(EditTime other) {
    return compareTo(other) > 0;
  }
}
