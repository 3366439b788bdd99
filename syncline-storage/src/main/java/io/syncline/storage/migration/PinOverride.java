package io.syncline.storage.migration;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.SchemaObject;
import java.util.Optional;

/**
 * Raises the pin of a site that could otherwise not remove a revoked depot's rows. The application
 * was built for the previous version, so a trigger rejects every client's writes to replicated
 * tables until the user confirms the new version.
 */
public final class PinOverride {
  private static final String TRIGGER_NAME = "_syncline_pin_override";
  private static final String MESSAGE =
      "the pin of this site was raised to remove the rows of a revoked depot, so its replicated tables are read-only; update the application, then run syncline pin or syncline unpin";

  private PinOverride() {}

  /** Pins the site to the latest known version. Does nothing unless a pin excludes that version. */
  public static void raisePin(ReplicaSchema schema, Outbox outbox) {
    Database database = schema.getDatabase();
    database.runInTransaction(
        () -> {
          if (schema.getPin().orElse(Integer.MAX_VALUE) < schema.getLatestVersion()) {
            outbox.reconcileRows(schema.getCatalog()); // The trigger would reject its records.
            database.executeScript(
                Text.format(
                    "CREATE TRIGGER IF NOT EXISTS %s BEFORE INSERT ON %s WHEN (SELECT %s FROM (SELECT new.operation AS operation)) BEGIN SELECT RAISE(ABORT, '%s'); END",
                    TRIGGER_NAME, OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL, MESSAGE));
            schema.setPin(schema.getLatestVersion());
          }
        });
  }

  /** Call it when the user has set or removed the pin. */
  public static void permitWrites(Database database) {
    SchemaObject.find(database, "trigger", TRIGGER_NAME)
        .ifPresent(trigger -> trigger.drop(database));
  }

  public static Optional<String> findWarning(Database database) {
    return SchemaObject.find(database, "trigger", TRIGGER_NAME).map(trigger -> MESSAGE);
  }
}
