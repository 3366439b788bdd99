package io.syncline.storage.sqlite;

import io.syncline.core.util.FeatureLevel;
import io.syncline.pages.sqlite.Database;

/** A replica's copy of the fleet's {@link FeatureLevel}. A file without one has the lowest. */
public final class FeatureLevelStore {
  private static final String FEATURE_LEVEL = "feature_level";

  private FeatureLevelStore() {}

  public static FeatureLevel readLevel(Database database) {
    return FeatureLevel.fromNumber(new Metadata(database).getLong(FEATURE_LEVEL));
  }

  /** Takes the write lock only if the stored level is lower. */
  public static void raiseLevel(Database database, FeatureLevel level) {
    if (!readLevel(database).isAtLeast(level)) {
      database.runInTransaction(() -> writeLevel(database, level));
    }
  }

  public static void writeLevel(Database database, FeatureLevel level) {
    new Metadata(database).setValue(FEATURE_LEVEL, level.getNumber());
  }
}
