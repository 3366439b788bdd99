package io.syncline.sim.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reduces a failing history until no single step or trailing statement can be removed. */
final class HistoryShrinker {
  private final Predicate<History> isFailing;
  private History smallest;

  private HistoryShrinker(History history, Predicate<History> isFailing) {
    this.smallest = history;
    this.isFailing = isFailing;
  }

  static History shrinkHistory(History history, Predicate<History> isFailing) {
    HistoryShrinker shrinker = new HistoryShrinker(history, isFailing);
    for (int length = history.steps().size() / 2; length > 1; length /= 2) {
      shrinker.removeSteps(length);
    }
    History previous;
    do {
      previous = shrinker.smallest;
      shrinker.removeSteps(1);
      shrinker.shortenTransactions();
    } while (!shrinker.smallest.equals(previous));
    return shrinker.smallest;
  }

  private void removeSteps(int length) {
    for (int end = smallest.steps().size(); end >= length; end -= length) {
      List<Step> steps = new ArrayList<>(smallest.steps());
      steps.subList(end - length, end).clear();
      adoptIfFailing(steps);
    }
  }

  private void shortenTransactions() {
    for (int index = 0; index < smallest.steps().size(); index++) {
      Step step = smallest.steps().get(index);
      if (step.kind() == Step.Kind.TRANSACTION && step.size() > 1) {
        List<Step> steps = new ArrayList<>(smallest.steps());
        steps.set(index, step.withSize(step.size() - 1));
        adoptIfFailing(steps);
      }
    }
  }

  private void adoptIfFailing(List<Step> steps) {
    History candidate = smallest.withSteps(steps);
    if (isFailing.test(candidate)) {
      smallest = candidate;
    }
  }
}
