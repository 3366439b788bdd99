package io.syncline.sync.protocol;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts tasks in order, each when the running ones weigh less than a limit. */
final class WorkLimiter {
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long freeWeight;

  private record Waiter(long weight, CompletableFuture<Boolean> permit) {}

  WorkLimiter(long maxWeight) {
    freeWeight = maxWeight;
  }

  <T> CompletableFuture<T> submitTask(long weight, Supplier<CompletableFuture<T>> task) {
    Waiter waiter = new Waiter(weight, new CompletableFuture<>());
    waiters.add(waiter);
    releaseWeight(0);
    return waiter
        .permit()
        .thenCompose(unused -> task.get())
        .whenComplete((result, failure) -> releaseWeight(weight));
  }

  private void releaseWeight(long weight) {
    freeWeight += weight;
    while (freeWeight > 0 && !waiters.isEmpty()) {
      Waiter next = waiters.remove();
      freeWeight -= next.weight();
      next.permit().complete(true);
    }
  }
}
