package io.syncline.sim.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.MigrationAttempt;
import io.syncline.sim.checker.Event.Operation;
import io.syncline.sim.checker.Event.Read;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DroppedValueRuleTest {
  private static final int DROP_VERSION = 4;
  private static final Transaction TRANSACTION =
      new Transaction(
          0, 1, List.of(0), List.of(new Edit(Operation.INSERT, "0:1", List.of(3))), 10_000, 10_000);

  private final DroppedValueRule rule = new DroppedValueRule();

  @ParameterizedTest
  @CsvSource({
    "device-0, false, 20000, true",
    "headquarters, false, 0, true",
    "headquarters, true, 20000, false",
    "device-1, true, 0, true",
    "device-1, true, 5000, true",
    "device-1, true, 20000, false",
    "device-1, false, 0, false"
  })
  void detectsUnlistedLateValue(
      String siteName, boolean followsDrop, long snapshotMillis, boolean isViolation) {
    rule.recordHeadquartersEvent(new MigrationAttempt(DROP_VERSION, true, List.of(0)));

    assertThat(reportsUnlistedValue(siteName, followsDrop, snapshotMillis)).isEqualTo(isViolation);
  }

  @Test
  void restoreOfHeadquartersMakesNoValueLate() {
    rule.recordHeadquartersEvent(new MigrationAttempt(DROP_VERSION, false, List.of(1)));
    rule.recordHeadquartersEvent(createRead(0));
    rule.recordHeadquartersEvent(new MigrationAttempt(DROP_VERSION, true, List.of(0)));
    rule.recordHeadquartersEvent(new MigrationAttempt(DROP_VERSION + 1, true, List.of(0)));

    assertThat(reportsUnlistedValue("device-1", true, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "device-0, true, true",
    "headquarters, true, true",
    "device-0, false, false",
    "device-1, true, false"
  })
  void judgesValueOfRestoredAuthorByArrival(
      String siteName, boolean followsDrop, boolean isViolation) {
    rule.recordRestore(0, new Event.DeviceRestore(1));
    rule.recordHeadquartersEvent(new MigrationAttempt(DROP_VERSION, true, List.of(0)));

    assertThat(reportsUnlistedValue(siteName, followsDrop, 0)).isEqualTo(isViolation);
  }

  private boolean reportsUnlistedValue(String siteName, boolean followsDrop, long snapshotMillis) {
    Audit audit =
        new Audit(
            Event.AuditStage.FINAL,
            createRead(1),
            List.of(Workload.computeRowChecksum("0:1", Map.of())),
            Set.of(),
            Set.of(),
            snapshotMillis);
    Report report = new Report();
    new EditAccounting(
            siteName, audit, Map.of(DROP_VERSION, createRead(followsDrop ? 0 : 1)), rule, report)
        .checkAuthor(0, List.of(TRANSACTION));
    return report.formatReport().contains("value 0:1:3 arrived after its column was dropped");
  }

  private static Read createRead(int sequence) {
    return new Read(
        0, DROP_VERSION, List.of(sequence), List.of(2 * sequence), Set.of(), Map.of(), Map.of());
  }
}
