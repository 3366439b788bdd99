package io.syncline.sync.connection;

import io.syncline.core.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one kind on one connection. Replies arrive in request order. */
final class ReplyQueue<T> {
  private final Queue<CompletableFuture<T>> waiters = new ArrayDeque<>();
  private @Nullable RuntimeException failure;

  CompletableFuture<T> expectReply() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<T> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  void deliverReply(T reply) {
    if (waiters.isEmpty()) {
      throw new MalformedDataException("received a control reply without a request");
    }
    waiters.remove().complete(reply);
  }

  /** Fails the current waiters and all later ones. */
  void failWaiters(RuntimeException cause) {
    failure = cause;
    while (!waiters.isEmpty()) {
      waiters.remove().completeExceptionally(cause);
    }
  }
}
