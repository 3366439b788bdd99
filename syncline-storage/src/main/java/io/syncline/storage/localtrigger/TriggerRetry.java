package io.syncline.storage.localtrigger;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats an operation without the trigger firings that have failed it. The state belongs to the
 * thread, because an attempt can open its own connections, as a snapshot load does.
 */
public final class TriggerRetry {
  private static final Logger LOGGER = LoggerFactory.getLogger(TriggerRetry.class);

  /** Each failure costs an attempt, so after this many a trigger is skipped for every row. */
  private static final int MAX_FAILURES_PER_TRIGGER = 4;

  private static final ThreadLocal<@Nullable Map<TriggerFiring, String>> ERRORS_BY_FIRING =
      new ThreadLocal<>();

  private TriggerRetry() {}

  /**
   * Calls {@code operation} until no local trigger fails it. It must begin and end its own
   * transactions, and be repeatable after a rollback.
   */
  public static <T> T callWithRetries(Supplier<T> operation) {
    Map<TriggerFiring, String> outerErrors = ERRORS_BY_FIRING.get();
    Map<TriggerFiring, String> errors = new HashMap<>();
    Map<TriggerFiring, Integer> attemptCounts = new HashMap<>();
    ERRORS_BY_FIRING.set(errors);
    try {
      while (true) {
        try {
          return operation.get();
        } catch (TriggerFailureException e) {
          LOGGER.debug("repeating a transaction: {}", e.getMessage());
          Map<TriggerFiring, String> errorsByTrigger = new HashMap<>();
          for (TriggerFailure failure : e.getFailures()) {
            errors.put(failure.firing(), failure.error());
            errorsByTrigger.put(failure.firing().withAnyRow(), failure.error());
          }
          errorsByTrigger.forEach(
              (trigger, error) -> {
                if (attemptCounts.merge(trigger, 1, Integer::sum) >= MAX_FAILURES_PER_TRIGGER) {
                  errors.put(
                      trigger,
                      "skipped after "
                          + MAX_FAILURES_PER_TRIGGER
                          + " failures in one transaction: "
                          + error);
                }
              });
        }
      }
    } finally {
      ERRORS_BY_FIRING.set(outerErrors);
    }
  }

  /** Like {@link #callWithRetries}. */
  public static void runWithRetries(Runnable operation) {
    callWithRetries(
        () -> {
          operation.run();
          return true;
        });
  }

  /** Returns why the present attempt must skip {@code firing}, or null if it need not. */
  static @Nullable String findError(TriggerFiring firing) {
    Map<TriggerFiring, String> errors = ERRORS_BY_FIRING.get();
    return errors == null || errors.isEmpty()
        ? null
        : errors.getOrDefault(firing, errors.get(firing.withAnyRow()));
  }
}
