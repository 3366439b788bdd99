package io.syncline.sync.consensus;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.runtime.Address;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Too few voters answered for headquarters to publish. */
public final class NoQuorumException extends SynclineException {
  private static final long serialVersionUID = 1;

  private static final int MAX_LISTED_DEPOT_COUNT = 10;

  public NoQuorumException(
      Quorum quorum, Set<Integer> answeringIds, FleetView view, Map<Address, String> failures) {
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
                .limit(MAX_LISTED_DEPOT_COUNT)
                .map(
                    depot ->
                        Text.format(
                            "%s at %s (%s)",
                            depot.identity().name(),
                            depot.address(),
                            failures.getOrDefault(depot.address(), "no reply")))
                .collect(Collectors.joining(", "))));
  }
}
