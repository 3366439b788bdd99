package io.syncline.sync.depot;

import io.syncline.storage.log.VersionVector;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Decides which entries have enough copies to leave a depot's log. */
final class ReplicatedOffsets {
  private static final int REQUIRED_COPY_COUNT = 3;

  private ReplicatedOffsets() {}

  /**
   * Returns the part of {@code heads} that three depots hold, or all but one in a smaller fleet.
   * Headquarters must be among them, because it finds the late edits of migrations only in batches.
   *
   * @param offsetsByPeer what each other depot holds, by site id
   */
  static VersionVector computeTruncationLimit(
      VersionVector heads, Map<Integer, VersionVector> offsetsByPeer) {
    // The vector at index i has the entries that this depot and at least i peers hold.
    List<VersionVector> held = new ArrayList<>(List.of(heads));
    while (held.size() < Math.min(REQUIRED_COPY_COUNT, offsetsByPeer.size())) {
      held.add(new VersionVector());
    }
    for (VersionVector offsets : offsetsByPeer.values()) {
      for (int index = held.size() - 1; index > 0; index--) {
        held.get(index).advanceTo(held.get(index - 1).intersectWith(offsets));
      }
    }
    return held.get(held.size() - 1)
        .intersectWith(offsetsByPeer.getOrDefault(SiteIdentity.HEADQUARTERS_SITE_ID, heads));
  }
}
