package io.syncline.sync.bootstrap;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.DroppedValueEraser;
import io.syncline.storage.Replica;
import io.syncline.storage.SubscriptionCopier;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.collection.SnapshotShrinker;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import io.syncline.sync.site.SiteSetup;
import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.site.SnapshotInstaller;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Creates a site from its credentials and a snapshot. */
public final class SiteBootstrapper {
  private final Environment environment;
  private final CredentialsFile identity;
  private final BootstrapOptions options;
  private final SiteSetup setup;
  private final SiteLayout layout;
  private final ControlStore store;

  private SiteBootstrapper(
      Environment environment, Path directory, CredentialsFile identity, BootstrapOptions options) {
    if (identity.authority() != null) {
      throw new SynclineException(
          "headquarters cannot join; bring it back with 'syncline restore'");
    }
    this.environment = environment;
    this.identity = identity;
    this.options = options;
    this.setup = SiteSetup.beginSetup(directory);
    this.layout = setup.getLayout();
    try {
      this.store = ControlStore.open(layout.getControlFile(), identity, environment.getClock());
      OmittedBlocks.writeJoinVersion(
          store, Objects.requireNonNullElse(options.pin(), Integer.MAX_VALUE));
    } catch (RuntimeException e) {
      setup.close();
      throw e;
    }
  }

  /**
   * Joins, from any thread. A failure leaves no site, only a partial download that the next call
   * resumes. If no depot served a snapshot, the failure is a {@link TransportException}.
   */
  public static CompletableFuture<Site> bootstrapSite(
      Environment environment, Path directory, CredentialsFile identity, BootstrapOptions options) {
    Worker worker = environment.createWorker("join");
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                worker
                    .submit(() -> new SiteBootstrapper(environment, directory, identity, options))
                    .thenCompose(joiner -> joiner.createSite(worker)));
  }

  private CompletableFuture<Site> createSite(Worker worker) {
    return fetchSnapshot(worker)
        .thenCompose(snapshot -> worker.submit(() -> installSnapshot(snapshot)))
        .exceptionallyCompose(
            failure ->
                worker.submit(
                    () -> {
                      store.close();
                      setup.close();
                      throw Futures.unwrapFailure(failure);
                    }));
  }

  private CompletableFuture<Path> fetchSnapshot(Worker worker) {
    Path snapshotFile = options.snapshotFile();
    Path target = layout.getDownloadFile();
    if (snapshotFile == null) {
      return worker
          .submitAction(
              () -> SnapshotExchange.storeErasure(store, SnapshotFilter.ALL, options.pin() != null))
          .thenCompose(
              unused ->
                  SnapshotFetcher.fetchSnapshot(environment, store, target, options.progress()));
    }
    return worker.submit(
        () -> {
          SnapshotFile.extractSnapshot(snapshotFile, store, target, options.progress());
          return target;
        });
  }

  private Site installSnapshot(Path snapshot) {
    SiteIdentity site = identity.getIdentity();
    if (store.refreshView().isRevoked(site.siteId())) {
      DurableFiles.deleteRecursively(snapshot);
      throw new SynclineException(site + " has been revoked; enroll it again");
    }
    Clock clock = environment.getClock();
    if (options.snapshotFile() != null) {
      SubscriptionCopier.restrictSnapshot(snapshot, store.getView().getSubscription(site), clock);
    }
    moveRangesToLog(snapshot, clock);
    SnapshotFilter filter = DroppedValueEraser.completeErasure(snapshot, clock);
    // A depot that has served before is recovering from a lost disk, and regains its copy of the
    // log.
    if (filter.erasedVersion() > 0 && store.getView().findAddress(site.siteId()) == null) {
      skipEarlierLog(snapshot, clock);
    }
    SnapshotExchange.storeErasure(store, filter, /* acceptsEarlierVersion= */ false);
    if (!site.role().isDepot()) {
      SnapshotShrinker.shrinkSnapshot(
          snapshot, site.siteId(), SyncSettings.DEFAULT.deviceHistoryMillis(), clock);
    }
    SnapshotInstaller.createDatabase(layout, snapshot, store, clock, this::initializeReplica);
    store.close();
    return setup.commitSite(identity, clock);
  }

  private void initializeReplica(Replica replica) {
    OmittedBlocks.writeJoinVersion(store, replica.getSchema().getVersion());
    if (replica.getSchema().getVersion() < store.getView().getSchemaVersion()) {
      // The digest can cover blocks of the pending migrations. Without it, the next sync gets them.
      OmittedBlocks.writeDigest(store, 0);
    }
    if (options.pin() != null) {
      checkPin(
          replica.getSchema().findCompatibleVersion(options.pin()),
          replica.getSchema().getVersion());
      replica.getSchema().pinApplication(options.pin());
    }
    if (options.snapshotFile() == null) {
      replica.getOutbox().recordClockAccepted(0); // A depot checks the clock before a download.
    }
  }

  /** Otherwise the first sync would drop their table, and then verify the schema again. */
  private void moveRangesToLog(Path snapshot, Clock clock) {
    try (StreamLog log = StreamLog.open(layout.getLogFile(), clock);
        Database database = Database.open(snapshot, clock)) {
      log.callInTransaction(
          () -> {
            SnapshotRanges.importRanges(snapshot, log);
            return true;
          });
      SnapshotRanges.deleteRanges(database);
    }
  }

  /** A new depot would otherwise fetch the edits that wrote dropped values from its neighbors. */
  private void skipEarlierLog(Path snapshot, Clock clock) {
    try (StreamLog log = StreamLog.open(layout.getLogFile(), clock);
        Database database = Database.openReadOnly(snapshot)) {
      List<StreamHead> heads =
          new AppliedBatches(database).getVector().listHeadsAhead(log.getHeads());
      log.callInTransaction(
          () -> {
            heads.forEach(log::skipStream);
            return true;
          });
    }
  }

  private static void checkPin(int pin, int snapshotVersion) {
    if (pin < snapshotVersion) {
      throw new SynclineException(
          Text.format(
              "cannot pin to version %1$d: the snapshot is at version %2$d and migrations are not reversible; pin to that version, or join with --snapshot and a file written at version %1$d or earlier",
              pin, snapshotVersion));
    }
  }
}
