package io.syncline.sync.runtime;

import io.syncline.core.SynclineException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Consumes futures without exposing {@link CompletionException}. */
public final class Futures {
  private Futures() {}

  /** Blocks for the result and rethrows the original failure. Never call it on an event loop. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw unwrapFailure(e);
    }
  }

  /** Calls {@code onSuccess} with the result, or {@code onFailure} if either of them fails. */
  @SuppressWarnings("FutureReturnValueIgnored") // Every failure reaches onFailure.
  public static <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    future
        .thenAccept(onSuccess)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                onFailure.accept(unwrapFailure(failure));
              }
            });
  }

  /** Returns the unchecked exception that a future's stage failed with. */
  public static RuntimeException unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return unwrapFailure(cause);
    }
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new SynclineException(failure.toString(), failure);
  }
}
