package io.syncline.cli.report;

import io.syncline.cli.output.Report;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import java.util.List;

/**
 * The first constraint violations of a replica.
 *
 * @param totalCount the number of all violations, listed or not
 */
public record ViolationReport(List<Violation> violations, long totalCount) {
  /** Scans one snapshot of the replica, and describes at most {@code limit} violations. */
  public static ViolationReport scanReplica(Replica replica, int limit) {
    return replica.getDatabase().callInSnapshot(() -> scanSnapshot(replica, limit));
  }

  private static ViolationReport scanSnapshot(Replica replica, int limit) {
    Violations violations = new Violations(replica.getDatabase(), replica.getSchema().getCatalog());
    List<Violation> found = violations.listViolations(limit);
    return new ViolationReport(
        found, found.isEmpty() && limit > 0 ? 0 : violations.countViolations());
  }

  /** Describes each listed row with its key and values. */
  public List<Report> describeRows() {
    return violations.stream()
        .map(
            row ->
                describeConstraint(row).addField("key", row.key()).addField("values", row.values()))
        .toList();
  }

  private static Report describeConstraint(Violation violation) {
    return new Report()
        .addField("kind", violation.kind())
        .addField("table", violation.tableName())
        .addField("constraint", violation.constraint());
  }
}
