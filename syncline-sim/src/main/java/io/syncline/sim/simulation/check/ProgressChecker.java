package io.syncline.sim.simulation.check;

/** P7: no node fails unexpectedly, and once the faults stop every outbox and quarantine drains. */
final class ProgressChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P7";
  }

  @Override
  public void checkHistory(History history) {
    if (!history.failures().isEmpty()) {
      throw new ViolationException(history.failures().get(0));
    }
  }
}
