package io.syncline.sync.bootstrap;

import io.syncline.core.util.Text;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.ClockProbe;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Downloads the control records and a snapshot from the first depot that serves them. A depot whose
 * transfer broke after making progress is tried again. Confined to the event loop.
 */
public final class SnapshotFetcher {
  private static final int MAX_REPORTED_FAILURE_COUNT = 5;
  private static final int MAX_RETRY_COUNT = 3;
  private static final long INITIAL_BUILD_TIMEOUT_MILLIS = 20_000;

  private final Environment environment;
  private final ControlService service;
  private final Supplier<List<Address>> addressSource;
  private final boolean requiresCorrectClock;
  private final Path target;
  private final TransferProgress progress;
  private final Map<Address, RuntimeException> failures = new LinkedHashMap<>();

  /** The depots that broke a transfer or exceeded the build timeout. They are tried again last. */
  private final Set<Address> deferredAddresses = new LinkedHashSet<>();

  private long buildTimeoutMillis = INITIAL_BUILD_TIMEOUT_MILLIS;
  private EventLoop.Timer buildTimer = () -> {};

  /** Negative until the first manifest, which counts as progress. */
  private long mostDoneByteCount = -1;

  /** Counts the broken transfers since the last progress. */
  private int retryCount;

  private boolean isFresh;
  private int maxSchemaVersion;
  private boolean requiresClockMeasurement;

  /** The result of the latest clock probe. */
  private Optional<ClockSkewException> clockRefusal = Optional.empty();

  SnapshotFetcher(
      Environment environment,
      ControlService service,
      Supplier<List<Address>> addressSource,
      boolean requiresCorrectClock,
      Path target,
      TransferProgress progress) {
    this.environment = environment;
    this.service = service;
    this.addressSource = addressSource;
    this.requiresCorrectClock = requiresCorrectClock;
    this.target = target;
    this.progress = progress;
  }

  /** Downloads a snapshot from the first depot that serves one. Callable from any thread. */
  public static CompletableFuture<Path> downloadSnapshot(
      Environment environment, Site site, TransferProgress progress) {
    return downloadSnapshot(
        environment, site, progress, /* isFresh= */ false, /* requiresCorrectClock= */ true);
  }

  /**
   * Callable from any thread.
   *
   * @param isFresh see {@link #setFresh}
   * @param requiresCorrectClock whether to skip a depot that refuses this site's clock
   */
  public static CompletableFuture<Path> downloadSnapshot(
      Environment environment,
      Site site,
      TransferProgress progress,
      boolean isFresh,
      boolean requiresCorrectClock) {
    Path target = site.getSnapshotDownloadFile();
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                createFetcher(
                        environment, site.getControlStore(), requiresCorrectClock, target, progress)
                    .setFresh(isFresh)
                    .fetchAndClose());
  }

  /** Completes with whether a depot answers {@code site}. Callable from any thread. */
  public static CompletableFuture<Boolean> isAnyDepotReachable(Environment environment, Site site) {
    return environment
        .getEventLoop()
        .startOperation(
            () -> {
              ControlService service = new ControlService(environment, site.getControlStore());
              return site.getDepotAddresses().stream()
                  .map(
                      address ->
                          service
                              .openSession(address)
                              .handle(
                                  (connection, failure) ->
                                      failure == null
                                          || !(Futures.unwrapFailure(failure)
                                              instanceof TransportException)))
                  .reduce(
                      CompletableFuture.completedFuture(false),
                      (left, right) -> left.thenCombine(right, Boolean::logicalOr))
                  .whenComplete((isReachable, failure) -> service.close());
            });
  }

  /** Downloads through a control service of its own, from the depots that {@code store} knows. */
  static CompletableFuture<Path> fetchSnapshot(
      Environment environment, ControlStore store, Path target, TransferProgress progress) {
    return createFetcher(environment, store, /* requiresCorrectClock= */ true, target, progress)
        .fetchAndClose();
  }

  private static SnapshotFetcher createFetcher(
      Environment environment,
      ControlStore store,
      boolean requiresCorrectClock,
      Path target,
      TransferProgress progress) {
    return new SnapshotFetcher(
        environment,
        new ControlService(environment, store),
        store::getServerAddresses,
        requiresCorrectClock,
        target,
        progress);
  }

  private CompletableFuture<Path> fetchAndClose() {
    return tryNextDepot().whenComplete((file, failure) -> service.close());
  }

  /** Downloads a snapshot of at most {@code maxSchemaVersion} from one of {@code addresses}. */
  public static CompletableFuture<Path> fetchPinnedSnapshot(
      NodeServices services,
      List<Address> addresses,
      int maxSchemaVersion,
      TransferProgress progress) {
    return new SnapshotFetcher(
            services.getEnvironment(),
            services.getControl(),
            () -> addresses,
            /* requiresCorrectClock= */ false,
            services.getSite().getSnapshotDownloadFile(),
            progress)
        .setMaxSchemaVersion(maxSchemaVersion)
        .tryNextDepot();
  }

  /** Sets the newest usable schema version; 0 accepts any. */
  SnapshotFetcher setMaxSchemaVersion(int version) {
    maxSchemaVersion = version;
    return this;
  }

  SnapshotFetcher setBuildTimeoutMillis(long timeoutMillis) {
    buildTimeoutMillis = timeoutMillis;
    return this;
  }

  /** Sets whether a download that is not resumed makes the depot build a new snapshot. */
  SnapshotFetcher setFresh(boolean isFresh) {
    this.isFresh = isFresh;
    return this;
  }

  /** Sets whether to skip a depot that refuses this site's clock while its own is unconfirmed. */
  SnapshotFetcher setRequiresClockMeasurement(boolean isRequired) {
    requiresClockMeasurement = isRequired;
    return this;
  }

  /** Returns the refusal of this site's clock by the depot that has sent the snapshot. */
  Optional<ClockSkewException> findClockRefusal() {
    return clockRefusal;
  }

  CompletableFuture<Path> tryNextDepot() {
    List<Address> addresses = new ArrayList<>(addressSource.get());
    addresses.removeAll(deferredAddresses);
    addresses.addAll(deferredAddresses);
    addresses.removeAll(failures.keySet());
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(summarizeFailures());
    }
    Address address = addresses.get(0);
    long initialByteCount = mostDoneByteCount;
    long initialTimeoutMillis = buildTimeoutMillis;
    CompletableFuture<Boolean> opened = new CompletableFuture<>();
    return ClockProbe.sendProbe(environment, service, address)
        .thenCompose(
            refusal -> {
              clockRefusal = refusal;
              return refusal.isPresent()
                      && (requiresCorrectClock
                          || (requiresClockMeasurement
                              && refusal.get().getEventKind().isUnconfirmed()))
                  ? CompletableFuture.<Connection>failedFuture(refusal.get())
                  : service.openSession(address);
            })
        .thenCompose(
            connection -> {
              opened.complete(true);
              return downloadFrom(address, connection);
            })
        .exceptionallyCompose(
            failure -> {
              RuntimeException cause = Futures.unwrapFailure(failure);
              if (!(cause instanceof TransportException || cause instanceof ClockSkewException)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (mostDoneByteCount > initialByteCount
                  || buildTimeoutMillis > initialTimeoutMillis) {
                retryCount = 0;
              } else if ((opened.isDone() || mostDoneByteCount >= 0)
                  && retryCount++ < MAX_RETRY_COUNT) {
                deferAddress(address);
              } else {
                failures.put(address, cause);
              }
              return tryNextDepot();
            });
  }

  /** A depot cannot build a snapshot while an application holds its write lock. */
  private void startBuildTimer(Address address, Connection connection) {
    buildTimer =
        environment
            .getEventLoop()
            .schedule(buildTimeoutMillis, () -> handleBuildTimeout(address, connection));
  }

  /** The address of another depot can arrive at any time while {@code connection} is open. */
  private void handleBuildTimeout(Address address, Connection connection) {
    if (addressSource.get().stream()
        .anyMatch(other -> !other.equals(address) && !failures.containsKey(other))) {
      buildTimeoutMillis *= 2;
      deferAddress(address);
      connection.close();
    } else {
      startBuildTimer(address, connection);
    }
  }

  private CompletableFuture<Path> downloadFrom(Address address, Connection connection) {
    startBuildTimer(address, connection);
    ManifestRequest request =
        ManifestRequest.newBuilder()
            .setIsFresh(isFresh && !Files.exists(target))
            .setMaxSchemaVersion(maxSchemaVersion)
            .build();
    return SnapshotExchange.of(connection)
        .startDownload(target, this::recordProgress, request)
        .whenComplete(
            (file, failure) -> {
              buildTimer.cancel();
              connection.close();
            });
  }

  private void deferAddress(Address address) {
    deferredAddresses.remove(address);
    deferredAddresses.add(address);
  }

  private void recordProgress(long doneByteCount, long totalByteCount) {
    buildTimer.cancel();
    mostDoneByteCount = Math.max(mostDoneByteCount, doneByteCount);
    progress.reportProgress(doneByteCount, totalByteCount);
  }

  /** A refusal explains more than an unreachable address. */
  private RuntimeException summarizeFailures() {
    for (RuntimeException failure : failures.values()) {
      if (!(failure instanceof TransportException transportFailure)
          || transportFailure.getReason() == Reason.UNAUTHORIZED) {
        return failure;
      }
    }
    String details =
        failures.values().stream()
            .limit(MAX_REPORTED_FAILURE_COUNT)
            .map(RuntimeException::getMessage)
            .collect(Collectors.joining("; "));
    if (maxSchemaVersion != 0 && !failures.isEmpty()) {
      return new TransportException(Reason.UNREACHABLE, details);
    }
    return new TransportException(
        Reason.UNREACHABLE,
        Text.format(
            "no depot is reachable (%s); start one with 'syncline serve' and try again",
            failures.isEmpty() ? "the credentials name none" : details));
  }
}
