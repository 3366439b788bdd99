package io.syncline.sim.checker;

import io.syncline.core.row.Timestamp;
import io.syncline.sim.checker.Event.BulkRows;
import io.syncline.sim.checker.Event.Read;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An application's SQL connection to one site. Not thread-safe. */
final class SiteClient implements AutoCloseable {
  private static final int SQLITE_BUSY = 5;
  private static final int SQLITE_PROTOCOL = 15;

  private final Connection connection;
  private final CheckPlan plan;

  SiteClient(Path siteDirectory, boolean usesDriver, CheckPlan plan) throws SQLException {
    this.plan = plan;
    connection =
        DriverManager.getConnection(
            usesDriver
                ? "jdbc:syncline:" + siteDirectory
                : "jdbc:sqlite:" + siteDirectory.resolve("data.db") + "?synchronous=FULL");
  }

  /** Whether another process held a lock for too long, which a paused process does. */
  static boolean isLockTimeout(SQLException exception) {
    int primaryCode = exception.getErrorCode() & 0xff;
    return primaryCode == SQLITE_BUSY || primaryCode == SQLITE_PROTOCOL;
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void executeAll(List<String> statements) throws SQLException {
    for (String statement : statements) {
      executeSql(statement);
    }
  }

  /** Reads inside the caller's transaction. */
  Read readState(Timeline timeline, int bulkStride) throws SQLException {
    List<Integer> sequences = new ArrayList<>(Collections.nCopies(plan.deviceCount(), 0));
    List<Integer> ledgerRowCounts = new ArrayList<>(sequences);
    Set<Integer> finishedAuthors = new TreeSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT author, max(sequence), count(*), max(is_last) FROM ledger GROUP BY author")) {
      while (rows.next()) {
        sequences.set(rows.getInt(1), rows.getInt(2));
        ledgerRowCounts.set(rows.getInt(1), rows.getInt(3));
        if (rows.getBoolean(4)) {
          finishedAuthors.add(rows.getInt(1));
        }
      }
    }
    int schemaVersion = readSchemaVersion();
    return new Read(
        timeline.getTimeMillis(),
        schemaVersion,
        sequences,
        ledgerRowCounts,
        finishedAuthors,
        readRows("id >= 'shared'", schemaVersion),
        readBulkRows(bulkStride, schemaVersion));
  }

  private Map<Integer, BulkRows> readBulkRows(int stride, int schemaVersion) throws SQLException {
    Map<Integer, BulkRows> rowsByAuthor = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(plan.bulkWorkload().formatQuery(stride, schemaVersion))) {
      while (rows.next()) {
        rowsByAuthor.put(
            rows.getInt(1),
            new BulkRows(rows.getInt(2), rows.getInt(3), rows.getInt(4), rows.getInt(5)));
      }
    }
    return rowsByAuthor;
  }

  /** Returns SQLite's verdict on the file, which includes whether its indexes match the tables. */
  String checkIntegrity() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("PRAGMA integrity_check(1)")) {
      rows.next();
      return rows.getString(1);
    }
  }

  List<Long> computePrivateRowChecksums() throws SQLException {
    List<Long> checksums = new ArrayList<>(Collections.nCopies(plan.deviceCount(), 0L));
    readRows("id < 'shared'", readSchemaVersion())
        .forEach(
            (key, values) -> {
              int author = Workload.parseAuthor(key);
              checksums.set(
                  author, checksums.get(author) + Workload.computeRowChecksum(key, values));
            });
    return checksums;
  }

  Map<String, String> readConflictKinds() throws SQLException {
    Map<String, String> kinds = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT row_key, lost_value, kind FROM syncline_conflicts"
                    + " WHERE table_name = 'item' AND lost_value NOT NULL")) {
      while (rows.next()) {
        kinds.put(
            rows.getString(1) + "=" + Workload.removePrefixes(rows.getString(2)),
            rows.getString(3));
      }
    }
    return kinds;
  }

  Set<String> readRestoreMarkers() throws SQLException {
    Set<String> markers = new TreeSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT id FROM restore_marker")) {
      while (rows.next()) {
        markers.add(rows.getString(1));
      }
    }
    return markers;
  }

  /** Returns the time of the latest write in a snapshot that the site has loaded, or 0. */
  long readSnapshotMillis() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT value FROM _syncline_meta WHERE name = 'loaded_snapshot_clock'")) {
      return rows.next() ? Timestamp.toEpochMillis(rows.getLong(1)) : 0;
    }
  }

  private int readSchemaVersion() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT substr(name, 2) FROM pragma_table_info('version_marker') WHERE cid = 1")) {
      rows.next();
      return rows.getInt(1);
    }
  }

  private Map<String, Map<String, String>> readRows(String condition, int schemaVersion)
      throws SQLException {
    Map<String, Map<String, String>> result = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM item WHERE " + condition)) {
      while (rows.next()) {
        Map<String, String> values = new TreeMap<>();
        for (int column = 2; column <= rows.getMetaData().getColumnCount(); column++) {
          Object value = rows.getObject(column);
          if (value != null) {
            String name = rows.getMetaData().getColumnName(column);
            values.put(
                name,
                value instanceof String text
                    ? Workload.decodeValue(text, name, schemaVersion)
                    : "not text");
          }
        }
        result.put(rows.getString(1), values);
      }
    }
    return result;
  }

  /** Rolls back an open transaction. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
