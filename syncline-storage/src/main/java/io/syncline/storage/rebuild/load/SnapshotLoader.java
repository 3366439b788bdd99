package io.syncline.storage.rebuild.load;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.DependentValueTracker;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.ChangeWriter;
import io.syncline.storage.merge.Durability;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Loads a snapshot into a live replica in one durable commit: no log can rebuild it, and it must
 * show whole. Unsent edits and local objects stay.
 *
 * <p>In replace mode the result is the snapshot plus the site's own batches. In join mode it is
 * that of merging every batch that the snapshot has.
 *
 * <p>A large snapshot takes a {@link StagedLoad}, during which applications go on saving. A small
 * one, or one for which that aborts, takes one SQL transaction.
 */
public final class SnapshotLoader {

  private static final int MAX_SEAL_ATTEMPT_COUNT = 100;

  /** With fewer bytes in both files, SQL holds the write lock for under 100 ms. */
  private static final long MIN_STAGED_BYTES = 4 << 20;

  private final MergeStores stores;
  private final Consumer<Interval> removalCheck;

  public SnapshotLoader(MergeStores stores) {
    this(stores, removed -> {});
  }

  /** Takes the {@code removalCheck} of {@link SnapshotMerge#replaceTables}. */
  public SnapshotLoader(MergeStores stores, Consumer<Interval> removalCheck) {
    this.removalCheck = removalCheck;
    this.stores = stores;
  }

  /** Loads a snapshot at or below the replica's schema version in join mode. */
  public MergeResult mergeSnapshot(Path snapshotFile) {
    return tryStagedLoad(snapshotFile, /* isReplacement= */ false)
        .orElseGet(() -> loadWithSql(snapshotFile, /* isReplacement= */ false, () -> {}));
  }

  /**
   * Joins a snapshot of this format version. Returns empty, changing nothing, if that would hold
   * the write lock for long although an application has saved since the last seal.
   */
  public Optional<MergeResult> tryMergeSnapshot(Path snapshotFile) {
    return tryStagedLoad(snapshotFile, /* isReplacement= */ false)
        .or(
            () ->
                isStagingUsed(snapshotFile) && !stores.outbox.isEmpty()
                    ? Optional.empty()
                    : Optional.of(loadWithSql(snapshotFile, /* isReplacement= */ false, () -> {})));
  }

  /**
   * Loads a snapshot at the replica's schema version in replace mode, which removes the edits of
   * other sites that it lacks.
   *
   * @param sealEdits empties the outbox; only sealed edits can be applied again
   */
  public MergeResult replaceWithSnapshot(Path snapshotFile, Runnable sealEdits) {
    sealEdits.run();
    return tryStagedLoad(snapshotFile, /* isReplacement= */ true)
        .orElseGet(() -> loadWithSql(snapshotFile, /* isReplacement= */ true, sealEdits));
  }

  /**
   * Fails unless the snapshot has this schema version, and merging its edited rows is a valid join.
   */
  public void checkJoin(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      SnapshotMerge.listCopyableTables(
          stores, snapshot, checkSchema(snapshot, /* needsSameVersion= */ true));
    }
    copyIndexMasks(snapshotFile);
  }

  /** Records the snapshot's batches as applied or held, once the caller has merged its rows. */
  public void mergeBatchRecords(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      stores.database.runInTransaction(
          new SnapshotMerge(stores, stores, snapshot, stores.database, new MergeResult())
              ::mergeBatchRecords);
    }
  }

  /** Returns the error for a snapshot that is newer than the site can become. */
  public static SynclineException createVersionError(int snapshotVersion, int siteVersion) {
    return new SynclineException(
        Text.format(
            "cannot load a snapshot of schemaVersion=%d at schemaVersion=%d; unpin the site or fix its failed migration",
            snapshotVersion, siteVersion));
  }

  public PendingEditApplier getUnsentWork() {
    return new PendingEditApplier(stores);
  }

  /** A row on which an index of the snapshot failed would also fail on this site. */
  private void copyIndexMasks(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      DependentValueTracker.copyMasks(
          snapshot,
          checkSchema(snapshot, /* needsSameVersion= */ false),
          stores.database,
          stores.schema.getCatalog());
    }
  }

  private boolean isStagingUsed(Path snapshotFile) {
    long byteCount = snapshotFile.toFile().length() + stores.database.getFile().toFile().length();
    return stores.writerMode == WriterMode.PAGE
        || (stores.writerMode == WriterMode.AUTO && byteCount >= MIN_STAGED_BYTES);
  }

  private Optional<MergeResult> tryStagedLoad(Path snapshotFile, boolean isReplacement) {
    copyIndexMasks(snapshotFile);
    if (!isStagingUsed(snapshotFile)) {
      return Optional.empty();
    }
    return StagedLoad.tryLoad(
        stores,
        snapshotFile,
        () -> {
          try (Database snapshot = Database.openReadOnly(snapshotFile)) {
            Catalog snapshotCatalog = checkSchema(snapshot, isReplacement);
            return isReplacement
                ? new StagedContents.Replacement(removalCheck)
                : new StagedContents.Join(snapshotCatalog);
          }
        });
  }

  private MergeResult loadWithSql(Path snapshotFile, boolean isReplacement, Runnable preparation) {
    try (Database snapshot = Database.openReadOnly(snapshotFile);
        Database previous = Database.openReadOnly(stores.database.getFile());
        TableCopier copier = new TableCopier(stores.database, snapshotFile)) {
      return retryTransaction(
          preparation,
          () ->
              stores.connection.callInTransaction(
                  Durability.SYNCED,
                  () ->
                      snapshot.callInSnapshot(
                          () ->
                              previous.callInSnapshot(
                                  () ->
                                      tryLoadContents(
                                          snapshot, previous, copier, isReplacement)))));
    }
  }

  /** Repeats {@code preparation} and the transaction {@code work} until the result is present. */
  static MergeResult retryTransaction(Runnable preparation, Supplier<Optional<MergeResult>> work) {
    for (int attempt = 0; attempt < MAX_SEAL_ATTEMPT_COUNT; attempt++) {
      preparation.run();
      Optional<MergeResult> result = work.get();
      if (result.isPresent()) {
        return result.get();
      }
    }
    throw new SynclineException(
        Text.format(
            "local writes did not pause in %d attempts; sync again", MAX_SEAL_ATTEMPT_COUNT));
  }

  /**
   * Loads the snapshot in the open transaction. Returns empty, changing nothing, if an application
   * has written since a required seal.
   *
   * @param previous shows the replica before the load; if it is the loading connection itself, a
   *     join overwrites no table
   */
  Optional<MergeResult> tryLoadContents(
      Database snapshot, Database previous, TableCopier copier, boolean isReplacement) {
    if (isReplacement && !stores.outbox.isEmpty()) {
      return Optional.empty();
    }
    Catalog catalog = stores.schema.getCatalog();
    Catalog snapshotCatalog = checkSchema(snapshot, isReplacement);
    MergeResult result = new MergeResult();
    SnapshotMerge join = new SnapshotMerge(stores, stores, snapshot, previous, result);
    if (isReplacement) {
      join.examineConflicts(stores.database, catalog.getLiveTables());
      join.replaceTables(
          removalCheck,
          () -> copier.replaceTables(catalog, snapshot, stores.createTriggerListener()));
      return Optional.of(result);
    }
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.prepareMerge();
    }
    List<Table> copiedTables =
        SnapshotMerge.listCopyableTables(stores, snapshot, snapshotCatalog).stream()
            .filter(
                table ->
                    !previous.equals(stores.database) && copier.isCopyPreferred(table, snapshot))
            .toList();
    join.prepareJoin();
    join.examineConflicts(stores.database, copiedTables);
    copier.copyTables(copiedTables, snapshot);
    join.joinTables(snapshotCatalog.getLiveTables(), copiedTables);
    join.restoreUnsealedEdits();
    return Optional.of(result);
  }

  private Catalog checkSchema(Database snapshot, boolean needsSameVersion) {
    ReplicaFormat.checkFormat(snapshot);
    int minVersion = needsSameVersion ? stores.schema.getVersion() : 0;
    ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, stores.siteId, stores.clock);
    int version = snapshotSchema.getVersion();
    if (!stores.schema.findDrift().isEmpty()) {
      throw new SynclineException(
          "the schema was changed outside a migration: " + stores.schema.findDrift().get(0));
    }
    if (version < minVersion) {
      throw new StaleSnapshotException(version, minVersion);
    }
    if (version > stores.schema.getVersion()) {
      throw createVersionError(version, stores.schema.getVersion());
    }
    if (version > 0
        && snapshotSchema.getSchemaHash(version) != stores.schema.getSchemaHash(version)) {
      throw new SynclineException(
          Text.format(
              "the snapshot has another definition of schemaVersion=%d; it belongs to another fleet",
              version));
    }
    return snapshotSchema.getCatalog();
  }
}
