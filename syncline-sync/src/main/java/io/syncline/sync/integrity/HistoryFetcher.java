package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the held batches that are older than the site's horizon, by fetching the clocks of their
 * rows from a depot with a longer history. Confined to the event loop.
 */
public final class HistoryFetcher {
  /** How to apply late edits whose row clocks headquarters has lost. Their author has kept them. */
  public static final String LOST_HISTORY_REMEDY =
      "sync the edits' author, run 'syncline snapshot DIR FILE' there and 'syncline recover DIR FILE' at headquarters; or restore a backup of headquarters";

  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryFetcher.class);
  private static final int MAX_SOURCE_COUNT = 4;

  /** How often the same batches can be restored from one source without applying. */
  private static final int MAX_REPEAT_COUNT = 3;

  private static final int RETRIES_PER_HEARTBEAT = 4;
  private static final int MAX_RETRY_COUNT = 10 * RETRIES_PER_HEARTBEAT;
  private static final int FAILURE_DELAY_HEARTBEAT_COUNT = 10;

  private final NodeServices services;
  private final @Nullable Address preferredAddress;
  private final LostWriteFetcher lostWriteFetcher;
  private CompletableFuture<Optional<String>> run =
      CompletableFuture.completedFuture(Optional.empty());
  private @Nullable ComparisonConnection connection;
  private Optional<String> loggedProblem = Optional.empty();
  private @Nullable BooleanSupplier pullRestarter;
  private @Nullable HistoryRestoration unfinishedRestoration;

  /** The batches that awaited clocks when the run began. Further ones can arrive without end. */
  private Set<Hash> initialHashes = Set.of();

  private Optional<String> problem = Optional.empty();
  private int skippedHeartbeatCount;
  private Set<Hash> remainingHashes = Set.of();
  private int repeatCount;
  private boolean isClosed;
  private boolean isMigrationOnly;
  private boolean isHeadquartersQueried;
  private boolean isSnapshotNeeded;
  private Set<Hash> retriedHashes = Set.of();

  /** Not 0 while queries ask for the base of this schema version. */
  private int pinnedVersion;

  /** Asks {@code preferredAddress} first, then headquarters, then other depots. */
  public HistoryFetcher(NodeServices services, @Nullable Address preferredAddress) {
    this.services = services;
    this.preferredAddress = preferredAddress;
    lostWriteFetcher = new LostWriteFetcher(services);
  }

  /**
   * For a connection that receives no further edits: {@code restarter} is called when a source has
   * edits that must arrive first. It returns whether it has ended the session in order to pull
   * again.
   */
  public void setPullRestarter(BooleanSupplier restarter) {
    pullRestarter = restarter;
  }

  /** Continues the work of the round's previous session, so that one further pull suffices. */
  public void continueFrom(HistoryFetcher previous) {
    unfinishedRestoration = previous.unfinishedRestoration;
    initialHashes = previous.initialHashes;
  }

  /**
   * Completes with empty once the batches that await clocks now have them, and otherwise with the
   * cause.
   */
  public CompletableFuture<Optional<String>> applyLateBatches() {
    if (run.isDone()) {
      run =
          listAwaitingHashes()
              .thenCompose(this::startRun)
              .thenCompose(this::retryPostponedBatches)
              .thenCompose(this::fetchLostWrites)
              .thenApply(this::finishRun);
    }
    return run;
  }

  /** Like {@link #applyLateBatches}, but restores only the clocks that pending migrations await. */
  public CompletableFuture<Optional<String>> applyLateMigrations() {
    isMigrationOnly = true;
    return applyLateBatches().whenComplete((result, failure) -> isMigrationOnly = false);
  }

  /** Returns the result of the last {@link #applyLateBatches} that has completed. */
  public Optional<String> getProblem() {
    return problem;
  }

  /**
   * Returns whether headquarters has merged the awaiting batches, and no source has their clocks.
   */
  public boolean needsSnapshot() {
    return isSnapshotNeeded && problem.isPresent();
  }

  /** Call once per heartbeat while the site stays connected. */
  public void runHeartbeat() {
    if (skippedHeartbeatCount > 0) {
      skippedHeartbeatCount--;
    } else if (run.isDone()) {
      Futures.handleOutcome(
          applyLateBatches(),
          this::logProblem,
          failure -> logProblem(Optional.of("cannot restore row clocks: " + failure.getMessage())));
    }
  }

  public void close() {
    isClosed = true;
    lostWriteFetcher.close();
    if (connection != null) {
      connection.close();
    }
  }

  private CompletableFuture<Optional<String>> startRun(Set<Hash> hashes) {
    if (hashes.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    initialHashes = initialHashes.isEmpty() ? hashes : initialHashes;
    return fetchFromSources(listSources(), new ArrayList<>());
  }

  /**
   * A pinned site postpones a batch whose deciding timestamp a later schema version has dropped or
   * replaced. Only a base at headquarters can still have it.
   */
  private CompletableFuture<Optional<String>> retryPostponedBatches(Optional<String> result) {
    int version = services.getApplier().getSchemaVersion();
    FleetView view = services.getControl().getView();
    Address address = view.findAddress(SiteIdentity.HEADQUARTERS_SITE_ID);
    if (result.isPresent()
        || isMigrationOnly
        || isClosed
        || address == null
        || version >= view.getSchemaVersion()) {
      return CompletableFuture.completedFuture(result);
    }
    return listPostponedHashes(version)
        .thenCompose(
            hashes ->
                retriedHashes.containsAll(hashes)
                    ? CompletableFuture.completedFuture(result)
                    : fetchFromBase(address, version, hashes));
  }

  /** Ends with an ordinary run, which postpones again whatever the base has not decided. */
  private CompletableFuture<Optional<String>> fetchFromBase(
      Address address, int version, Set<Hash> hashes) {
    retriedHashes = hashes;
    initialHashes = hashes;
    pinnedVersion = version;
    return services
        .getReplica()
        .execute(
            replica ->
                new QuarantinedBatchStore(replica.getDatabase()).resumePostponedBatches(version))
        .thenCompose(unused -> fetchFromSources(List.of(address), new ArrayList<>()))
        .whenComplete((unused, failure) -> pinnedVersion = 0)
        .thenCompose(unused -> listAwaitingHashes())
        .thenCompose(this::startRun);
  }

  private CompletableFuture<Set<Hash>> listPostponedHashes(int version) {
    return services
        .getReplica()
        .submit(
            replica ->
                new QuarantinedBatchStore(replica.getDatabase()).listPostponedHashes(version));
  }

  private CompletableFuture<Optional<String>> fetchLostWrites(Optional<String> result) {
    return isMigrationOnly
        ? CompletableFuture.completedFuture(result)
        : lostWriteFetcher.fetchIfDue(this::listSources).thenApply(unused -> result);
  }

  private Optional<String> finishRun(Optional<String> result) {
    if (!isClosed) {
      initialHashes = Set.of();
    }
    problem = result;
    return result;
  }

  private CompletableFuture<Set<Hash>> listAwaitingHashes() {
    boolean includesAll = !isMigrationOnly;
    return services
        .getReplica()
        .submit(
            replica -> {
              HistoryRestoration restoration = createRestoration(replica);
              return includesAll || restoration.isNeededByMigration()
                  ? restoration.listAwaitingHashes()
                  : Set.of();
            });
  }

  private boolean containsInitialBatch(Set<Hash> hashes) {
    return !Collections.disjoint(hashes, initialHashes);
  }

  private static HistoryRestoration createRestoration(Replica replica) {
    return new HistoryRestoration(replica.getDatabase(), replica.getSchema(), replica.getOutbox());
  }

  private List<Address> listSources() {
    List<DepotInfo> depots = new ArrayList<>(services.getControl().getView().listCoveringDepots());
    depots.removeIf(depot -> depot.identity().siteId() == services.getSiteId());
    Collections.shuffle(depots, new Random(services.getEnvironment().getRandom().nextLong()));
    depots.sort(Comparator.comparing(depot -> depot.identity().role() != Role.HEADQUARTERS));
    return Stream.concat(
            Stream.ofNullable(preferredAddress),
            depots.stream().flatMap(depot -> Stream.ofNullable(depot.address())))
        .distinct()
        .limit(MAX_SOURCE_COUNT)
        .toList();
  }

  private CompletableFuture<Optional<String>> fetchFromSources(
      List<Address> sources, List<String> failures) {
    if (sources.isEmpty() || isClosed) {
      return CompletableFuture.completedFuture(
          Optional.of(
              Text.format(
                  "received edits are older than the timestamps that this site keeps, so they stay in the quarantine until a depot sends their rows' timestamps; check that headquarters is reachable, and sync again (%s)",
                  failures.isEmpty() ? "no other depot serves" : String.join("; ", failures))));
    }
    ComparisonConnection opened = new ComparisonConnection(services, sources.get(0));
    connection = opened;
    isHeadquartersQueried =
        sources
            .get(0)
            .equals(services.getControl().getView().findAddress(SiteIdentity.HEADQUARTERS_SITE_ID));
    return restoreBatches(opened)
        .whenComplete((unused, failure) -> opened.close())
        .thenApply(unused -> Optional.<String>empty())
        .exceptionallyCompose(
            failure -> {
              RuntimeException cause = Futures.unwrapFailure(failure);
              if (!(cause instanceof PostponedException)) {
                throw cause;
              }
              failures.add(sources.get(0) + ": " + cause.getMessage());
              return fetchFromSources(sources.subList(1, sources.size()), failures);
            });
  }

  /** Fails with {@link PostponedException} if {@code source} cannot serve every batch. */
  private CompletableFuture<Boolean> restoreBatches(ComparisonConnection source) {
    return services
        .getReplica()
        .submit(HistoryFetcher::createRestoration)
        .thenCompose(
            created -> {
              unfinishedRestoration = Objects.requireNonNullElse(unfinishedRestoration, created);
              return runQueries(source, unfinishedRestoration, MAX_RETRY_COUNT);
            });
  }

  /** On a live connection, the next heartbeat takes the batches that have arrived meanwhile. */
  private CompletableFuture<Boolean> restoreRemainingBatches(
      ComparisonConnection source, Set<Hash> hashes) {
    // A replay undoes the restoration of a batch whose required write this source cannot unblock.
    repeatCount = hashes.equals(remainingHashes) && !hashes.isEmpty() ? repeatCount + 1 : 0;
    remainingHashes = hashes;
    if (repeatCount >= MAX_REPEAT_COUNT) {
      repeatCount = 0;
      throw new PostponedException("it has later writes of their rows that this site still holds");
    }
    return containsInitialBatch(hashes)
            || ((isMigrationOnly || pullRestarter != null) && !hashes.isEmpty())
        ? restoreBatches(source)
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Boolean> runQueries(
      ComparisonConnection source, HistoryRestoration restoration, int retryCount) {
    return services
        .getReplica()
        .submit(replica -> ByteString.copyFrom(restoration.createQuery()))
        .thenCompose(
            query ->
                source.sendRequest(
                    ComparisonRequest.newBuilder()
                        .setHistoryQuery(query)
                        .setPinnedVersion(pinnedVersion)
                        .build()))
        .thenCompose(
            reply ->
                services
                    .getReplica()
                    .submit(
                        replica -> {
                          services
                              .getSite()
                              .applyMigrations(replica); // The handshake can have brought some.
                          return restoration.acceptReply(reply.getHistory().toByteArray());
                        }))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case COMPLETE ->
                      awaitReplay().thenCompose(hashes -> restoreRemainingBatches(source, hashes));
                  case INCOMPLETE -> runQueries(source, restoration, retryCount);
                  case NOT_SYNCHRONIZED ->
                      awaitRetry(retryCount)
                          .thenCompose(unused -> runQueries(source, restoration, retryCount - 1));
                  case AWAITING_EDITS ->
                      awaitReplay()
                          .thenCompose(
                              hashes -> awaitEdits(source, restoration, retryCount, hashes));
                  case SOURCE_COLLECTED, SOURCE_MERGED -> {
                    isSnapshotNeeded |=
                        outcome == HistoryRestoration.Outcome.SOURCE_MERGED
                            && isHeadquartersQueried;
                    throw new PostponedException(
                        "that depot has deleted those timestamps too; if it is headquarters, "
                            + LOST_HISTORY_REMEDY);
                  }
                });
  }

  private CompletableFuture<Boolean> awaitEdits(
      ComparisonConnection source,
      HistoryRestoration restoration,
      int retryCount,
      Set<Hash> awaitingHashes) {
    if (pullRestarter != null && pullRestarter.getAsBoolean()) {
      isClosed = true;
      throw new PostponedException("it has further edits");
    }
    return containsInitialBatch(awaitingHashes)
        ? awaitRetry(retryCount)
            .thenCompose(unused -> runQueries(source, restoration, retryCount - 1))
        : CompletableFuture.completedFuture(true);
  }

  /** Completes with the hashes of the batches that still await clocks. */
  private CompletableFuture<Set<Hash>> awaitReplay() {
    return services
        .getApplier()
        .awaitApplied(new VersionVector())
        .thenCompose(unused -> listAwaitingHashes());
  }

  private CompletableFuture<Boolean> awaitRetry(int retryCount) {
    if (retryCount == 0) {
      throw new PostponedException(
          "it and this site have not yet merged the same edits and migrations");
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    services
        .getEnvironment()
        .getEventLoop()
        .schedule(
            services.getSettings().heartbeatMillis() / RETRIES_PER_HEARTBEAT,
            () -> delay.complete(true));
    return delay;
  }

  private void logProblem(Optional<String> problem) {
    skippedHeartbeatCount = problem.isPresent() ? FAILURE_DELAY_HEARTBEAT_COUNT : 0;
    if (problem.isPresent() && loggedProblem.isEmpty() && !isClosed) {
      LOGGER.warn("{}", problem.get());
    }
    loggedProblem = problem;
  }
}
