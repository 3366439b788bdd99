package io.syncline.sim.simulation.check;

import java.util.ArrayList;
import java.util.List;

/** The first contradiction of one promise in a run. */
public record Violation(String promiseName, String description) {
  private static final List<PromiseChecker> CHECKERS =
      List.of(
          new EditDurabilityChecker(),
          new ConvergenceChecker(),
          new HeldEditChecker(),
          new OwnWriteChecker(),
          new ClockSkewChecker(),
          new TransactionVisibilityChecker(),
          new ProgressChecker(),
          new AuthorizationChecker(),
          new ConflictListChecker());

  /** Runs the checker of every promise. */
  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    for (PromiseChecker checker : CHECKERS) {
      try {
        checker.checkHistory(history);
      } catch (ViolationException e) {
        violations.add(new Violation(checker.getPromiseName(), String.valueOf(e.getMessage())));
      }
    }
    return violations;
  }

  @Override
  public String toString() {
    return promiseName + ": " + description;
  }
}
