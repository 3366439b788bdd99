package io.syncline.sync.connection;

import io.syncline.core.migration.Publication;
import io.syncline.core.partition.Subscription;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.SkippedPredecessor;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.enrollment.ResidualBlock;
import io.syncline.sync.enrollment.SiteIdBlocks;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.security.SiteIdentity;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
   * Enrolls all of {@code requests} or none. It needs the voters only to reserve more site ids:
   * past the first 8,190 sites, and after a restore.
   */
  public CompletableFuture<List<CredentialsFile>> enrollSites(
      List<EnrollmentRequest> requests,
      List<Address> depotAddresses,
      Consumer<List<CredentialsFile>> beforeCommit) {
    List<Address> addresses = List.copyOf(depotAddresses);
    return runOperation(
        (service, incarnation) ->
            reserveSiteIds(service, incarnation, requests)
                .thenCompose(
                    unused ->
                        service.submitTask(
                            () ->
                                authority.enrollSites(
                                    requests, addresses, incarnation, beforeCommit))));
  }

  /**
   * Reserves {@code publication} on the voters, which first store its {@code residualBlocks},
   * stores it and sends it to the reachable depots.
   */
  public CompletableFuture<Void> publishMigrations(
      Publication publication, Iterator<ResidualBlock> residualBlocks) {
    return runOperation(
        (service, incarnation) ->
            new ChainPublisher(service, authority, incarnation)
                .publishChange(new MigrationChange(store, publication, residualBlocks)));
  }

  /**
   * Fetches the records of the voters and some other depots, which a restored headquarters may
   * lack.
   */
  public CompletableFuture<Integer> exchangeRecords() {
    return runOperation(
        (service, incarnation) ->
            spreadRecords(service, DepotSessions::connectDepots).thenApply(Set::size));
  }

  /** Fails if a restore or a rollback may have lost chain entries; see {@code RollbackGuard}. */
  public CompletableFuture<Void> checkChainIsCurrent() {
    return runOperation((service, incarnation) -> ChainPublisher.confirmChain(service));
  }

  /** Makes {@link #checkChainIsCurrent} succeed on the operator's word. */
  public CompletableFuture<Boolean> assumeChainIsCurrent() {
    return runOperation(
        (service, incarnation) ->
            service.submitTask(
                () -> {
                  service.createGuard().assumeConfirmed();
                  return true;
                }));
  }

  /**
   * Revokes a site. It first fetches the depots' records, because a restored headquarters may not
   * know which site has the name. Completes with the number of other depots that have stored the
   * record.
   */
  public CompletableFuture<Integer> revokeSite(
      String name, OptionalInt siteId, boolean isKeyDestroyed) {
    return fetchStoreAndSpread(() -> authority.revokeSite(name, siteId, isKeyDestroyed));
  }

  /** Adds partitions to the fleet. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> addPartitions(List<String> names) {
    return fetchStoreAndSpread(() -> authority.addPartitions(names));
  }

  /** Replaces the subscription of the device {@code name}. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> subscribeDevice(String name, Subscription subscription) {
    return fetchStoreAndSpread(() -> authority.subscribeDevice(name, subscription));
  }

  private CompletableFuture<Integer> fetchStoreAndSpread(Supplier<?> task) {
    return runOperation(
            (service, incarnation) -> spreadRecords(service, DepotSessions::connectAllDepots))
        .thenCompose(unused -> storeAndSpread(task));
  }

  /** Declares a batch lost. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> skipPredecessor(SkippedPredecessor skipped) {
    return storeAndSpread(() -> authority.skipPredecessor(skipped));
  }

  /** Raises the fleet to the highest feature level. Completes like {@link #revokeSite}. */
  public CompletableFuture<Integer> raiseFeatureLevel() {
    return storeAndSpread(authority::raiseFeatureLevel);
  }

  private CompletableFuture<Integer> storeAndSpread(Supplier<?> task) {
    return runOperation(
        (service, incarnation) ->
            service
                .submitTask(task)
                .thenCompose(unused -> spreadRecords(service, DepotSessions::connectAllDepots))
                .thenApply(
                    siteIds ->
                        (int)
                            siteIds.stream()
                                .filter(siteId -> siteId != SiteIdentity.HEADQUARTERS_SITE_ID)
                                .count()));
  }

  private static CompletableFuture<Set<Integer>> spreadRecords(
      ControlService service,
      BiFunction<DepotSessions, BooleanSupplier, CompletableFuture<Void>> connector) {
    DepotSessions sessions = new DepotSessions(service);
    return connector
        .apply(sessions, () -> !sessions.getReachableDepotIds().isEmpty())
        .thenCompose(
            unused ->
                sessions.flushRecords(
                    siteIds -> !Collections.disjoint(siteIds, sessions.getReachableDepotIds())));
  }

  private CompletableFuture<Void> reserveSiteIds(
      ControlService service, long incarnation, List<EnrollmentRequest> requests) {
    ChainPublisher.Change reservation =
        (entry, view) -> {
          authority.checkNames(requests, view);

          int missingCount = requests.size() - authority.findFreeIds(entry).cardinality();
          SiteIdBlocks.reserveBlocks(entry, missingCount, environment.getRandom());
          return missingCount > 0;
        };
    return service
        .submitTask(() -> needsReservation(service, incarnation, requests.size()))
        .thenCompose(
            isNeeded ->
                !isNeeded
                    ? CompletableFuture.completedFuture(null)
                    : new ChainPublisher(service, authority, incarnation)
                        .publishChange(reservation));
  }

  /** Without voters, a copy that may lack chain entries enrolls without a reservation. */
  private boolean needsReservation(ControlService service, long incarnation, int siteCount) {
    FleetView view = store.getView();
    boolean canReserve = !view.getVoterIds().isEmpty() || service.createGuard().isOwnHead(view);
    return canReserve
        && authority.findFreeIds(Authority.draftNextEntry(view, incarnation)).cardinality()
            < siteCount;
  }

  private <T> CompletableFuture<T> runOperation(
      BiFunction<ControlService, Long, CompletableFuture<T>> operation) {
    ControlService service = new ControlService(environment, store);
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                service
                    .checkNoOtherCopyServes()
                    .thenCompose(unused -> service.submitTask(authority::beginOperation))
                    .thenCompose(incarnation -> operation.apply(service, incarnation))
                    .whenComplete((result, failure) -> service.close()));
  }
}
