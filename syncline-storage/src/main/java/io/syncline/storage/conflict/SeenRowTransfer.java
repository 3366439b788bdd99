package io.syncline.storage.conflict;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.conflict.SeenRows.Version;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines a backup's {@link SeenRows} with those of the file whose edits are appended to it. */
public final class SeenRowTransfer {
  private final Database database;
  private final Table table;
  private final SeenRows seenRows;
  private final long backupSequence;
  private final Map<RowKey, List<Version>> backupVersions = new LinkedHashMap<>();

  /** The backup's own edits end at the outbox's {@code backupSequence}, which is 0 without any. */
  public SeenRowTransfer(Database database, Table table, long backupSequence) {
    this.database = database;
    this.table = table;
    this.backupSequence = backupSequence;
    seenRows = new SeenRows(database);
  }

  /** Call it before the versions of the ascending {@code keys} are replaced by the other file's. */
  public void readBackupVersions(List<RowKey> keys, UnsealedRows unsealedRows) {
    RowClocks.Cursor clocks = new RowClocks(database).openCursor(table);
    for (RowKey key : keys) {
      if (backupSequence > 0 && unsealedRows.findLastSequence(table, key) > backupSequence) {
        List<Version> versions = seenRows.listVersions(table, key, clocks.findClock(key));
        versions.removeIf(version -> version.sequence() >= backupSequence);
        backupVersions.put(key, versions);
      }
    }
  }

  /** Call it after that replacement. {@code offset} was added to the appended edits' sequences. */
  public void prependBackupVersions(long offset) {
    InternalRowWriter writer = new SqlInternalRowWriter(database);
    backupVersions.forEach(
        (key, versions) -> {
          for (Version version : seenRows.listVersions(table, key)) {
            long sequence =
                version.sequence() == 0
                    ? backupSequence
                    : Math.max(backupSequence, version.sequence() + offset);
            versions.add(new Version(sequence, version.row()));
          }
          SeenRows.putVersions(writer, table, key, versions);
        });
  }
}
