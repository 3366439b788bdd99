package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.capture.KeyCounters;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.conflict.ConflictComponent;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.EditHorizons;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.rebuild.load.PendingEditApplier;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Carries what only a site's previous {@code data.db} holds over to the replica that replaces it.
 * The previous file can be corrupt or of an earlier format, and is not written. Unsealed edits stay
 * unsealed, so the ordinary seal checks their clock. Only those before the target's horizon are
 * sealed here.
 */
public final class ReplicaSalvage {
  private static final String UNSENT_EDITS = "the unsent edits";

  /** The tables outside the components that have entries which no snapshot has. */
  private static final List<ComponentTable> SITE_TABLES =
      List.of(
          ComponentTable.of("_syncline_difference").withSalvage("the list of differences"),
          ComponentTable.of("_syncline_rekeyed").withSalvage("the list of repaired keys"),
          ComponentTable.of("_syncline_restamping").withSalvage("the list of restamped edits"));

  private final Path previousDirectory;
  private final ReadableCopy copy;
  private final Replica target;
  private final Function<Hash, Optional<byte[]>> blockFinder;
  private final SalvageReport report;
  private final ReplicaSchema copySchema;
  private final ReplicaSchema targetSchema;

  private ReplicaSalvage(
      Path previousDirectory,
      ReadableCopy copy,
      Replica target,
      Function<Hash, Optional<byte[]>> blockFinder,
      SalvageReport report) {
    this.blockFinder = blockFinder;
    this.previousDirectory = previousDirectory;
    this.copy = copy;
    this.target = target;
    this.report = report;
    copySchema = copy.replica().getSchema();
    targetSchema = target.getSchema();
  }

  /**
   * Copies the unsent edits, local objects, rowids, lists and pin of {@code previousFile} to {@code
   * target}, which was just created from a snapshot.
   *
   * @param scratchDirectory gets a working copy, which the caller deletes
   * @param blockFinder returns the residual blocks of migrations that only one file has applied
   * @return descriptions of what could not be kept
   */
  public static List<String> copyIntoSnapshot(
      Path previousFile,
      Replica target,
      Path scratchDirectory,
      Function<Hash, Optional<byte[]>> blockFinder) {
    return copyIntoSnapshot(
        previousFile, target, scratchDirectory, blockFinder, replica -> {}, outbox -> {});
  }

  /**
   * Calls {@code clockCheckRecorder} to store a depot's clock check before it seals any edit.
   *
   * @param logReplay merges the site's log, which can have transactions that the snapshot lacks
   */
  public static List<String> copyIntoSnapshot(
      Path previousFile,
      Replica target,
      Path scratchDirectory,
      Function<Hash, Optional<byte[]>> blockFinder,
      Consumer<Replica> logReplay,
      Consumer<Outbox> clockCheckRecorder) {
    return runSalvage(
        previousFile,
        target,
        scratchDirectory,
        blockFinder,
        "the unsent edits and the local objects",
        salvage -> salvage.copyContents(logReplay, clockCheckRecorder));
  }

  /**
   * Like {@link #copyIntoSnapshot}, but copies only the unsent edits, to a backup of the same site.
   */
  public static List<String> copyIntoBackup(
      Path previousFile,
      Replica target,
      Path scratchDirectory,
      Function<Hash, Optional<byte[]>> blockFinder,
      Consumer<Replica> logReplay) {
    return runSalvage(
        previousFile,
        target,
        scratchDirectory,
        blockFinder,
        UNSENT_EDITS,
        salvage -> salvage.copyEditsIntoBackup(logReplay));
  }

  private static List<String> runSalvage(
      Path previousFile,
      Replica target,
      Path scratchDirectory,
      Function<Hash, Optional<byte[]>> blockFinder,
      String description,
      Consumer<ReplicaSalvage> steps) {
    SalvageReport report = new SalvageReport();
    Path copyFile = scratchDirectory.resolve("readable.db");
    report.tryStep(
        description,
        () -> {
          try (ReadableCopy copy = ReadableCopy.createCopy(previousFile, copyFile, target)) {
            steps.accept(
                new ReplicaSalvage(
                    previousFile.resolveSibling(""), copy, target, blockFinder, report));
            // If the counters are unreadable, the target's random skip remains.
            SalvageReport.tryStep(
                () ->
                    KeyCounters.copyCounters(
                        copy.getDatabase(),
                        copy.replica().getSchema().getCatalog(),
                        target.getDatabase(),
                        target.getSchema().getCatalog()));
          }
        });
    return report.getLosses();
  }

  private void copyContents(Consumer<Replica> logReplay, Consumer<Outbox> clockCheckRecorder) {
    int version = Math.max(copySchema.getVersion(), targetSchema.getVersion());
    OptionalInt pin = copySchema.getPin();
    if (copy.isAnyDamaged("_syncline_schema_state")) {
      report.addLoss("the pin");
    } else if (pin.isPresent()) {
      targetSchema.setPin(Math.max(pin.getAsInt(), version));
      new OldApplication(target.getDatabase())
          .setVersion(copySchema.getApplicationVersion(), targetSchema.getCatalog());
      if (pin.getAsInt() < version) {
        report.addLoss(
            Text.format(
                "the pin to version %d (the site is now pinned to the snapshot's version %d)",
                pin.getAsInt(), version));
      }
    }
    tryMigrateTarget(/* awaitsClocks= */ false);
    // Those migrations have opened shadows beside the snapshot, which already have its late edits.
    // Without their records, headquarters reopens its own shadows and queues the edits they lack.
    target.runWithoutFsync(new LateEditQueue(target.getDatabase())::clear);
    report.tryStep(UNSENT_EDITS, new SealedBatchTransfer(copy, target, report)::copyBatches);
    SalvageReport.tryStep(() -> logReplay.accept(target));
    boolean isOutboxValid =
        report.tryStep(
            UNSENT_EDITS,
            () ->
                new OutboxRecovery(copy, targetSchema, report).recoverEdits(target.getDatabase()));
    // A migration can also change local tables.
    SalvageReport.tryStep(
        () -> {
          new PartitionStore(copy.getDatabase()).retainPartitions(target.getSubscription());
          migrateReplica(copySchema, targetSchema, /* awaitsClocks= */ false);
        });
    attachCopy();
    for (ReplicaComponent component : ReplicaComponents.ALL) {
      target.runWithoutFsync(
          () -> component.prepareSalvage(copy.getDatabase(), target.getDatabase()));
    }
    Stream.concat(ReplicaComponents.listTables().stream(), SITE_TABLES.stream())
        .sorted(Comparator.comparing(ComponentTable::name))
        .forEach(this::copySiteTable);
    target.runWithoutFsync(() -> ReplicaComponents.finishRecovery(targetSchema.getSiteContext()));
    if (copy.hasAllRowClocks()
        && !copy.isAnyDamaged(ConflictComponent.CONFLICT_TABLE.name(), "_syncline_chain")) {
      SalvageReport.tryStep(
          () ->
              target.runWithoutFsync(
                  () ->
                      UnexaminedPeriod.copyPeriod(
                          copy.getDatabase(), target.getDatabase(), target.getSiteId())));
    }
    if (isOutboxValid && !tryDeferOutbox()) {
      report.tryStep(UNSENT_EDITS, () -> copyOutbox(/* isTargetNewer= */ true, clockCheckRecorder));
    }
    report.tryStep("the local objects", new LocalObjectTransfer(copy, target, report)::copyObjects);
  }

  private void copyEditsIntoBackup(Consumer<Replica> logReplay) {
    Database database = target.getDatabase();
    SalvageReport.tryStep(
        () ->
            database.runInTransaction(
                () ->
                    new RestoredEdits(database)
                        .excludeReplacedFile(
                            copy.getDatabase(),
                            FileWarnings.getCopyStartMillis(copy.getDatabase()))));
    new OutboxRecovery(copy, targetSchema, report).recoverEdits(null);
    report.tryStep(
        "the values of added columns that an old application's REPLACE has reset",
        () -> new OldApplication(copy.getDatabase()).restoreColumns(copySchema.getCatalog()));
    if (copy.replica().getOutbox().isEmpty()
        && !copy.isAnyDamaged("_syncline_sealed")
        && copy.replica()
            .getSealedBatches()
            .listMissing(target.getAppliedVector(), 0, 1)
            .isEmpty()) {
      if (hasCopyAllBatches()) {
        attachCopy();
        copyClockEventsWithoutEdits();
      }
      return;
    }
    if (!targetSchema.findDrift().isEmpty()) {
      deferEdits();
    } else if (target.getSiteId() == Migration.AUTHOR_SITE_ID
        && copySchema.getVersion() > targetSchema.getLatestVersion()) {
      // A restore of headquarters is also the remedy for a forked chain of migrations.
      deferEdits();
    } else if (!tryMigrateTarget(target.getSiteId() != Migration.AUTHOR_SITE_ID)
        || !tryApplyPredecessors(logReplay)) {
      deferEdits();
    } else {
      boolean isCopyNewer = hasCopyAllBatches();
      new SealedBatchTransfer(copy, target, report).copyBatches();
      if (isRowMissing()) {
        SalvageReport.tryStep(() -> logReplay.accept(target));
      }
      attachCopy();
      if (isCopyNewer) {
        copyClockEventsWithoutEdits();
      }
      if (!tryDeferOutbox()) {
        new OldApplication(database)
            .addCheckedEdits(
                targetSchema.getCatalog(),
                () -> copyOutbox(/* isTargetNewer= */ false, outbox -> {}));
      }
      // The target has merged the site's batches without those of other sites that preceded them.
      report.tryStep(
          "the list of conflicts",
          () ->
              new Conflicts(database).copyAttachedEntries(targetSchema.getCatalog(), isCopyNewer));
    }
  }

  /** Returns false if the site's batches would show without earlier ones that it has deleted. */
  private boolean tryApplyPredecessors(Consumer<Replica> logReplay) {
    if (copy.isAnyDamaged("_syncline_sealed")
        || !MissingRowDetector.isPredecessorMissing(copy.getDatabase(), target)) {
      return true;
    }
    SalvageReport.tryStep(() -> logReplay.accept(target));
    return !MissingRowDetector.isPredecessorMissing(copy.getDatabase(), target);
  }

  /** Returns whether the copy has certainly applied every batch that the target has. */
  private boolean hasCopyAllBatches() {
    return !copy.isAnyDamaged("_syncline_chain")
        && new AppliedBatches(target.getDatabase())
            .findSitesMissingFrom(copy.getDatabase())
            .isEmpty();
  }

  /** If the copy has edits, its clock events are copied with them instead. */
  private void copyClockEventsWithoutEdits() {
    if (copy.replica().getOutbox().isEmpty() && !copy.isAnyDamaged("_syncline_clock_event")) {
      target.getDatabase().runInTransaction(() -> OutboxTransfer.copyClockEvents(target));
    }
  }

  private boolean isRowMissing() {
    boolean[] isMissing = {false};
    SalvageReport.tryStep(
        () -> isMissing[0] = new MissingRowDetector(copy.replica(), target).isRowMissing());
    return isMissing[0];
  }

  /** Defers the unsealed edits if the target cannot show their transactions whole and in order. */
  private boolean tryDeferOutbox() {
    if (copy.replica().getOutbox().isEmpty() || !isRowMissing()) {
      return false;
    }
    deferEdits();
    return true;
  }

  /**
   * It is no loss, and the marker has its own warning. The target continues the copy's clock
   * evidence, for the {@link DeferredClockCheck}.
   */
  private void deferEdits() {
    if (!copy.isAnyDamaged("_syncline_clock_event")) {
      SalvageReport.tryStep(
          () -> {
            attachCopy();
            target.getDatabase().runInTransaction(() -> OutboxTransfer.copyClockEvents(target));
          });
    }
    new DeferredEditMarker(
            previousDirectory,
            copySchema.getVersion(),
            copySchema.getSchemaHash(copySchema.getVersion()))
        .writeMarker();
  }

  /**
   * Returns false if {@code awaitsClocks} and a migration needs collected row clocks or a
   * subscription change.
   */
  private boolean tryMigrateTarget(boolean awaitsClocks) {
    int commonVersion = Math.min(copySchema.getVersion(), targetSchema.getLatestVersion());
    if (copySchema.getSchemaHash(commonVersion) != targetSchema.getSchemaHash(commonVersion)) {
      throw new SynclineException(
          "the files have different definitions of schemaVersion=" + commonVersion);
    }
    migrateReplica(targetSchema, copySchema, awaitsClocks);
    if (targetSchema.getVersion() >= copySchema.getVersion()) {
      return true;
    } else if (awaitsClocks && !copy.replica().getSubscription().covers(target.getSubscription())) {
      return false; // The site has no blocks of a partition that its next sync removes again.
    } else if (new QuarantinedBatchStore(target.getDatabase())
            .listResidualBatchesAwaitingHistory(targetSchema.getVersion() + 1)
            .isEmpty()
        || !awaitsClocks) {
      throw new SynclineException("cannot migrate to schemaVersion=" + copySchema.getVersion());
    }
    return false;
  }

  /** Migrates {@code schema} up to the version of {@code other}, and raises its pin as far. */
  private void migrateReplica(ReplicaSchema schema, ReplicaSchema other, boolean awaitsClocks) {
    int version = other.getVersion();
    if (schema.getVersion() >= version) {
      return;
    }
    OptionalInt pin = schema.getPin();
    for (Migration migration : other.getMigrations().subList(schema.getVersion(), version)) {
      new ResidualBlocks(schema.getDatabase()).copyMissingBlocks(migration, blockFinder);
      schema.addMigration(migration);
    }
    schema.setPin(version);
    try {
      schema.applyPendingMigrations(awaitsClocks);
    } finally {
      pin.ifPresentOrElse(
          pinned -> schema.setPin(Math.max(pinned, schema.getVersion())), schema::clearPin);
    }
  }

  private void attachCopy() {
    Database database = target.getDatabase();
    if (database.queryLong("SELECT count(*) FROM pragma_database_list WHERE name = 'source'")
        == 0) {
      database.execute(
          "ATTACH ? AS source", Database.toUri(copy.getDatabase().getFile()) + "?mode=ro");
    }
  }

  private void copySiteTable(ComponentTable table) {
    String name = table.name();
    String description = table.salvageDescription();
    if (description == null) {
      return;
    }
    if (copy.isAnyDamaged(name)) {
      report.addLoss(description);
    }
    report.tryStep(
        description,
        () ->
            target
                .getDatabase()
                .execute(
                    Text.format(
                        "INSERT OR IGNORE INTO main.%1$s SELECT * FROM source.%1$s", name)));
  }

  private void copyOutbox(boolean isTargetNewer, Consumer<Outbox> clockCheckRecorder) {
    // A record that cannot be decoded would stop every seal of the target.
    try (EditCursor edits = copy.replica().getOutbox().readEdits(copySchema.getCatalog())) {
      edits.forEachRemaining(edit -> {});
    }
    long backupSequence = target.getOutbox().isEmpty() ? 0 : target.getOutbox().getLastSequence();
    boolean hasEdits =
        target.getDatabase().callInTransaction(() -> OutboxTransfer.appendRecords(target));
    if (!hasEdits && !isTargetNewer) {
      return;
    } else if (hasEdits && copy.isAnyDamaged("_syncline_clock_event")) {
      report.addLoss("the record of clock changes");
    }
    if (hasEdits
        && copy.hasAllRowClocks()
        && copySchema.getVersion() == targetSchema.getVersion()) {
      long lastSequence = target.getOutbox().getLastSequence();
      long offset = lastSequence - copy.replica().getOutbox().getLastSequence();
      SalvageReport.tryStep(
          () ->
              target.runWithoutFsync(
                  () ->
                      EditHorizons.copyRanges(
                          copy.getDatabase(),
                          target.getDatabase(),
                          backupSequence,
                          lastSequence,
                          offset)));
    }
    PendingEditApplier work = target.getSnapshotLoader().getUnsentWork();
    for (Table table : targetSchema.getCatalog().getLiveTables()) {
      if (!copy.hasAllRowClocks()
          || copySchema.getVersion() != targetSchema.getVersion()
          || !SalvageReport.tryStep(
              () -> {
                if (isTargetNewer) {
                  if (!work.examineConflicts(copy.getDatabase(), table)
                      && copy.isAnyDamaged(table.getName())) {
                    report.addLoss("the values of conflicts in table " + table.getName());
                  }
                } else {
                  work.examineAppendedEdits(
                      copy.replica().getSnapshotLoader().getUnsentWork(), table, backupSequence);
                }
              })) {
        report.addLoss("the conflicts since the last sync");
      }
    }
    if (hasEdits) {
      work.showEdits(clockCheckRecorder);
    }
  }
}
