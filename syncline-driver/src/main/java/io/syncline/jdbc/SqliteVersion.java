package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.lang.module.ModuleDescriptor.Version;

/** Detects an older sqlite-jdbc that precedes Syncline's own on an application's class path. */
final class SqliteVersion {
  private static final Version MIN_VERSION = Version.parse("3.54.1");

  private SqliteVersion() {}

  static void checkVersion() {
    try (Database database = Database.createInMemory()) {
      String version =
          database.queryFirst("SELECT sqlite_version()", row -> row.getString(0)).orElseThrow();
      if (Version.parse(version).compareTo(MIN_VERSION) < 0) {
        throw new SynclineException(
            Text.format(
                "the class path has SQLite %s and Syncline needs %s; remove the dependency org.xerial:sqlite-jdbc, which syncline-jdbc contains",
                version, MIN_VERSION));
      }
    }
  }
}
