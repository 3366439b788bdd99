package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The keys of inserts that requested none. It has the key of every written row, or of no row if
 * {@code last_insert_rowid()} does not determine them all.
 */
final class InsertedRowids {
  /** {@code isRowidRepeated} means that {@code rowid} can be that of an earlier insert. */
  private record Insert(String sql, long rowCount, long rowid, boolean isRowidRepeated) {}

  private final SynclineConnection connection;
  private final List<Insert> inserts = new ArrayList<>();
  private String lastSql = "";
  private boolean canInsert;
  private boolean canUpsert;

  InsertedRowids(SynclineConnection connection) {
    this.connection = connection;
  }

  void clearKeys() {
    inserts.clear();
  }

  /** Runs {@code call}, which executes {@code sql} once. */
  <T> T callAndRecordKey(CheckedSql sql, SqlCall<T> call) throws SQLException {
    if (!sql.text().equals(lastSql)) {
      lastSql = sql.text();
      String foldedSql = sql.access() == Access.WRITE ? SqlText.foldCase(lastSql) : "";
      canInsert = foldedSql.contains("into");
      canUpsert = foldedSql.contains("conflict");
    }
    if (!canInsert) {
      return call.call();
    }
    long previousRowid = canUpsert ? connection.readLastInsertRowid() : 0;
    T result = call.call();
    long rowCount = connection.getDatabase().changes();
    if (rowCount > 0) {
      long rowid = connection.readLastInsertRowid();
      inserts.add(new Insert(sql.text(), rowCount, rowid, canUpsert && rowid == previousRowid));
    }
    return result;
  }

  ResultSet createResultSet() throws SQLException {
    List<Object[]> keys = new ArrayList<>();
    for (Insert insert : inserts) {
      SqlStatement statement = SqlStatement.parse(insert.sql());
      Optional<InsertTarget> target = InsertTarget.findTarget(statement);
      if (target.isEmpty()) {
        continue;
      } else if (insert.rowCount() > 1
          || (insert.isRowidRepeated() && statement.containsSequence("DO", "UPDATE"))
          || !target.get().hasRowidKey(connection)) {
        keys.clear();
        break;
      }
      keys.add(new Object[] {insert.rowid()});
    }
    return GeneratedKeys.createResultSet(List.of("last_insert_rowid()"), keys);
  }
}
