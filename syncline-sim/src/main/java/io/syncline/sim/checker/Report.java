package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The verifier's counts and violations. */
final class Report {
  private static final int MAX_EXAMPLES_PER_RULE = 50;

  /** What a violation breaks, with the promises of {@code docs/guarantees.md}. */
  enum Rule {
    EDIT_ACCOUNTING("P1, P3"),
    EQUAL_CONTENTS("P2"),
    MERGE_RESULT("P2, P3, P5, P6"),
    BULK_CONTENTS("P1, P2, P6"),
    READ_YOUR_WRITES("P1, P4"),
    CLOCK_REFUSAL("P5"),
    TRANSACTION_ORDER("P6"),
    PROGRESS("P7"),
    REVOCATION("P8"),
    CONFLICT_LIST("P9"),
    COLLECTION("coverage"),
    PIN("P3");

    private final String promises;

    Rule(String promises) {
      this.promises = promises;
    }
  }

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<Rule, List<String>> violations = new TreeMap<>();

  void addCount(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  void raiseMaximum(String name, long value) {
    counts.merge(name, value, Math::max);
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  void addViolation(Rule rule, String siteName, String message) {
    addCount("violations", 1);
    List<String> examples = violations.computeIfAbsent(rule, key -> new ArrayList<>());
    if (examples.size() < MAX_EXAMPLES_PER_RULE) {
      examples.add(siteName + ": " + message);
    }
  }

  Set<Rule> getViolatedRules() {
    return violations.keySet();
  }

  String formatReport() {
    StringBuilder text = new StringBuilder();
    counts.forEach((name, count) -> text.append(Text.format("%-44s %,12d%n", name, count)));
    violations.forEach(
        (rule, examples) ->
            examples.forEach(
                example -> text.append(Text.format("%s (%s) %s%n", rule, rule.promises, example))));
    return text.append(violations.isEmpty() ? "PASSED" : "FAILED").toString();
  }
}
