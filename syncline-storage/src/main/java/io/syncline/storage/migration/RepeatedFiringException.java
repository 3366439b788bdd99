package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import java.util.List;

/**
 * After a key change, a correction would fire local triggers for late edits that they have already
 * seen.
 */
final class RepeatedFiringException extends SynclineException {
  private static final long serialVersionUID = 1;

  RepeatedFiringException(Migration migration, String tableName, List<String> triggerNames) {
    super(
        Text.format(
            "migration %s replaces table %s, whose late edits on this site would fire %s a second time when headquarters corrects them. Drop these triggers, sync until the table shows those edits again, then create the triggers again and correct their tables for other sites' edits",
            migration, tableName, String.join(", ", triggerNames)));
  }
}
