package io.syncline.jdbc;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.util.Text;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.DB;
import org.sqlite.core.SafeStmtPtr;
import org.sqlite.jdbc4.JDBC4Connection;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * Holds the unread rows of one connection's statements, so that those statements can finish and
 * release their snapshot or commit. The rows are in a temporary database, which spills to disk.
 */
final class RowBuffer implements AutoCloseable {
  /** The tables of the temporary database, by the column list of their header. */
  private final Map<String, RowTable> tables = new HashMap<>();

  private @Nullable SQLiteConnection storage;

  /** Copies the row on which {@code source} has stopped and all later ones, which finishes it. */
  Rows copyRows(SafeStmtPtr source) throws SQLException {
    try {
      return source.safeRun(
          (database, pointer) -> getTable(database, pointer).appendRows(database, pointer));
    } catch (SQLException e) {
      if (e.getErrorCode() != Codes.SQLITE_CONSTRAINT && e.getErrorCode() != Codes.SQLITE_ERROR) {
        close(); // The error may have rolled the tables back. The next copy opens new storage.
      }
      throw e;
    }
  }

  @Override
  public synchronized void close() throws SQLException {
    if (storage != null) {
      storage.close();
      storage = null;
      tables.clear();
    }
  }

  private synchronized RowTable getTable(DB database, long pointer) throws SQLException {
    if (storage == null) {
      SQLiteConfig config = new SQLiteConfig();
      config.setGetGeneratedKeys(false);
      storage = new JDBC4Connection("jdbc:sqlite:", "", config.toProperties());
      storage.setAutoCommit(false);
    }
    String[] types = new String[database.column_count(pointer)];
    for (int index = 0; index < types.length; index++) {
      String type = database.column_decltype(pointer, index);
      types[index] = type == null ? "" : quoteIdentifier(type);
    }
    String declarations = joinColumns(types.length, index -> "c" + index + " " + types[index]);
    RowTable table = tables.get(declarations);
    if (table == null) {
      table = new RowTable(storage, tables.size(), declarations, types.length);
      tables.put(declarations, table);
    }
    return table;
  }

  private static String joinColumns(int columnCount, IntFunction<String> formatColumn) {
    return IntStream.range(0, columnCount).mapToObj(formatColumn).collect(Collectors.joining(","));
  }

  private static @Nullable Object readValue(DB database, long pointer, int index, int type)
      throws SQLException {
    return switch (type) {
      case Codes.SQLITE_NULL -> null;
      case Codes.SQLITE_INTEGER -> Long.valueOf(database.column_long(pointer, index));
      case Codes.SQLITE_FLOAT -> Double.valueOf(database.column_double(pointer, index));
      default -> Objects.requireNonNullElse(database.column_blob(pointer, index), new byte[0]);
    };
  }

  /** A query of copied rows that has stopped on the first one. */
  static final class Rows extends JDBC4PreparedStatement {
    /** The FROM and WHERE clauses that select the rows. */
    private final String sourceClauses;

    private Rows(SQLiteConnection storage, String selectSql, String sourceClauses)
        throws SQLException {
      super(storage, selectSql);
      this.sourceClauses = sourceClauses;
      execute();
    }

    /** Returns the last {@code valueCount} values of each row, without advancing this query. */
    List<Object[]> readLastColumns(int valueCount) throws SQLException {
      String columns = joinColumns(valueCount, index -> "c" + (columnCount - valueCount + index));
      try (PreparedStatement query = conn.prepareStatement("SELECT " + columns + sourceClauses)) {
        return GeneratedKeys.readRows(query.executeQuery());
      }
    }

    /** Closes the query and frees the space of its rows. */
    void deleteRows() throws SQLException {
      if (!conn.isClosed()) {
        close();
        getDatabase()._exec("DELETE" + sourceClauses);
      }
    }
  }

  /**
   * Stores results that have the same declared types, each in a range of rowids. The empty header
   * table supplies those types, and the values are in columns without affinity.
   */
  private static final class RowTable {
    private final SQLiteConnection storage;
    private final int tableNumber;
    private final int columnCount;
    private final PreparedStatement insert;
    private long lastRowid;

    RowTable(SQLiteConnection storage, int tableNumber, String declarations, int columnCount)
        throws SQLException {
      this.storage = storage;
      this.tableNumber = tableNumber;
      this.columnCount = columnCount;
      String columns = joinColumns(columnCount, index -> "c" + index);
      storage
          .getDatabase()
          ._exec(
              Text.format(
                  "CREATE TABLE header%1$d(%2$s); CREATE TABLE result%1$d(%3$s)",
                  tableNumber, declarations, columns));
      // Text is bound as bytes, which preserves invalid UTF-8.
      insert =
          storage.prepareStatement(
              Text.format(
                  "INSERT INTO result%d(rowid, %s) VALUES(?, %s)",
                  tableNumber,
                  columns,
                  joinColumns(columnCount, index -> "coalesce(CAST(? AS TEXT), ?)")));
    }

    Rows appendRows(DB database, long pointer) throws SQLException {
      String[] names = new String[columnCount];
      for (int index = 0; index < columnCount; index++) {
        names[index] = quoteIdentifier(database.column_name(pointer, index));
      }
      long firstRowid = lastRowid + 1;
      int resultCode = Codes.SQLITE_ROW;
      for (; resultCode == Codes.SQLITE_ROW; resultCode = database.step(pointer)) {
        appendRow(database, pointer);
      }
      String clauses =
          " FROM result" + tableNumber + " WHERE rowid BETWEEN " + firstRowid + " AND " + lastRowid;
      if (resultCode != Codes.SQLITE_DONE) {
        storage.getDatabase()._exec("DELETE" + clauses);
        database.throwex(resultCode);
      }
      database.reset(pointer); // EXPLAIN stays active after its last row.
      String aliases = joinColumns(columnCount, index -> "c" + index + " AS " + names[index]);
      return new Rows(
          storage,
          "SELECT " + aliases + " FROM header" + tableNumber + " UNION ALL SELECT *" + clauses,
          clauses);
    }

    private void appendRow(DB database, long pointer) throws SQLException {
      insert.setLong(1, ++lastRowid);
      for (int index = 0; index < columnCount; index++) {
        int type = database.column_type(pointer, index);
        Object value = readValue(database, pointer, index, type);
        insert.setObject(2 * index + 2, type == Codes.SQLITE_TEXT ? value : null);
        insert.setObject(2 * index + 3, value);
      }
      insert.executeUpdate();
    }
  }
}
