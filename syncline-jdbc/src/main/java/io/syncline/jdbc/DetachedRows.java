package io.syncline.jdbc;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;
import org.sqlite.core.SafeStmtPtr;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * The remaining rows of an unfinished query, copied so that the query can release its snapshot. The
 * copy is in a temporary database, which spills to disk. sqlite-jdbc's result set reads through its
 * statement's native pointer, so replacing that pointer redirects every accessor.
 */
final class DetachedRows implements AutoCloseable {
  private final CoreStatement query;
  private final SafeStmtPtr originalPointer;
  private final Connection copy;

  DetachedRows(CoreStatement query) throws SQLException {
    this.query = query;
    originalPointer = query.pointer;
    copy = new JDBC4Connection("jdbc:sqlite:", "", new Properties());
  }

  /** Copies the query's current row and all later ones, and leaves it on the current row's copy. */
  void detachQuery() throws SQLException {
    copy.setAutoCommit(false);
    Statement cursor = copy.createStatement();
    String selectSql = originalPointer.safeRun((db, pointer) -> createTables(cursor, db, pointer));
    originalPointer.safeRunConsume(this::copyRows);
    cursor.execute(selectSql);
    query.pointer = ((CoreStatement) cursor).pointer;
  }

  /** Gives the statement its own pointer back, and deletes the copy. */
  @Override
  public void close() throws SQLException {
    query.pointer = originalPointer;
    copy.close();
  }

  /**
   * Returns the query for the copy. Its first arm is empty and supplies the column names and
   * declared types. The second has the values, in columns without affinity.
   */
  private static String createTables(Statement statement, DB database, long pointer)
      throws SQLException {
    StringJoiner declarations = new StringJoiner(",");
    StringJoiner valueColumns = new StringJoiner(",");
    StringJoiner aliases = new StringJoiner(",");
    for (int index = 0; index < database.column_count(pointer); index++) {
      String type = database.column_decltype(pointer, index);
      declarations.add("c" + index + (type == null ? "" : " " + quoteIdentifier(type)));
      valueColumns.add("c" + index);
      aliases.add("c" + index + " AS " + quoteIdentifier(database.column_name(pointer, index)));
    }
    statement.executeUpdate(
        Text.format(
            "CREATE TABLE header(%s); CREATE TABLE result(%s)", declarations, valueColumns));
    return Text.format("SELECT %s FROM header UNION ALL SELECT * FROM result", aliases);
  }

  private void copyRows(DB database, long pointer) throws SQLException {
    int columnCount = database.column_count(pointer);
    StringJoiner values = new StringJoiner(",", "INSERT INTO result VALUES(", ")");
    for (int index = 0; index < columnCount; index++) {
      // Text is bound as bytes, which preserves invalid UTF-8.
      values.add("coalesce(CAST(? AS TEXT), ?)");
    }
    try (PreparedStatement insert = copy.prepareStatement(values.toString())) {
      int resultCode;
      do {
        for (int index = 0; index < columnCount; index++) {
          int type = database.column_type(pointer, index);
          Object value = readValue(database, pointer, index, type);
          insert.setObject(2 * index + 1, type == Codes.SQLITE_TEXT ? value : null);
          insert.setObject(2 * index + 2, value);
        }
        insert.executeUpdate();
        resultCode = database.step(pointer);
      } while (resultCode == Codes.SQLITE_ROW);
      if (resultCode != Codes.SQLITE_DONE) {
        database.throwex(resultCode);
      }
    }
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
}
