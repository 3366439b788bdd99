package io.syncline.storage.migration;

import static java.util.stream.Collectors.joining;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;

/**
 * A key change would hide edits from a local trigger, so the site must merge them before it
 * migrates.
 */
final class EarlierEditsNeededException extends SynclineException {
  private static final long serialVersionUID = 1;

  EarlierEditsNeededException(Migration migration, List<SchemaObject> triggers) {
    super(
        Text.format(
            "migration %s waits for edits that preceded it, because it replaces table %s and cannot fire %s for them. Sync again. If no depot's log has those edits any more, drop these triggers, sync, then create them again and correct the tables that they write",
            migration,
            triggers.get(0).tableName(),
            triggers.stream().map(SchemaObject::name).collect(joining(", "))));
  }
}
