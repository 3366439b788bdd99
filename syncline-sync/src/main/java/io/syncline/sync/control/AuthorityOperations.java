package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Migration;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * The commands of headquarters. Each opens its own connections, so it works whether or not a server
 * runs on the same directory. Callable from any thread.
 */
public final class AuthorityOperations {
  private final Environment environment;
  private final ControlStore store;
  private final Authority authority;

  /** Fails if {@code store} is not that of headquarters. */
  public AuthorityOperations(Environment environment, ControlStore store) {
    this.environment = environment;
    this.store = store;
    this.authority = new Authority(store, environment.getClock(), environment.getRandom());
  }

  /**
   * Enrols all of {@code requests} or none. It needs the voters only to reserve more site ids: past
   * the first 8,190 sites, and after a restore.
   */
  public CompletableFuture<List<CredentialsFile>> enrollSites(
      List<EnrolmentRequest> requests, List<Address> depotAddresses) {
    List<Address> addresses = List.copyOf(depotAddresses);
    return runOperation(
        (service, incarnation) ->
            reserveSiteIds(service, incarnation, requests)
                .thenCompose(
                    unused ->
                        service.submitTask(
                            () -> authority.enrollSites(requests, addresses, incarnation))));
  }

  /** Reserves {@code migration} on the voters, stores it and sends it to the reachable depots. */
  public CompletableFuture<Void> publishMigration(Migration migration) {
    return runOperation(
        (service, incarnation) ->
            new ChainPublisher(service, authority, incarnation)
                .publishChange((entry, view) -> addMigration(entry, migration)));
  }

  /** Fetches the records of the reachable depots, which a restored headquarters may lack. */
  public CompletableFuture<Integer> exchangeRecords() {
    return runOperation((service, incarnation) -> spreadRecords(service));
  }

  /**
   * Fails if this is a restored copy that nothing keeps from publishing a version a second time: it
   * has no voter, and it has depots that could be voters or no other site has returned its records.
   */
  public CompletableFuture<Void> checkChainIsCurrent() {
    return runOperation(
        (service, incarnation) ->
            service
                .submitTask(() -> isChainCurrent(incarnation))
                .thenAccept(
                    isCurrent -> {
                      if (!isCurrent) {
                        throw new SynclineException(
                            "this headquarters is a restored or copied directory without a voting depot, so it may lack published migrations; run 'syncline serve' until three depots (or all) have connected, and sync the site with the newest schema first, or pass --assume-current if no site has a newer one");
                      }
                    }));
  }

  /** Revokes a site. Completes with the number of serving sites that have stored the record. */
  public CompletableFuture<Integer> revokeSite(String name, boolean isKeyDestroyed) {
    return storeAndSpread(() -> authority.revokeSite(name, isKeyDestroyed));
  }

  /** Declares a batch lost. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> skipPredecessor(SkippedPredecessor skipped) {
    return storeAndSpread(() -> authority.skipPredecessor(skipped));
  }

  private boolean isChainCurrent(long incarnation) {
    return store.callInTransaction(
        view ->
            !view.getVoterIds().isEmpty()
                || view.getChainHead().getIncarnation() == incarnation
                || (Quorum.countRequiredWitnesses(view, incarnation) == 0
                    && Incarnation.hasPeerContact(store)));
  }

  private CompletableFuture<Integer> storeAndSpread(Supplier<?> task) {
    return runOperation(
        (service, incarnation) ->
            service.submitTask(task).thenCompose(unused -> spreadRecords(service)));
  }

  private static CompletableFuture<Integer> spreadRecords(ControlService service) {
    DepotSessions sessions = new DepotSessions(service);
    return sessions
        .connectDepots(() -> !sessions.getReachableDepotIds().isEmpty())
        .thenCompose(unused -> sessions.flushRecords(siteIds -> !siteIds.isEmpty()))
        .thenApply(Set::size);
  }

  private CompletableFuture<Void> reserveSiteIds(
      ControlService service, long incarnation, List<EnrolmentRequest> requests) {
    ChainPublisher.Change reservation =
        (entry, view) -> {
          authority.checkNames(requests, view);
          if (entry.getVoterIdsCount() == 0
              && view.getChainHead().getIncarnation() != incarnation) {
            return false; // A restored headquarters without voters enrols without a reservation.
          }
          int missingCount = requests.size() - authority.findFreeIds(entry).cardinality();
          SiteIdBlocks.reserveBlocks(entry, missingCount, environment.getRandom());
          return missingCount > 0;
        };
    return service
        .submitTask(
            () -> authority.findFreeIds(Authority.draftNextEntry(store.getView(), incarnation)))
        .thenCompose(
            freeIds ->
                freeIds.cardinality() >= requests.size()
                    ? CompletableFuture.completedFuture(null)
                    : new ChainPublisher(service, authority, incarnation)
                        .publishChange(reservation));
  }

  private boolean addMigration(ChainEntry.Builder entry, Migration migration) {
    int version = migration.getVersion();
    if (version == entry.getSchemaVersion() + 1) {
      Authority.setMigration(entry, migration);
      return true;
    }
    if (version > entry.getSchemaVersion()) {
      throw new SynclineException(
          "cannot publish %s at schema version %d; publish version %d first"
              .formatted(migration, entry.getSchemaVersion(), entry.getSchemaVersion() + 1));
    }
    Migration published = store.listMigrations(version - 1).get(0);
    if (!published.getHash().equals(migration.getHash())) {
      throw new SynclineException(
          ("cannot publish %s: an earlier attempt or another copy of headquarters has published"
                  + " version %d as %s. Run migrate again to plan on top of it")
              .formatted(migration, version, published));
    }
    return false;
  }

  private <T> CompletableFuture<T> runOperation(
      BiFunction<ControlService, Long, CompletableFuture<T>> operation) {
    ControlService service = new ControlService(environment, store);
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                service
                    .submitTask(authority::beginOperation)
                    .thenCompose(incarnation -> operation.apply(service, incarnation))
                    .whenComplete((result, failure) -> service.close()));
  }
}
