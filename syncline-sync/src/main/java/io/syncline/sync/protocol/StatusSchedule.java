package io.syncline.sync.protocol;

import io.syncline.sync.protocol.wire.Status;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a site that stays connected reports its status: on a change, or after an interval.
 */
public final class StatusSchedule {
  private final NodeServices services;
  private final UnaryOperator<Status> completion;
  private @Nullable Status reportedStatus;
  private @Nullable Status replicaStatus;
  private @Nullable Status previousStatus;
  private long heartbeatCount;
  private boolean isReading;

  /** {@code completion} adds what the replica does not know to each status. */
  public StatusSchedule(NodeServices services, UnaryOperator<Status> completion) {
    this.completion = completion;
    this.services = services;
  }

  /** Call once per heartbeat. Completes with the status if it is due. */
  public CompletableFuture<Optional<Status>> pollStatus() {
    heartbeatCount++;
    if (isReading) {
      // The worker is blocked, which the completion may report as a problem.
      return CompletableFuture.completedFuture(
          Optional.ofNullable(replicaStatus)
              .map(completion)
              .filter(status -> !status.getProblem().isEmpty())
              .flatMap(this::selectIfDue));
    }
    isReading = true;
    return services
        .readStatus()
        .whenComplete(
            (status, failure) -> {
              isReading = false;
              replicaStatus = status;
            })
        .thenApply(completion)
        .thenApply(this::selectIfDue);
  }

  /** Makes the next status due, because another connection has replaced the reported one. */
  public void invalidateReport() {
    reportedStatus = null;
  }

  /** Notes a status that was reported for another reason. */
  public void recordReport(Status status) {
    reportedStatus = status;
    heartbeatCount = 0;
  }

  private Optional<Status> selectIfDue(Status status) {
    SyncSettings settings = services.getSettings();
    // Every depot receives each report. The count of an edit in transit would make a regional
    // depot's traffic follow the edits of other regions.
    boolean isTransient =
        services.getControl().getView().getHolders().hasRegionalDepot()
            && reportedStatus != null
            && !status.equals(previousStatus);
    previousStatus = status;
    if ((isTransient || status.equals(reportedStatus))
        && heartbeatCount * settings.heartbeatMillis() < settings.statusIntervalMillis()) {
      return Optional.empty();
    }
    recordReport(status);
    return Optional.of(status);
  }
}
