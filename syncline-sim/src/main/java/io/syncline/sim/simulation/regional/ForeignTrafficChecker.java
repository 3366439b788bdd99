package io.syncline.sim.simulation.regional;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import java.util.List;

/**
 * R6: edits in other partitions cost a depot no traffic, because no neighbor sends or announces
 * their streams.
 */
final class ForeignTrafficChecker extends InvariantChecker {
  ForeignTrafficChecker() {
    super("R6");
  }

  @Override
  void onSend(SimulatedSite source, SimulatedSite destination, Message message) {
    List<Integer> partitionIds =
        switch (message.getBodyCase()) {
          case RANGE -> List.of(message.getRange().getPartitionId());
          case ADVANCE -> message.getAdvance().getPartitionIdsList();
          case WELCOME -> message.getWelcome().getVectorDifference().getPartitionIdsList();
          case HELLO ->
              message.getHello().getMode() == Hello.Mode.GOSSIP
                  ? message.getHello().getVector().getExplicit().getPartitionIdsList()
                  : List.of();
          default -> List.of();
        };
    if (destination.isDepot()
        && !partitionIds.stream().allMatch(destination.getEnrolledSubscription()::contains)) {
      recordViolation(
          Text.format(
              "%s holds %s and receives from %s a %s about partitionIds=%s",
              destination,
              destination.getEnrolledSubscription(),
              source,
              message.getBodyCase(),
              partitionIds));
    }
  }
}
