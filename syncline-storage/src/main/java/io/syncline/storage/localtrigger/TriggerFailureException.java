package io.syncline.storage.localtrigger;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Local triggers have failed a transaction, which {@link TriggerRetry} can repeat without them. */
public final class TriggerFailureException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final transient List<TriggerFailure> failures;

  TriggerFailureException(List<TriggerFailure> failures, @Nullable RuntimeException cause) {
    super(describeFailure(failures.get(0)), cause);
    this.failures = failures;
  }

  List<TriggerFailure> getFailures() {
    return failures;
  }

  private static String describeFailure(TriggerFailure failure) {
    TriggerFiring firing = failure.firing();
    return Text.format(
        "trigger %s failed for key=%s of table %s: %s",
        firing.triggerName(), firing.rowKey(), firing.tableName(), failure.error());
  }
}
