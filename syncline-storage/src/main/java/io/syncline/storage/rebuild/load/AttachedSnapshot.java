package io.syncline.storage.rebuild.load;

import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;

/** A file attached as {@code snapshot}. Create and close it outside a transaction. */
final class AttachedSnapshot implements AutoCloseable {
  private final Database database;

  AttachedSnapshot(Database database, Path snapshotFile) {
    this.database = database;
    // Nothing writes the file. But SQLite omits the CHECK constraints of a read-only one, and
    // copies whole records only between tables with equal constraints.
    database.execute("ATTACH ? AS snapshot", Database.toUri(snapshotFile) + "?mode=rw&nolock=1");
  }

  @Override
  public void close() {
    database.executeScript("DETACH snapshot");
  }
}
