package io.syncline.jdbc;

import io.syncline.core.Text;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.sql.rowset.CachedRowSet;
import javax.sql.rowset.RowSetMetaDataImpl;
import javax.sql.rowset.RowSetProvider;
import org.jspecify.annotations.Nullable;

/** Rewrites inserts to return their keys, and presents those keys as a result set. */
final class GeneratedKeys {
  private GeneratedKeys() {}

  /**
   * Returns {@code statement} with a RETURNING clause, or empty if it is not an insert.
   *
   * @param columnNames empty for the primary key
   */
  static Optional<CheckedSql> addReturningClause(
      SynclineConnection connection, CheckedSql statement, String[] columnNames)
      throws SQLException {
    SqlStatement parsed = SqlStatement.parse(statement.text());
    if (parsed.getKind() != StatementKind.DATA_CHANGE || !parsed.containsSequence("INTO")) {
      return Optional.empty();
    } else if (parsed.containsSequence("RETURNING")) {
      return Optional.of(statement);
    }
    List<String> names =
        columnNames.length > 0
            ? List.of(columnNames)
            : connection.queryTexts(
                "SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY pk",
                parsed.findWrittenTables().get(0));
    if (names.isEmpty()) {
      return Optional.empty(); // A view, or a local table whose key is the rowid.
    }
    // Backticks make an unknown name an error, where double quotes would make it a string.
    String columns =
        names.stream()
            .map(name -> "`" + name.replace("`", "``") + "`")
            .collect(Collectors.joining(","));
    return Optional.of(
        new CheckedSql(statement.text() + "\nRETURNING " + columns, statement.access()));
  }

  /** Returns the names of the target table's columns at the 1-based {@code columnIndexes}. */
  static String[] findColumnNames(SynclineConnection connection, String sql, int[] columnIndexes)
      throws SQLException {
    List<String> tables =
        SqlStatement.parse(connection.getGuard().checkSingleStatement(sql).text())
            .findWrittenTables();
    if (tables.isEmpty()) {
      return new String[0];
    }
    List<String> names =
        connection.queryTexts("SELECT name FROM pragma_table_xinfo(?)", tables.get(0));
    for (int columnIndex : columnIndexes) {
      if (columnIndex < 1 || columnIndex > names.size()) {
        throw new SQLException(
            Text.format("table %s has no columnIndex=%d", tables.get(0), columnIndex));
      }
    }
    return Arrays.stream(columnIndexes)
        .mapToObj(index -> names.get(index - 1))
        .toArray(String[]::new);
  }

  /** The result's {@code getInt} fails on a 64-bit key, where sqlite-jdbc's truncates it. */
  static ResultSet createResultSet(List<String> columnNames, List<Object[]> rows)
      throws SQLException {
    RowSetMetaDataImpl metadata = new RowSetMetaDataImpl();
    metadata.setColumnCount(columnNames.size());
    for (int index = 0; index < columnNames.size(); index++) {
      metadata.setColumnName(index + 1, columnNames.get(index));
      metadata.setColumnLabel(index + 1, columnNames.get(index));
      metadata.setColumnType(
          index + 1, rows.isEmpty() ? Types.BIGINT : getSqlType(rows.get(0)[index]));
      metadata.setNullable(index + 1, RowSetMetaDataImpl.columnNullable);
    }
    CachedRowSet result = RowSetProvider.newFactory().createCachedRowSet();
    result.setMetaData(metadata);
    for (Object[] row : rows) {
      result.moveToInsertRow();
      for (int index = 0; index < row.length; index++) {
        result.updateObject(index + 1, row[index]);
      }
      result.insertRow();
      result.moveToCurrentRow();
      result.last();
    }
    result.beforeFirst();
    return result;
  }

  private static int getSqlType(@Nullable Object value) {
    if (value instanceof Long) {
      return Types.BIGINT;
    } else if (value instanceof Double) {
      return Types.DOUBLE;
    }
    return value instanceof byte[] ? Types.VARBINARY : Types.VARCHAR;
  }
}
