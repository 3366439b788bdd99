package io.syncline.storage.capture;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;

/** Reads the gaps that {@link AssignedKeys} recorded within the keys of one INSERT. */
public final class KeyGaps {
  private KeyGaps() {}

  /** Returns one sentence for each table that has had a gap on this site. */
  public static List<String> describeGaps(Database database) {
    if (!Capture.isCurrent(database)) {
      return List.of();
    }
    return database.queryList(
        "SELECT table_name, last_gap_time, last_gap_key FROM syncline_key_gaps",
        row ->
            Text.format(
                "%s: the keys of a large INSERT at %s UTC are not consecutive after %d, so ids that an ORM computed for its rows can be wrong",
                row.getString(0), row.getString(1), row.getLong(2)));
  }
}
