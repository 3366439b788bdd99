package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import javax.sql.rowset.CachedRowSet;
import javax.sql.rowset.RowSetMetaDataImpl;
import javax.sql.rowset.RowSetProvider;
import org.jspecify.annotations.Nullable;

/** Rewrites inserts to return their keys, and presents those keys as a result set. */
final class GeneratedKeys {
  /** The last {@code keyColumnCount} result columns of {@code statement} are the key. */
  record KeyedInsert(CheckedSql statement, int keyColumnCount) {}

  private GeneratedKeys() {}

  /**
   * Prepares {@code statement} so that it returns keys. Empty if it is not an insert.
   *
   * @param columnNames empty for the primary key
   */
  static Optional<KeyReturningStatement> prepareInsert(
      SynclineConnection connection, CheckedSql statement, String[] columnNames)
      throws SQLException {
    SqlCall<Optional<KeyedInsert>> rewriter =
        () -> rewriteInsert(connection, statement, columnNames);
    Optional<KeyedInsert> insert = rewriter.call();
    return insert.isEmpty()
        ? Optional.empty()
        : Optional.of(new KeyReturningStatement(connection, insert.get(), rewriter));
  }

  private static Optional<KeyedInsert> rewriteInsert(
      SynclineConnection connection, CheckedSql statement, String[] columnNames)
      throws SQLException {
    SqlStatement parsed = SqlStatement.parse(statement.text());
    Optional<InsertTarget> target = InsertTarget.findTarget(parsed);
    if (target.isEmpty() || (columnNames.length > 0 && target.get().isVirtualTable(connection))) {
      return Optional.empty();
    }
    List<String> names =
        columnNames.length > 0 ? List.of(columnNames) : target.get().listKeyColumns(connection);
    if (names.isEmpty()) {
      return Optional.empty(); // A view, or a local table whose key is the rowid.
    }
    // Backticks make an unknown name an error, where double quotes would make it a string.
    String columns =
        names.stream()
            .map(name -> "`" + name.replace("`", "``") + "`")
            .collect(Collectors.joining(","));
    String sql =
        statement
                .text()
                .substring(0, parsed.getTokens().get(parsed.getTokens().size() - 1).getEnd())
            + (parsed.containsSequence("RETURNING") ? "\n, " : "\nRETURNING ")
            + columns;
    return Optional.of(new KeyedInsert(new CheckedSql(sql, statement.access()), names.size()));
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

  /** Reads to the end, which is when an auto-commit statement commits or reports its failure. */
  static List<Object[]> readRows(ResultSet rows) throws SQLException {
    List<Object[]> result = new ArrayList<>();
    while (rows.next()) {
      Object[] values = new Object[rows.getMetaData().getColumnCount()];
      for (int index = 0; index < values.length; index++) {
        Object value = rows.getObject(index + 1);
        values[index] = value instanceof Integer ? Long.valueOf(rows.getLong(index + 1)) : value;
      }
      result.add(values);
    }
    return result;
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
    return addAccessors(result);
  }

  /**
   * Adds what sqlite-jdbc has and the JDK's row set lacks: {@code isClosed}, {@code
   * getObject(column, Class)}, and reading the first row before {@code next}.
   */
  private static ResultSet addAccessors(ResultSet rows) {
    AtomicBoolean isClosed = new AtomicBoolean();
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("isClosed")) {
            return isClosed.get();
          } else if (method.getName().equals("close")) {
            isClosed.set(true);
          }
          boolean readsAhead =
              method.getName().startsWith("get")
                  && arguments != null
                  && rows.isBeforeFirst()
                  && rows.next();
          try {
            if (method.getName().equals("getObject")
                && arguments != null
                && arguments[arguments.length - 1] instanceof Class<?> type) {
              int columnIndex =
                  arguments[0] instanceof String name ? rows.findColumn(name) : (int) arguments[0];
              return convertValue(rows, columnIndex, type);
            }
            return method.invoke(rows, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          } finally {
            if (readsAhead) {
              rows.beforeFirst();
            }
          }
        };
    return (ResultSet)
        Proxy.newProxyInstance(
            GeneratedKeys.class.getClassLoader(), new Class<?>[] {ResultSet.class}, handler);
  }

  private static @Nullable Object convertValue(ResultSet row, int columnIndex, Class<?> type)
      throws SQLException {
    Object value = row.getObject(columnIndex);
    if (value == null || type.isInstance(value)) {
      return value;
    } else if (type == String.class) {
      return row.getString(columnIndex);
    } else if (type == Integer.class) {
      return row.getInt(columnIndex);
    } else if (type == BigDecimal.class) {
      return row.getBigDecimal(columnIndex);
    } else if (type == BigInteger.class) {
      return BigInteger.valueOf(row.getLong(columnIndex));
    }
    throw new SQLDataException(
        Text.format("cannot convert the key at columnIndex=%d to %s", columnIndex, type.getName()));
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
