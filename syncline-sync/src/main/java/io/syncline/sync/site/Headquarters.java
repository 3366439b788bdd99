package io.syncline.sync.site;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.partition.Partitions;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.control.SkippedPredecessor;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.enrollment.ResidualBlock;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.wire.ClockProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Creates a fleet, and runs the commands that need its authority key. Thread-safe. */
public final class Headquarters {
  private static final int MAX_BASE_ATTEMPT_COUNT = 10;
  private static final long BASE_RETRY_MILLIS = 250;

  private final Environment environment;
  private final Site site;
  private final AuthorityOperations operations;

  /** Fails if {@code site} is not headquarters. */
  public Headquarters(Environment environment, Site site) {
    this.environment = environment;
    this.site = site;
    this.operations = new AuthorityOperations(environment, site.getControlStore());
  }

  /** Creates a fleet at version 0, or at version 1 with the content of {@code adoptedFile}. */
  public static Site createFleet(
      Path directory,
      String name,
      @Nullable Path adoptedFile,
      Clock clock,
      RandomGenerator random) {
    return adoptOrCreateFleet(
        directory,
        name,
        adoptedFile == null ? null : new Adoption.Request(adoptedFile, 1, List.of()),
        clock,
        random);
  }

  /** Creates a fleet from the database that {@code adoption} names, or at version 0. */
  public static Site adoptOrCreateFleet(
      Path directory,
      String name,
      Adoption.@Nullable Request adoption,
      Clock clock,
      RandomGenerator random) {
    return adoptOrCreateFleet(
        directory,
        name,
        adoption,
        adoption == null ? null : adoption.partitionColumn(),
        clock,
        random);
  }

  /**
   * Also takes the {@code partitionColumn} of a fleet at version 0. It must equal that of {@code
   * adoption}.
   */
  public static Site adoptOrCreateFleet(
      Path directory,
      String name,
      Adoption.@Nullable Request adoption,
      @Nullable String partitionColumn,
      Clock clock,
      RandomGenerator random) {
    CredentialsFile identity = Authority.generateFleetKeys(name, clock, random);
    try (SiteSetup setup = SiteSetup.beginSetup(directory)) {
      Path databaseFile = setup.getLayout().getDatabaseFile();
      List<Migration> migrations =
          adoption == null ? List.of() : Adoption.adoptDatabase(adoption, databaseFile, clock);
      try (Replica replica =
          Replica.create(databaseFile, SiteIdentity.HEADQUARTERS_SITE_ID, clock)) {
        PartitionStore partitions = new PartitionStore(replica.getDatabase());
        if (partitionColumn != null) {
          partitions.enablePartitions(partitionColumn);
        }
        applyMigrations(replica.getSchema(), migrations);
        partitions.addNames(
            PartitionStore.readUsedNames(replica.getDatabase(), replica.getSchema().getCatalog()));
      }
      try (ControlStore store =
          ControlStore.open(setup.getLayout().getControlFile(), identity, clock)) {
        try (Replica replica = Replica.open(databaseFile, clock)) {
          Authority.startChain(
              store, migrations, new PartitionStore(replica.getDatabase()), clock, random);
          new FleetIdentity(store).checkReplica(replica);
        }
      }
      return setup.commitSite(identity, clock);
    }
  }

  /** Enrolls all of {@code requests} or none, and returns their credentials in the same order. */
  public CompletableFuture<List<CredentialsFile>> enrollSites(
      List<EnrollmentRequest> requests, List<Address> depotAddresses) {
    return operations.enrollSites(requests, depotAddresses, files -> {});
  }

  /**
   * Like {@link #enrollSites}, but blocks and passes the credentials to {@code writer}. If that
   * does not return, a call with equal {@code requests} passes it the same credentials.
   */
  public void enrollSitesDurably(
      List<EnrollmentRequest> requests, Consumer<List<CredentialsFile>> writer) throws IOException {
    try (PendingEnrollment pending = new PendingEnrollment(site, requests)) {
      writer.accept(
          pending
              .findCredentials()
              .orElseGet(
                  () ->
                      Futures.awaitResult(
                          operations.enrollSites(requests, List.of(), pending::storeCredentials))));
      pending.deleteCredentials();
    }
  }

  /** Publishes {@code migration} alone. */
  public CompletableFuture<Void> publishMigration(Migration migration) {
    return publishMigrations(List.of(migration));
  }

  /**
   * Reserves all of {@code migrations} or none on the voters, stores them and sends them to the
   * reachable depots. The caller then applies them through {@link Site#applyMigrations}. Their
   * residual blocks must be staged in {@code data.db}.
   */
  public CompletableFuture<Void> publishMigrations(List<Migration> migrations) {
    Publication publication = new Publication(migrations);
    return environment
        .getEventLoop()
        .startOperation(() -> writeBase(environment.createWorker("base"), MAX_BASE_ATTEMPT_COUNT))
        .exceptionally(
            failure -> {
              LoggerFactory.getLogger(Headquarters.class)
                  .warn(
                      "cannot keep a snapshot of the present schema version, so a pinned site may have to raise its pin to be rebuilt: {}",
                      Futures.unwrapFailure(failure).getMessage());
              return false;
            })
        .thenCompose(unused -> publishRecords(migrations, publication));
  }

  /** Repeats the attempt until a running server has sealed the edits of headquarters. */
  private CompletableFuture<Boolean> writeBase(Worker worker, int attemptCount) {
    return worker
        .submit(new MigrationBases(site)::tryWriteBase)
        .thenCompose(
            isWritten -> {
              if (isWritten) {
                return CompletableFuture.completedFuture(true);
              } else if (attemptCount == 1) {
                throw new SynclineException(
                    "headquarters has edits that 'syncline serve' has not sent");
              }
              CompletableFuture<Boolean> delay = new CompletableFuture<>();
              environment.getEventLoop().schedule(BASE_RETRY_MILLIS, () -> delay.complete(true));
              return delay.thenCompose(unused -> writeBase(worker, attemptCount - 1));
            });
  }

  private CompletableFuture<Void> publishRecords(
      List<Migration> migrations, Publication publication) {
    List<Supplier<ResidualBlock>> blockReaders = new ArrayList<>();
    for (Migration migration : migrations) {
      ResidualEffects effects = migration.getResidualEffects();
      for (ResidualBatch batch : effects.batches()) {
        batch
            .blockHashes()
            .forEach(
                hash ->
                    blockReaders.add(
                        () -> readStagedBlock(migration, hash, batch.getPartitionId())));
      }
      // A recipe can have values of any partition.
      int recipePartitionId =
          migration.getCatalog().isPartitioned()
              ? PartitionRecords.FULL_COPY_ID
              : Partitions.SHARED_ID;
      effects
          .recipeBlockHashes()
          .forEach(
              hash -> blockReaders.add(() -> readStagedBlock(migration, hash, recipePartitionId)));
    }
    Iterator<ResidualBlock> blocks = blockReaders.stream().map(Supplier::get).iterator();
    if (blockReaders.isEmpty()) {
      return operations.publishMigrations(publication, blocks);
    }
    // Publishing makes the timestamps of the residual batches final, as a seal does.
    return ClockProbe.checkClock(environment, site.getControlStore())
        .thenCompose(
            unused -> {
              migrations.forEach(this::checkCreationTime);
              return operations.publishMigrations(publication, blocks);
            });
  }

  private void checkCreationTime(Migration migration) {
    if (migration.getHeader().createdAtMillis()
        > site.getClock().getEpochMillis() + Clock.MAX_SKEW_MILLIS) {
      throw new SynclineException(
          "the clock was set back after "
              + migration
              + " was planned; nothing was published. Run migrate again");
    }
  }

  private ResidualBlock readStagedBlock(Migration migration, Hash blockHash, int partitionId) {
    try (Database database = Database.openReadOnly(site.getDatabaseFile())) {
      return new ResidualBlock(
          partitionId,
          ByteString.copyFrom(
              ResidualBatch.readBlock(
                  hash -> new ResidualBlocks(database).findBlock(migration, hash), blockHash)));
    }
  }

  /**
   * Fetches what the reachable depots know, so that a restored headquarters plans on the fleet's
   * real schema. Completes with the number of serving sites that answered.
   */
  public CompletableFuture<Integer> exchangeRecords() {
    return operations.exchangeRecords();
  }

  /**
   * States that no site has a publication that this headquarters lacks, so that it publishes
   * without their confirmation. If that is false, the fleet splits.
   */
  public CompletableFuture<Boolean> assumeChainIsCurrent() {
    return operations.assumeChainIsCurrent();
  }

  /** Fails, as a publication would, if a restore or a rollback may have lost earlier ones. */
  public CompletableFuture<Void> checkChainIsCurrent() {
    return operations.checkChainIsCurrent();
  }

  /** Revokes a site. Completes with the number of serving sites that have stored the record. */
  public CompletableFuture<Integer> revokeSite(String name) {
    return revokeSite(name, OptionalInt.empty(), false);
  }

  /**
   * Revokes a site. A present {@code siteId} selects one of the sites that have had the name. If
   * {@code isKeyDestroyed}, devices still relay the ranges of that depot, and do not rebuild their
   * replicas.
   */
  public CompletableFuture<Integer> revokeSite(
      String name, OptionalInt siteId, boolean isKeyDestroyed) {
    return operations.revokeSite(name, siteId, isKeyDestroyed);
  }

  /** Declares a batch lost, so that its successors apply. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> skipPredecessor(int siteId, Hash batchHash) {
    return operations.skipPredecessor(new SkippedPredecessor(siteId, batchHash));
  }

  private static void applyMigrations(ReplicaSchema schema, List<Migration> migrations) {
    migrations.forEach(schema::addMigration);
    schema.applyPendingMigrations();
    Optional<String> failure = schema.getMigrationFailure();
    if (failure.isPresent()) {
      throw new SynclineException("cannot adopt the database: " + failure.get());
    }
  }
}
