package io.syncline.sync.join;

import io.syncline.core.Text;
import io.syncline.sync.control.ControlService;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.protocol.ClockProbe;
import io.syncline.sync.protocol.ClockSkewException;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Downloads the control records and a snapshot from the first depot that serves them. A depot whose
 * transfer broke after making progress is tried again. Confined to the event loop.
 */
public final class SnapshotFetcher {
  private static final int MAX_REPORTED_FAILURE_COUNT = 5;

  private final Environment environment;
  private final ControlService service;
  private final ControlStore store;
  private final Path target;
  private final TransferProgress progress;
  private final Map<Address, RuntimeException> failures = new LinkedHashMap<>();
  private long mostDoneByteCount;

  SnapshotFetcher(
      Environment environment, ControlStore store, Path target, TransferProgress progress) {
    this.environment = environment;
    this.service = new ControlService(environment, store);
    this.store = store;
    this.target = target;
    this.progress = progress;
  }

  /** Downloads a snapshot from the first depot that serves one. Callable from any thread. */
  public static CompletableFuture<Path> downloadSnapshot(
      Environment environment, Site site, TransferProgress progress) {
    SnapshotFetcher fetcher =
        new SnapshotFetcher(
            environment, site.getControlStore(), site.getSnapshotDownloadFile(), progress);
    return environment.getEventLoop().startOperation(fetcher::fetchSnapshot);
  }

  CompletableFuture<Path> fetchSnapshot() {
    return tryNextDepot().whenComplete((file, failure) -> service.close());
  }

  private CompletableFuture<Path> tryNextDepot() {
    List<Address> addresses = new ArrayList<>(store.getDepotAddresses());
    addresses.removeAll(failures.keySet());
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(summarizeFailures());
    }
    Address address = addresses.get(0);
    long initialByteCount = mostDoneByteCount;
    return ClockProbe.sendProbe(environment, service, address)
        .thenCompose(
            refusal ->
                refusal.isPresent()
                    ? CompletableFuture.<Connection>failedFuture(refusal.get())
                    : service.openSession(address))
        .thenCompose(
            connection ->
                service
                    .downloadSnapshot(connection, target, this::recordProgress)
                    .whenComplete((file, failure) -> connection.close()))
        .exceptionallyCompose(
            failure -> {
              RuntimeException cause = Futures.unwrapFailure(failure);
              if (!(cause instanceof TransportException || cause instanceof ClockSkewException)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (mostDoneByteCount == initialByteCount) {
                failures.put(address, cause);
              }
              return tryNextDepot();
            });
  }

  private void recordProgress(long doneByteCount, long totalByteCount) {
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
    return new TransportException(
        Reason.UNREACHABLE,
        Text.format(
            "no depot is reachable (%s); start one with 'syncline serve' and try again",
            failures.isEmpty() ? "the credentials name none" : details));
  }
}
