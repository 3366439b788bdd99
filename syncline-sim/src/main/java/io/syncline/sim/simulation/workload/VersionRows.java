package io.syncline.sim.simulation.workload;

import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A table that only migrations' residual statements write, so that a site's schema version
 * determines its rows at every instant.
 */
public final class VersionRows {
  private static final int ROW_COUNT = 3;

  private VersionRows() {}

  /** Returns the INSERT, UPDATE and DELETE of {@code version}, which is 2 or later. */
  public static String formatStatements(int version, boolean isPartitioned) {
    String definition =
        isPartitioned
            ? "CREATE TABLE version_row(id INT, region INT, latest_id INT, PRIMARY KEY(region, id));"
            : "CREATE TABLE version_row(id INT NOT NULL PRIMARY KEY, latest_id INT);";
    return (version == 2 ? definition : "")
        + Text.format(
            " INSERT INTO version_row(id%s) VALUES (%d%s); UPDATE version_row SET latest_id = (SELECT max(id) FROM version_row); DELETE FROM version_row WHERE id <= %d;",
            isPartitioned ? ", region" : "",
            version,
            isPartitioned ? ", " + getRegionIndex(version) : "",
            version - ROW_COUNT);
  }

  private static long getRegionIndex(long id) {
    return id % WorkloadPartitions.REGIONS.size();
  }

  /** Describes how the rows in {@code database} differ from those of its schema version. */
  public static Optional<String> findDifference(Database database) {
    long version =
        database.queryLong("SELECT max(version) FROM _syncline_migration WHERE is_applied");
    if (version < 2) {
      return Optional.empty();
    }
    Subscription subscription = new PartitionStore(database).getSubscription();
    List<String> expectedRows =
        LongStream.rangeClosed(Math.max(2, version - ROW_COUNT + 1), version)
            .filter(id -> WorkloadPartitions.containsId(subscription, getRegionIndex(id)))
            .mapToObj(id -> id + ":" + version)
            .toList();
    List<String> rows =
        database.queryList(
            "SELECT concat(id, ':', latest_id) FROM version_row ORDER BY id",
            row -> row.getString(0));
    return rows.equals(expectedRows)
        ? Optional.empty()
        : Optional.of(Text.format("version_row has %s at version=%d", rows, version));
  }
}
