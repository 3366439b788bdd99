package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.AuditStage;
import io.syncline.sim.checker.Event.BulkRows;
import io.syncline.sim.checker.Event.Committed;
import io.syncline.sim.checker.Event.Failure;
import io.syncline.sim.checker.Event.Fault;
import io.syncline.sim.checker.Event.FaultKind;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Read;
import io.syncline.sim.checker.Event.Round;
import io.syncline.sim.checker.Report.Rule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks the records of a run against the promises. It holds one site's reads at a time. */
final class HistoryVerifier {
  static final int EXIT_FAILED = 1;
  static final int EXIT_CLOCK_SKEW = 3;
  static final int EXIT_UNREACHABLE = 4;
  private static final int EXIT_ISOLATED = 5;
  private static final int NO_DEVICE = -1;

  /** The time that a migration has to reach a device once the faults have stopped. */
  private static final long MIGRATION_DELIVERY_MILLIS = 30_000;

  private final CheckPlan plan;
  private final Function<String, List<Event>> eventsBySite;
  private final List<List<Transaction>> transactionsByAuthor = new ArrayList<>();
  private final SharedRowModel model = new SharedRowModel();
  private final ConflictAccounting conflicts = new ConflictAccounting();
  private final Set<String> restoreMarkers = new HashSet<>();
  private final DroppedValueRule droppedValueRule = new DroppedValueRule();
  private final Report report = new Report();
  private @Nullable Audit referenceAudit;
  private long lastCommitMillis;

  /** From the record of headquarters, which is checked first. */
  private long lastMigrationMillis;

  private HistoryVerifier(CheckPlan plan, Function<String, List<Event>> eventsBySite) {
    this.plan = plan;
    this.eventsBySite = eventsBySite;
  }

  static Report verifyHistory(CheckPlan plan, Function<String, List<Event>> eventsBySite) {
    HistoryVerifier verifier = new HistoryVerifier(plan, eventsBySite);
    IntStream.range(0, plan.deviceCount()).forEach(verifier::loadTransactions);
    IntStream.range(0, plan.depotAddresses().size())
        .forEach(
            index ->
                verifier.checkSite(
                    CheckPlan.getDepotName(index), NO_DEVICE, plan.isRevokedDepot(index)));
    IntStream.range(0, plan.deviceCount())
        .forEach(index -> verifier.checkSite(CheckPlan.getDeviceName(index), index, false));
    if (plan.historySeconds() > 0 && verifier.report.getCount(CollectionCoverage.COUNT_NAME) == 0) {
      verifier.report.addViolation(
          Rule.COLLECTION,
          "all sites",
          "no transaction arrived after its time was collected; historySeconds="
              + plan.historySeconds());
    }
    return verifier.report;
  }

  private void loadTransactions(int author) {
    List<Event> events = eventsBySite.apply(CheckPlan.getDeviceName(author));
    List<Transaction> transactions = Transaction.listCommitted(author, events);
    transactionsByAuthor.add(transactions);
    conflicts.addTransactions(transactions, events);
    for (Transaction transaction : transactions) {
      model.addTransaction(transaction);
      report.addCount("transactions", 1);
      report.addCount("edits", transaction.edits().size() + Workload.LEDGER_ROWS_PER_TRANSACTION);
      if (plan.bulkWorkload().isRewrite(author, transaction.sequence())) {
        report.addCount("bulk edits", plan.bulkWorkload().rowCount());
      }
    }
    for (Event event : events) {
      if (event instanceof Committed committed) {
        lastCommitMillis = Math.max(lastCommitMillis, committed.timeMillis());
      } else if (event instanceof Event.MarkerInsert insert) {
        restoreMarkers.add(insert.marker());
      } else if (event instanceof Event.DeviceRestore restore) {
        droppedValueRule.recordRestore(author, restore);
      }
    }
  }

  private void checkSite(String siteName, int deviceIndex, boolean isRevokedDepot) {
    SiteChecker checker = new SiteChecker(siteName, deviceIndex, isRevokedDepot);
    List<Event> events = eventsBySite.apply(siteName);
    events.forEach(checker::checkEvent);
    if (plan.historySeconds() > 0) {
      report.addCount(
          CollectionCoverage.COUNT_NAME,
          CollectionCoverage.countLateTransactions(events, transactionsByAuthor));
    }
    checker.checkSharedRows();
    checker.checkAuditsExist();
  }

  /** Follows one site's record in order. */
  private final class SiteChecker {
    private final String siteName;
    private final int deviceIndex;
    private final boolean isRevokedDepot;
    private final Map<Integer, Read> firstReads = new HashMap<>();
    private final Set<AuditStage> auditStages = new HashSet<>();
    private final List<Read> reads = new ArrayList<>();
    private int committedSequence;
    private int lastExitCode;

    SiteChecker(String siteName, int deviceIndex, boolean isRevokedDepot) {
      this.siteName = siteName;
      this.deviceIndex = deviceIndex;
      this.isRevokedDepot = isRevokedDepot;
    }

    void checkEvent(Event event) {
      if (siteName.equals(CheckPlan.getDepotName(0))) {
        droppedValueRule.recordHeadquartersEvent(event);
      }
      if (event instanceof Read read) {
        checkRead(read, BulkWorkload.SAMPLE_STRIDE);
      } else if (event instanceof Prepared prepared) {
        checkRead(prepared.read(), BulkWorkload.SAMPLE_STRIDE);
      } else if (event instanceof Committed committed) {
        committedSequence = committed.sequence();
      } else if (event instanceof Round round) {
        checkRound(round);
      } else if (event instanceof Audit audit) {
        checkAudit(audit);
      } else if (event instanceof Event.ConflictList list) {
        conflicts.checkDevice(
            deviceIndex, reads.get(reads.size() - 1), list.kindsByValue(), report);
      } else if (event instanceof Event.DeviceRestore) {
        report.addCount("events DEVICE_RESTORE", 1);
        committedSequence = 0;
        firstReads.clear();
      } else if (event instanceof Event.MarkerList list) {
        checkMarkers(list.markers());
      } else if (event instanceof Fault fault) {
        report.addCount("events " + fault.kind(), 1);
        checkMigrationDelivery(fault);
        // A power loss, a restore or a snapshot can change whether an edit preceded a drop.
        if (Set.of(
                FaultKind.RECORDER_START,
                FaultKind.EMPTY,
                FaultKind.RESTORE,
                FaultKind.FILE_RESTORE,
                FaultKind.REBUILD)
            .contains(fault.kind())) {
          firstReads.clear();
        }
      } else if (event instanceof Failure failure) {
        addViolation(Rule.PROGRESS, failure.timeMillis(), failure.message());
      }
    }

    /** This is most of the verifier's work, so it uses all cores. */
    void checkSharedRows() {
      List<List<String>> mismatches = reads.parallelStream().map(model::findMismatches).toList();
      for (int index = 0; index < reads.size(); index++) {
        for (String mismatch : mismatches.get(index)) {
          addViolation(Rule.MERGE_RESULT, reads.get(index).timeMillis(), mismatch);
        }
      }
    }

    void checkAuditsExist() {
      AuditStage expectedStage =
          deviceIndex == CheckPlan.REVOKED_DEVICE || isRevokedDepot
              ? AuditStage.REVOKED
              : AuditStage.FINAL;
      if (!auditStages.contains(expectedStage)) {
        report.addViolation(
            Rule.PROGRESS,
            siteName,
            Text.format(
                "no %s audit within drainTimeoutSeconds=%d",
                expectedStage, plan.drainTimeoutSeconds()));
      }
    }

    private void checkMarkers(Set<String> markers) {
      if (!markers.containsAll(restoreMarkers)) {
        report.addViolation(
            Rule.EDIT_ACCOUNTING,
            siteName,
            Text.format("restore_marker has %s, expected %s", markers, restoreMarkers));
      }
    }

    /** A round with headquarters may end a refused publication, but never deliver a migration. */
    private void checkMigrationDelivery(Fault fault) {
      if (fault.kind() == FaultKind.MIGRATION) {
        lastMigrationMillis = fault.timeMillis();
      } else if (fault.kind() == FaultKind.HEADQUARTERS_ROUND
          && fault.timeMillis() > lastMigrationMillis + MIGRATION_DELIVERY_MILLIS) {
        addViolation(
            Rule.PROGRESS,
            fault.timeMillis(),
            "lacks the migration published at " + Instant.ofEpochMilli(lastMigrationMillis));
      }
    }

    private void checkRead(Read read, int bulkStride) {
      report.addCount("reads", 1);
      firstReads.putIfAbsent(read.schemaVersion(), read);

      for (int author = 0; author < plan.deviceCount(); author++) {
        int sequence = read.sequences().get(author);
        int rowCount = read.ledgerRowCounts().get(author);
        if (rowCount != sequence * Workload.LEDGER_ROWS_PER_TRANSACTION
            || sequence > transactionsByAuthor.get(author).size()) {
          addViolation(
              Rule.TRANSACTION_ORDER,
              read.timeMillis(),
              Text.format(
                  "author %d has %d ledger rows up to transaction %d", author, rowCount, sequence));
        }
      }
      reads.add(read);
      checkBulkRows(read, bulkStride);
      checkRevocation(read);
      if (deviceIndex != NO_DEVICE) {
        checkDeviceRead(read);
      }
    }

    private void checkBulkRows(Read read, int stride) {
      Map<Integer, BulkRows> expectedRows =
          plan.bulkWorkload().computeExpectedRows(read.sequences(), stride);
      if (!read.bulkRows().equals(expectedRows)) {
        addViolation(
            Rule.BULK_CONTENTS,
            read.timeMillis(),
            Text.format("bulkRows=%s, expected %s", read.bulkRows(), expectedRows));
      }
    }

    private void checkRevocation(Read read) {
      if (isRevokedDepot && read.schemaVersion() > CheckPlan.DEPOT_REVOCATION_VERSION) {
        addViolation(
            Rule.REVOCATION,
            read.timeMillis(),
            "the revoked depot received schemaVersion=" + read.schemaVersion());
      }
      if (deviceIndex == CheckPlan.REVOKED_DEVICE
          ? read.schemaVersion() > CheckPlan.REVOCATION_VERSION
          : read.finishedAuthors().contains(CheckPlan.REVOKED_DEVICE)) {
        addViolation(
            Rule.REVOCATION,
            read.timeMillis(),
            "a change made after the revocation was exchanged with the revoked device; schemaVersion="
                + read.schemaVersion());
      }
    }

    private void checkDeviceRead(Read read) {
      int sequence = read.sequences().get(deviceIndex);
      if (sequence < committedSequence) {
        addViolation(
            Rule.READ_YOUR_WRITES,
            read.timeMillis(),
            Text.format("committed transaction %d, but reads %d", committedSequence, sequence));
      }
      int pinnedVersion = CheckPlan.findPinnedVersion(deviceIndex).orElse(Workload.LAST_VERSION);
      if (read.schemaVersion() > pinnedVersion && !auditStages.contains(AuditStage.PINNED)) {
        addViolation(
            Rule.PIN,
            read.timeMillis(),
            Text.format(
                "schemaVersion=%d exceeds pinnedVersion=%d", read.schemaVersion(), pinnedVersion));
      }
    }

    private void checkRound(Round round) {
      lastExitCode = round.exitCode();
      report.addCount("rounds with exit code " + lastExitCode, 1);
      if (Math.abs(round.clockOffsetMillis()) > Transaction.MAX_CLOCK_SKEW_MILLIS && wasServed()) {
        addViolation(
            Rule.CLOCK_REFUSAL,
            round.timeMillis(),
            "synced with clockOffsetMillis=" + round.clockOffsetMillis());
      }
    }

    private boolean wasServed() {
      return lastExitCode == 0 || lastExitCode == EXIT_ISOLATED;
    }

    private void checkAudit(Audit audit) {
      report.addCount("audits " + audit.stage(), 1);
      checkRead(audit.read(), 1);
      auditStages.add(audit.stage());
      if (audit.stage() == AuditStage.REVOKED) {
        if (!isRevokedDepot && wasServed()) {
          addViolation(Rule.REVOCATION, audit.read().timeMillis(), "the last round was served");
        }
        return;
      }

      EditAccounting accounting =
          new EditAccounting(siteName, audit, firstReads, droppedValueRule, report);
      IntStream.range(0, plan.deviceCount())
          .forEach(author -> accounting.checkAuthor(author, transactionsByAuthor.get(author)));
      if (audit.stage() == AuditStage.FINAL) {
        checkFinalAudit(audit);
      }
    }

    private void checkFinalAudit(Audit audit) {
      Read read = audit.read();
      report.raiseMaximum(
          "milliseconds from last commit to last audit", read.timeMillis() - lastCommitMillis);
      if (referenceAudit == null) {
        referenceAudit = audit;
      }
      Read expected = referenceAudit.read();
      if (read.schemaVersion() != Workload.LAST_VERSION
          || !read.sequences().equals(expected.sequences())
          || !read.sharedRows().equals(expected.sharedRows())
          || !audit.privateRowChecksums().equals(referenceAudit.privateRowChecksums())) {
        addViolation(
            Rule.EQUAL_CONTENTS,
            read.timeMillis(),
            Text.format(
                "differs from the first final audit: schemaVersion=%d, sequences=%s, expected %s",
                read.schemaVersion(), read.sequences(), expected.sequences()));
      }
    }

    private void addViolation(Rule rule, long timeMillis, String message) {
      report.addViolation(
          rule, siteName, "at " + Instant.ofEpochMilli(timeMillis) + ": " + message);
    }
  }
}
