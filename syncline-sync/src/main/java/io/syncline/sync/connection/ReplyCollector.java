package io.syncline.sync.connection;

import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Waits for the replies of several peers. Confined to the event loop. */
final class ReplyCollector<K, V> {
  private static final long TIMEOUT_MILLIS = 15_000;

  private final EventLoop eventLoop;
  private final Predicate<Map<K, V>> isSufficient;
  private final long graceMillis;
  private final LongSupplier progress;
  private final Map<K, V> replies = new LinkedHashMap<>();
  private final CompletableFuture<Map<K, V>> result = new CompletableFuture<>();
  private final List<Timer> timers = new ArrayList<>();
  private int outstandingCount;

  /**
   * Once the replies are sufficient, the other peers get {@code graceMillis} more. The timeout
   * starts again if {@code progress} has changed.
   */
  ReplyCollector(
      EventLoop eventLoop,
      Predicate<Map<K, V>> isSufficient,
      long graceMillis,
      LongSupplier progress) {
    this.progress = progress;
    this.eventLoop = eventLoop;
    this.isSufficient = isSufficient;
    this.graceMillis = graceMillis;
  }

  /** Completes with the replies that arrived in time; a failed request has none. */
  CompletableFuture<Map<K, V>> collectReplies(Map<K, CompletableFuture<V>> requests) {
    outstandingCount = requests.size() + 1;
    scheduleTimeout();
    requests.forEach(
        (key, request) ->
            Futures.handleOutcome(
                request,
                reply -> {
                  replies.put(key, reply);
                  countOutcome();
                },
                failure -> countOutcome()));
    countOutcome();
    return result;
  }

  private void scheduleTimeout() {
    long initialProgress = progress.getAsLong();
    timers.add(eventLoop.schedule(TIMEOUT_MILLIS, () -> handleTimeout(initialProgress)));
  }

  private void handleTimeout(long initialProgress) {
    if (progress.getAsLong() == initialProgress) {
      finishCollection();
    } else {
      scheduleTimeout();
    }
  }

  private void countOutcome() {
    if (--outstandingCount == 0) {
      finishCollection();
    } else if (!result.isDone() && isSufficient.test(replies)) {
      timers.add(eventLoop.schedule(graceMillis, this::finishCollection));
    }
  }

  private void finishCollection() {
    timers.forEach(Timer::cancel);
    result.complete(new LinkedHashMap<>(replies));
  }
}
