package io.syncline.sim.simulation.workload;

import java.util.BitSet;
import java.util.List;

/**
 * A local transaction whose commit returned.
 *
 * @param before what its author showed when it began
 * @param after what its author showed directly after the commit
 * @param clockOffsetMillis how far the author's wall clock was ahead of the true time
 */
public record Transaction(
    Observation before, List<ItemEdit> edits, Observation after, long clockOffsetMillis) {
  public String getAuthor() {
    return before.hostName();
  }

  /** Returns the true time of the commit. */
  public long getCommitMillis() {
    return before.epochMillis();
  }

  public BitSet getEditIds() {
    BitSet editIds = new BitSet();
    edits.forEach(edit -> editIds.set(edit.id()));
    return editIds;
  }

  @Override
  public String toString() {
    return "edits " + getEditIds() + " of " + getAuthor();
  }
}
