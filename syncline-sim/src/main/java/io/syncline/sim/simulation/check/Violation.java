package io.syncline.sim.simulation.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
    return Stream.concat(
            history.earlierViolations().stream().limit(1),
            CHECKERS.stream().flatMap(checker -> findViolation(checker, history).stream()))
        .distinct()
        .toList();
  }

  static Optional<Violation> findViolation(PromiseChecker checker, History history) {
    try {
      checker.checkHistory(history);
      return Optional.empty();
    } catch (ViolationException e) {
      return Optional.of(new Violation(checker.getPromiseName(), String.valueOf(e.getMessage())));
    }
  }

  @Override
  public String toString() {
    return promiseName + ": " + description;
  }
}
