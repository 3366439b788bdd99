package io.syncline.sim.simulation.check;

import java.util.BitSet;

/**
 * The edits for which one copy of a site's disk is responsible. The sets are never modified.
 *
 * @param ownEditIds edits whose commit returned on this disk
 * @param replicatedEditIds edits of other sites that a depot has acknowledged or shown
 * @param unsentEditIds own edits that no other site had shown when the copy was taken
 */
public record DiskContents(BitSet ownEditIds, BitSet replicatedEditIds, BitSet unsentEditIds) {
  public static final DiskContents EMPTY =
      new DiskContents(new BitSet(), new BitSet(), new BitSet());
}
