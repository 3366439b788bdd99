package io.syncline.storage.outbox;

import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;

/**
 * The outbox record that follows an edit which repeats an exported one. That edit gets a {@link
 * Timestamp#isReplayClock replay clock}.
 */
public final class ReplayMarker {
  /** The id of the continuation record. It has no values. */
  static final int ID = 3;

  private ReplayMarker() {}

  /** Marks the last edit, if the outbox has grown beyond {@code previousSequence}. */
  public static void appendMarker(Database database, long previousSequence) {
    database.execute(
        "INSERT INTO "
            + OutboxSql.TABLE
            + "(operation) SELECT ? WHERE ? < "
            + OutboxSql.LAST_SEQUENCE,
        OutboxRecordKind.CONTINUATION.toOperation(ID),
        previousSequence);
  }
}
