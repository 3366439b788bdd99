package io.syncline.storage.merge;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.Optional;

/**
 * Which writer has run a merge, and why.
 *
 * @param writer {@code page} or {@code sql}
 */
public record WriterChoice(String writer, String reason) {
  private static final String WRITER_KEY = "merge_writer";
  private static final String REASON_KEY = "merge_writer_reason";

  public static WriterChoice ofPageWriter(String reason) {
    return new WriterChoice("page", reason);
  }

  public static WriterChoice ofSqlWriter(String reason) {
    return new WriterChoice("sql", reason);
  }

  /** Returns the choice of the replica's latest merge. */
  public static Optional<WriterChoice> findLatest(Database database) {
    return database.queryFirst(
        "SELECT writer.value, reason.value FROM _syncline_meta AS writer, _syncline_meta AS reason"
            + " WHERE writer.name = ? AND reason.name = ?",
        row -> new WriterChoice(row.getString(0), row.getString(1)),
        WRITER_KEY,
        REASON_KEY);
  }

  public void storeChoice(Metadata metadata) {
    metadata.setValue(WRITER_KEY, writer);
    metadata.setValue(REASON_KEY, reason);
  }
}
