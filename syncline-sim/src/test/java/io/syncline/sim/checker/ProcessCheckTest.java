package io.syncline.sim.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.BulkRows;
import io.syncline.sim.checker.Event.Committed;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Fault;
import io.syncline.sim.checker.Event.FaultKind;
import io.syncline.sim.checker.Event.Operation;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Read;
import io.syncline.sim.checker.Event.Round;
import io.syncline.sim.checker.Report.Rule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Records one run of real processes, then alters its record to show that each rule detects a
 * violation.
 */
@Tag("full")
class ProcessCheckTest {
  private static final String HEADQUARTERS = CheckPlan.getDepotName(0);
  private static final String WRITER = CheckPlan.getDeviceName(0);
  private static final String SKEWED_DEVICE = CheckPlan.getDeviceName(1);
  private static final String PINNED_DEVICE = CheckPlan.getDeviceName(2);
  private static final String REVOKED_DEVICE = CheckPlan.getDeviceName(CheckPlan.REVOKED_DEVICE);

  private static CheckPlan plan;
  private static Path recordDirectory;

  @BeforeAll
  static void recordRun(@TempDir Path rootDirectory) throws Exception {
    plan =
        new CheckPlan(
            1,
            LocalCommand.findFreeAddresses(3),
            6,
            30,
            8,
            240,
            new BulkWorkload(0),
            false,
            null,
            0);
    recordDirectory = LocalCommand.recordRun(plan, rootDirectory);
  }

  @Test
  void realProcessesKeepEveryPromise() {
    Report report = verifyAltered(HEADQUARTERS, event -> event);

    assertThat(report.getViolatedRules()).as(report.formatReport()).isEmpty();
    assertThat(
            List.of(
                "edits",
                "values held",
                "events KILL",
                "events EMPTY",
                "events RESTORE",
                "events DEVICE_RESTORE",
                "events FLIPPED_BIT",
                "events CLOCK_OFFSET",
                "events MIGRATION",
                "events REVOCATION",
                "rounds with exit code 3"))
        .allSatisfy(name -> assertThat(report.getCount(name)).as(name).isPositive());
  }

  @Test
  void detectsLostTransaction() {
    assertThat(verifyAlteredAudit(read -> alterLedger(read, -1, -2)).getViolatedRules())
        .contains(Rule.EDIT_ACCOUNTING, Rule.EQUAL_CONTENTS);
  }

  @Test
  void detectsPartialTransaction() {
    assertThat(verifyAlteredAudit(read -> alterLedger(read, 0, -1)).getViolatedRules())
        .containsExactly(Rule.TRANSACTION_ORDER);
  }

  @Test
  void detectsValueInWrongColumn() {
    Report report =
        verifyAlteredAudit(
            read -> {
              Map<String, Map<String, String>> rows = new TreeMap<>(read.sharedRows());
              rows.replaceAll(
                  (key, values) -> {
                    Map<String, String> alteredValues = new TreeMap<>(values);
                    alteredValues.put("beta", values.get("alpha"));
                    return alteredValues;
                  });
              return new Read(
                  read.timeMillis(),
                  read.schemaVersion(),
                  read.sequences(),
                  read.ledgerRowCounts(),
                  read.finishedAuthors(),
                  rows,
                  read.bulkRows());
            });

    assertThat(report.getViolatedRules()).contains(Rule.MERGE_RESULT, Rule.EQUAL_CONTENTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0:1:2", "recoded/recoded/0:1:2"})
  void detectsMissedOrRepeatedTransform(String storedValue) {
    assertThat(Workload.decodeValue("recoded/0:1:2", "alpha", 4)).isEqualTo("0:1:2");
    assertThat(Workload.decodeValue(storedValue, "alpha", 4)).isNotEqualTo("0:1:2");
  }

  @Test
  void detectsLostEditOfRestoredDevice() {
    Report report =
        verifyAltered(
            HEADQUARTERS,
            event -> event instanceof Event.MarkerList ? new Event.MarkerList(Set.of()) : event);

    assertThat(report.getViolatedRules()).containsExactly(Rule.EDIT_ACCOUNTING);
  }

  @Test
  void detectsUnexpectedBulkRows() {
    Report report =
        verifyAlteredAudit(
            read ->
                new Read(
                    read.timeMillis(),
                    read.schemaVersion(),
                    read.sequences(),
                    read.ledgerRowCounts(),
                    read.finishedAuthors(),
                    read.sharedRows(),
                    Map.of(0, new BulkRows(1, 1, 1, 1))));

    assertThat(report.getViolatedRules()).containsExactly(Rule.BULK_CONTENTS);
  }

  @Test
  void detectsMigrationOnRevokedDepot() {
    CheckPlan revokingPlan =
        new CheckPlan(
            1,
            plan.depotAddresses(),
            plan.deviceCount(),
            1,
            1,
            1,
            plan.bulkWorkload(),
            true,
            null,
            0);

    Report report =
        HistoryVerifier.verifyHistory(
            revokingPlan, siteName -> new EventLog(recordDirectory, siteName).readEvents());

    assertThat(report.getViolatedRules()).contains(Rule.REVOCATION);
  }

  @Test
  void detectsUnreadableOwnWrite() {
    Report report =
        verifyAltered(
            WRITER,
            event ->
                event instanceof Committed commit
                    ? new Committed(commit.sequence() + 1, commit.timeMillis())
                    : event);

    assertThat(report.getViolatedRules()).contains(Rule.READ_YOUR_WRITES);
  }

  @Test
  void detectsAlteredPrivateRow() {
    Report report =
        verifyAltered(
            HEADQUARTERS,
            event ->
                event instanceof Audit audit
                    ? new Audit(
                        audit.stage(),
                        audit.read(),
                        Collections.nCopies(plan.deviceCount(), 1L),
                        audit.heldValues(),
                        audit.droppedValues(),
                        audit.snapshotMillis())
                    : event);

    assertThat(report.getViolatedRules()).contains(Rule.EDIT_ACCOUNTING);
  }

  @Test
  void detectsUnlistedHeldEdit() {
    Report report =
        verifyAltered(
            PINNED_DEVICE,
            event ->
                event instanceof Audit audit
                    ? new Audit(
                        audit.stage(),
                        audit.read(),
                        audit.privateRowChecksums(),
                        Set.of(),
                        audit.droppedValues(),
                        audit.snapshotMillis())
                    : event);

    assertThat(report.getViolatedRules()).containsExactly(Rule.EDIT_ACCOUNTING);
  }

  @Test
  void detectsAcceptedFastClock() {
    assertThat(verifyAltered(SKEWED_DEVICE, ProcessCheckTest::acceptRound).getViolatedRules())
        .containsExactly(Rule.CLOCK_REFUSAL);
  }

  @Test
  void detectsWinByFastClock() {
    List<Edit> edits = List.of(new Edit(Operation.INSERT, "shared-0", List.of(1)));
    long offsetMillis = Duration.ofHours(2).toMillis();
    Read emptyRead = createRead(1, List.of(0, 0), Map.of());
    SharedRowModel model = new SharedRowModel();
    Transaction.listCommitted(
            0,
            List.of(
                new Prepared(1, emptyRead, edits, false, offsetMillis),
                new Committed(1, 10),
                new Round(20, HistoryVerifier.EXIT_CLOCK_SKEW, offsetMillis, 1000)))
        .forEach(model::addTransaction);
    model.addTransaction(new Transaction(1, 1, List.of(0, 0), edits, 1000, 1010));

    assertThat(
            model.findMismatches(
                createRead(1, List.of(1, 1), Map.of("shared-0", Map.of("alpha", "1:1:1")))))
        .isEmpty();
    assertThat(
            model.findMismatches(
                createRead(1, List.of(1, 1), Map.of("shared-0", Map.of("alpha", "0:1:1")))))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {360_000, -7_200_000})
  void detectsEditThatIsMovedTooFarBack(long offsetMillis) {
    List<Edit> edits = List.of(new Edit(Operation.INSERT, "shared-0", List.of(1)));
    Read read = new Read(60_000, 1, List.of(0, 0), List.of(0, 0), Set.of(), Map.of(), Map.of());
    SharedRowModel model = new SharedRowModel();
    Transaction.listCommitted(
            0,
            List.of(
                new Prepared(1, read, edits, false, offsetMillis),
                new Committed(1, 60_010),
                new Round(60_020, HistoryVerifier.EXIT_CLOCK_SKEW, offsetMillis, 1000)))
        .forEach(model::addTransaction);
    model.addTransaction(new Transaction(1, 1, List.of(0, 0), edits, 1000, 1010));

    assertThat(
            model.findMismatches(
                createRead(1, List.of(1, 1), Map.of("shared-0", Map.of("alpha", "1:1:1")))))
        .hasSize(1);
  }

  @Test
  void detectsServedRevokedDevice() {
    assertThat(verifyAltered(REVOKED_DEVICE, ProcessCheckTest::acceptRound).getViolatedRules())
        .containsExactly(Rule.REVOCATION);
  }

  @Test
  void detectsIgnoredPin() {
    Report report =
        verifyAltered(
            PINNED_DEVICE,
            event ->
                event instanceof Committed
                    ? createRead(2, Collections.nCopies(plan.deviceCount(), 0), Map.of())
                    : event);

    assertThat(report.getViolatedRules()).contains(Rule.PIN);
  }

  @Test
  void countsOnlyTransactionsThatArriveAfterTheirCollection() {
    List<List<Transaction>> transactions =
        List.of(List.of(new Transaction(0, 1, List.of(0), List.of(), 10, 20)));
    Read before = createRead(1, List.of(0), Map.of());
    Read after = createRead(1, List.of(1), Map.of());

    assertThat(
            List.<List<Event>>of(
                List.of(new Event.Collection(30), before, after),
                List.of(new Event.Collection(15), before, after),
                List.of(before, new Event.Collection(30), after)))
        .map(events -> CollectionCoverage.countLateTransactions(events, transactions))
        .containsExactly(1L, 0L, 0L);
  }

  @Test
  void detectsStall() {
    Report report =
        verifyAltered(HEADQUARTERS, event -> event instanceof Audit audit ? audit.read() : event);

    assertThat(report.getViolatedRules()).containsExactly(Rule.PROGRESS);
  }

  @Test
  void acceptsHeadquartersRoundOnlyBeforeTheLastMigration() {
    assertThat(verifyHeadquartersRound(0).getViolatedRules()).isEmpty();
    assertThat(verifyHeadquartersRound(Long.MAX_VALUE).getViolatedRules())
        .containsExactly(Rule.PROGRESS);
  }

  private static Report verifyHeadquartersRound(long timeMillis) {
    return verifyAltered(
        WRITER,
        event ->
            event instanceof Round ? new Fault(timeMillis, FaultKind.HEADQUARTERS_ROUND) : event);
  }

  private static Report verifyAltered(String alteredSite, UnaryOperator<Event> alteration) {
    return HistoryVerifier.verifyHistory(
        plan,
        siteName ->
            new EventLog(recordDirectory, siteName)
                .readEvents().stream()
                    .map(event -> siteName.equals(alteredSite) ? alteration.apply(event) : event)
                    .toList());
  }

  private static Report verifyAlteredAudit(UnaryOperator<Read> alteration) {
    return verifyAltered(
        HEADQUARTERS,
        event ->
            event instanceof Audit audit
                ? new Audit(
                    audit.stage(),
                    alteration.apply(audit.read()),
                    audit.privateRowChecksums(),
                    audit.heldValues(),
                    audit.droppedValues(),
                    audit.snapshotMillis())
                : event);
  }

  private static Event acceptRound(Event event) {
    return event instanceof Round round
        ? new Round(round.timeMillis(), 0, round.clockOffsetMillis(), round.maxRoundTripMillis())
        : event;
  }

  /** Changes what the ledger shows of device 0. */
  private static Read alterLedger(Read read, int sequenceChange, int rowCountChange) {
    List<Integer> sequences = new ArrayList<>(read.sequences());
    List<Integer> rowCounts = new ArrayList<>(read.ledgerRowCounts());
    sequences.set(0, sequences.get(0) + sequenceChange);
    rowCounts.set(0, rowCounts.get(0) + rowCountChange);
    return new Read(
        read.timeMillis(),
        read.schemaVersion(),
        sequences,
        rowCounts,
        read.finishedAuthors(),
        read.sharedRows(),
        read.bulkRows());
  }

  private static Read createRead(
      int schemaVersion, List<Integer> sequences, Map<String, Map<String, String>> rows) {
    return new Read(
        0,
        schemaVersion,
        sequences,
        sequences.stream().map(sequence -> 2 * sequence).toList(),
        Set.of(),
        rows,
        Map.of());
  }
}
