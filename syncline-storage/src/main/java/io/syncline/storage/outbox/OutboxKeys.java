package io.syncline.storage.outbox;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import java.util.Objects;

/** Reads which rows the outbox's writes can have changed, without their timestamps. */
public final class OutboxKeys {
  /** Receives one write. A row can have several. */
  public interface Visitor {
    void visitKey(Table table, RowKey key, long sequence);
  }

  private OutboxKeys() {}

  /**
   * Passes the writes after {@code afterSequence} up to {@code maxSequence}, which both lie between
   * transactions. It includes a write without an end record, which may have taken place.
   */
  public static void forEachKey(
      Database database, Catalog catalog, long afterSequence, long maxSequence, Visitor visitor) {
    CommitPoints.Cursor commitPoints = new CommitPoints(database).openCursor(afterSequence);
    try (WriteReader reader =
        new WriteReader(database, catalog, afterSequence, maxSequence, commitPoints)) {
      CapturedWrite write = reader.readWrite();
      while (write != null) {
        CapturedWrite next = reader.readWrite();
        boolean isExact = write.kind().isStart() && Reconciler.isExactStart(write, next);
        if (!isExact || Objects.requireNonNull(next).isEdit()) {
          visitor.visitKey(write.table(), write.key(), write.sequence());
        }
        write = isExact ? reader.readWrite() : next;
      }
    }
  }
}
