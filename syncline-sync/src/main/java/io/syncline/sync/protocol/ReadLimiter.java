package io.syncline.sync.protocol;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs a few reads at a time and queues the others in order. With hundreds of backlogs to send,
 * that keeps the readers and the event loop free for handshakes and live edits.
 */
final class ReadLimiter {
  private final Deque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int freePermitCount;

  ReadLimiter(int permitCount) {
    freePermitCount = permitCount;
  }

  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    if (freePermitCount > 0) {
      freePermitCount--;
      permit.complete(true);
    } else {
      waiters.add(permit);
    }
    return permit
        .thenCompose(unused -> read.get())
        .whenComplete((result, failure) -> releasePermit());
  }

  private void releasePermit() {
    CompletableFuture<Boolean> next = waiters.poll();
    if (next == null) {
      freePermitCount++;
    } else {
      next.complete(true);
    }
  }
}
