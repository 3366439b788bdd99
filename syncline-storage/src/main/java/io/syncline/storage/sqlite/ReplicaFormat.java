package io.syncline.storage.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;

/** The version of the {@code _syncline_*} objects in a replica or snapshot file. */
public final class ReplicaFormat {
  public static final int VERSION = 6;

  private ReplicaFormat() {}

  public static void recordFormat(Database database) {
    new Metadata(database).setValue("format_version", VERSION);
  }

  /** Marks a snapshot as one of release 0.5.0. */
  public static void recordVersion5(Database snapshot) {
    new Metadata(snapshot).setValue("format_version", 5);
  }

  public static boolean isCurrent(Database database) {
    return readVersion(database) == VERSION;
  }

  /** Fails unless the rows, row clocks and batch records of the file are readable as they are. */
  public static void checkFormat(Database database) {
    long version = readVersion(database);
    if (version == 1) {
      throw new SynclineException(
          Text.format(
              "%s has the earlier formatVersion=%d; run 'syncline status' on its site to upgrade it",
              database.getFile(), version));
    }
  }

  /** Returns the file's version. Fails if the file is no replica or has an unknown version. */
  public static long readVersion(Database database) {
    if (database.queryLong("SELECT count(*) FROM sqlite_schema WHERE name = '_syncline_meta'")
        == 0) {
      throw new SynclineException(
          database.getFile() + " is not a Syncline replica; create the site with init or join");
    }
    long version = new Metadata(database).getLong("format_version");
    if (version < 1 || version > VERSION) {
      throw new SynclineException(
          Text.format(
              "%s has formatVersion=%d, and this release reads %d; upgrade Syncline",
              database.getFile(), version, VERSION));
    }
    return version;
  }
}
