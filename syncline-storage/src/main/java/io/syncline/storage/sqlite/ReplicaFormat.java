package io.syncline.storage.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;

/** The version of the {@code _syncline_*} objects in a replica or snapshot file. */
public final class ReplicaFormat {
  private static final int VERSION = 1;

  private ReplicaFormat() {}

  public static void recordFormat(Database database) {
    new Metadata(database).setValue("format_version", VERSION);
  }

  public static void checkFormat(Database database) {
    if (database.queryLong("SELECT count(*) FROM sqlite_schema WHERE name = '_syncline_meta'")
        == 0) {
      throw new SynclineException(
          database.getFile() + " is not a Syncline replica; create the site with init or join");
    }
    long version = new Metadata(database).getLong("format_version");
    if (version != VERSION) {
      throw new SynclineException(
          Text.format(
              "%s has formatVersion=%d, and this release reads %d; upgrade Syncline",
              database.getFile(), version, VERSION));
    }
  }
}
