package io.syncline.sim.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.AuditStage;
import io.syncline.sim.checker.Event.Failure;
import io.syncline.sim.checker.Event.Fault;
import io.syncline.sim.checker.Event.FaultKind;
import io.syncline.sim.checker.Event.Read;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One site on this machine, with the operations that depots and devices share. Thread-safe. */
record RecordedSite(
    String name,
    Path directory,
    Path planDirectory,
    CheckPlan plan,
    Timeline timeline,
    EventLog log,
    CommandRunner runner) {
  /** The quarantine's listing, and the devices whose last transaction it holds. */
  record Quarantine(
      Set<String> heldValues, Set<String> droppedValues, Set<Integer> finishedAuthors) {}

  Random createRandom(String purpose) {
    return new Random(
        new SplittableRandom(plan.seed() * 31 + (name + purpose).hashCode()).nextLong());
  }

  void recordFault(FaultKind kind) throws IOException {
    log.appendEvent(new Fault(timeline.getTimeMillis(), kind));
  }

  void recordFailure(String message) throws IOException {
    log.appendEvent(new Failure(timeline.getTimeMillis(), message));
  }

  boolean isUpgradeDue(double fraction) {
    return runner.usesPreviousRelease() && timeline.hasReached(fraction);
  }

  /** The caller has stopped the site's processes. */
  void upgradeRelease() throws IOException {
    recordFault(FaultKind.UPGRADE);
    runner.upgradeRelease();
  }

  Path getBackupFile() {
    return directory.resolveSibling(name + ".backup");
  }

  void createBackup() throws IOException, InterruptedException {
    Files.deleteIfExists(getBackupFile());
    runner.requireSuccess("backup", directory, getBackupFile());
  }

  /** Does nothing while the last flip is unrepaired. No process may have {@code data.db} open. */
  void flipReferenceBit() throws IOException {
    if (hasIntactReferenceRow()) {
      ReferenceRow.flipBit(directory.resolve("data.db"));
      if (hasIntactReferenceRow()) {
        throw new IOException("the flipped bit did not change the reference row of " + name);
      }
      recordFault(FaultKind.FLIPPED_BIT);
    }
  }

  /** Repeats a command that a fault elsewhere can make fail, until it succeeds. */
  void retryCommand(Object... arguments) throws IOException, InterruptedException {
    while (runner.runCommand(arguments) != 0) {
      Thread.sleep(1000);
    }
  }

  /** Creates the site unless it exists. */
  void bootstrapSite(String... options) throws IOException, InterruptedException {
    if (!Files.exists(directory) || runner.runCommand("status", directory) != 0) {
      Path credentials = planDirectory.resolve("credentials").resolve(name + ".credentials");
      retryCommand(
          Stream.concat(
                  Stream.of("join", directory, "--credentials", credentials), Stream.of(options))
              .toArray());
    }
  }

  SiteClient openClient(boolean usesDriver) throws SQLException {
    return new SiteClient(directory, usesDriver, plan);
  }

  /** Returns empty after a lock timeout. */
  Optional<Read> recordRead() throws IOException, SQLException {
    Optional<Read> read = tryRead();
    if (read.isPresent()) {
      log.appendEvent(read.get());
    }
    return read;
  }

  /** Returns empty after a lock timeout. */
  Optional<Read> tryRead() throws SQLException {
    try (SiteClient client = openClient(false)) {
      client.executeSql("BEGIN");
      return Optional.of(client.readState(timeline, BulkWorkload.SAMPLE_STRIDE));
    } catch (SQLException e) {
      if (SiteClient.isLockTimeout(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Records a read, and returns whether it has the last version and every last transaction. */
  boolean checkConvergence() throws IOException, SQLException {
    return recordRead()
        .filter(
            read ->
                read.schemaVersion() == Workload.LAST_VERSION
                    && plan.containsAllAuthors(read.finishedAuthors()))
        .isPresent();
  }

  boolean hasIntactReferenceRow() {
    try (Database database = Database.openReadOnly(directory.resolve("data.db"))) {
      return ReferenceRow.isIntact(database);
    }
  }

  /** The caller ensures that no merge runs between {@link #readQuarantine} and this call. */
  Audit readAudit(AuditStage stage, Quarantine quarantine) throws SQLException {
    try (SiteClient client = openClient(false)) {
      client.executeSql("BEGIN");
      return new Audit(
          stage,
          client.readState(timeline, 1),
          client.computePrivateRowChecksums(),
          quarantine.heldValues(),
          quarantine.droppedValues(),
          client.readSnapshotMillis());
    }
  }

  void recordAudit(AuditStage stage) throws IOException, InterruptedException, SQLException {
    log.appendEvent(readAudit(stage, readQuarantine()));
    try (Database database = Database.openReadOnly(directory.resolve("data.db"))) {
      Optional<String> difference = ReferenceRow.findUnexpectedDifference(database);
      if (stage == AuditStage.FINAL && difference.isPresent()) {
        recordFailure("a comparison listed the difference " + difference.get());
      }
    }
    try (SiteClient client = openClient(false)) {
      if (stage == AuditStage.FINAL) {
        log.appendEvent(new Event.ConflictList(client.readConflictKinds()));
        log.appendEvent(new Event.MarkerList(client.readRestoreMarkers()));
      }
      String verdict = client.checkIntegrity();
      if (!verdict.equals("ok")) {
        recordFailure("PRAGMA integrity_check returned " + verdict);
      }
    }
  }

  Quarantine readQuarantine() throws IOException, InterruptedException {
    Quarantine quarantine = new Quarantine(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    for (int pageNumber = 1; pageNumber != 0; ) {
      JsonNode page =
          runner.queryJson(
              "quarantine", directory, "--json", "--limit", 50_000, "--page", pageNumber);
      page.required("held_edits").forEach(edit -> addHeldEdit(quarantine, edit));
      page.required("dropped_values").forEach(edit -> addValues(quarantine.droppedValues(), edit));
      pageNumber = page.required("next_page").asInt(0);
    }
    return quarantine;
  }

  private static void addHeldEdit(Quarantine quarantine, JsonNode edit) {
    if (edit.path("table").asText().equals(BulkWorkload.TABLE_NAME)) {
      return;
    }
    if (!edit.path("table").asText().equals("ledger")) {
      addValues(quarantine.heldValues(), edit);
      return;
    }
    JsonNode key = edit.required("key");
    int author = key.path(0).asInt();
    quarantine
        .heldValues()
        .add(Workload.formatLedgerRow(author, key.path(1).asInt(), key.path(2).asInt()));
    if (edit.path("values").path("is_last").asInt() == 1) {
      quarantine.finishedAuthors().add(author);
    }
  }

  private static void addValues(Set<String> values, JsonNode edit) {
    edit.path("values").forEach(value -> values.add(Workload.removePrefixes(value.asText())));
  }
}
