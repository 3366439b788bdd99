package io.syncline.storage.merge;

import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;

/** A file attached read-only as {@code snapshot}. Create and close it outside a transaction. */
final class AttachedSnapshot implements AutoCloseable {
  private final Database database;

  AttachedSnapshot(Database database, Path snapshotFile) {
    this.database = database;
    database.execute("ATTACH ? AS snapshot", Database.toUri(snapshotFile) + "?mode=ro");
  }

  @Override
  public void close() {
    database.executeScript("DETACH snapshot");
  }
}
