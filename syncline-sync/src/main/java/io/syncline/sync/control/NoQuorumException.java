package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import java.util.Set;
import java.util.stream.Collectors;

/** Too few voters answered for headquarters to publish. */
public final class NoQuorumException extends SynclineException {
  private static final long serialVersionUID = 1;

  NoQuorumException(Quorum quorum, Set<Integer> answeringIds, FleetView view) {
    super(
        Text.format(
            "cannot reserve the publication: it needs %d of the %d voting depots%s, and these did not"
                + " answer: %s. Start them and run the command again, or revoke one that is permanently lost",
            quorum.getRequiredDepotCount(),
            quorum.voterIds().size(),
            quorum.isOwnVoteCounted()
                ? ""
                : " (this headquarters is a restored copy, or its machine has restarted since it last published)",
            view.getDepots().stream()
                .filter(depot -> quorum.voterIds().contains(depot.identity().siteId()))
                .filter(depot -> !answeringIds.contains(depot.identity().siteId()))
                .map(depot -> depot.identity().name() + " at " + depot.address())
                .collect(Collectors.joining(", "))));
  }
}
