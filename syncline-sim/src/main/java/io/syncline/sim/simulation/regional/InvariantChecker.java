package io.syncline.sim.simulation.regional;

import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.check.Violation;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.protocol.wire.Message;
import java.util.Optional;

/** Checks one invariant of regional depots while the fleet runs, and keeps its first violation. */
abstract class InvariantChecker {
  private final String name;
  private Optional<Violation> violation = Optional.empty();

  InvariantChecker(String name) {
    this.name = name;
  }

  void onSend(SimulatedSite source, SimulatedSite destination, Message message) {}

  void onControlSend(SimulatedSite source, SimulatedSite destination, ControlFrame frame) {}

  /** Called after each commit to the {@code log.db} of {@code depot}. */
  void onLogCommit(SimulatedSite depot, VersionVector heads, VersionVector floors) {}

  void checkHistory(History history) {}

  final Optional<Violation> findViolation() {
    return violation;
  }

  final void recordViolation(String description) {
    violation = violation.or(() -> Optional.of(new Violation(name, description)));
  }
}
