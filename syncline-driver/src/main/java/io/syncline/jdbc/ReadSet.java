package io.syncline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.codec.Hash;
import java.security.MessageDigest;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * The distinct queries of one transaction, which can run again to show whether their results
 * changed.
 */
final class ReadSet {
  private static final long MAX_HEAP_BYTES = 16 << 20;
  private static final int HEAP_BYTES_PER_OBJECT = 48;

  /** Ends a query of which the application read only the start, and which may have no end. */
  private static final long MAX_ROW_COUNT = 10_000_000;

  private final Map<String, Set<List<@Nullable Object>>> parametersBySql = new LinkedHashMap<>();
  private long byteCount;

  /** Takes ownership of {@code parameters}, which are in sqlite-jdbc's representation. */
  void addQuery(String sql, @Nullable Object[] parameters) {
    if (!isComplete()) {
      return;
    }
    if (!parametersBySql.containsKey(sql)) {
      byteCount += estimateByteCount(sql);
    }
    List<@Nullable Object> values = Arrays.asList(parameters);
    values.replaceAll(value -> value instanceof byte[] bytes ? bytes.clone() : value);
    if (parametersBySql.computeIfAbsent(sql, unused -> new LinkedHashSet<>()).add(values)) {
      byteCount += HEAP_BYTES_PER_OBJECT;
      values.forEach(value -> byteCount += estimateByteCount(value));
    }
  }

  void clearQueries() {
    parametersBySql.clear();
    byteCount = 0;
  }

  /** Returns a hash of every query's rows in the open transaction; empty beyond the size limits. */
  Optional<String> hashResults(SynclineConnection connection) throws SQLException {
    if (!isComplete()) {
      return Optional.empty();
    }
    MessageDigest digest = Hash.createDigest();
    long remainingRowCount = MAX_ROW_COUNT;
    for (var entry : parametersBySql.entrySet()) {
      try (PreparedStatement query = new JDBC4PreparedStatement(connection, entry.getKey())) {
        for (List<@Nullable Object> parameters : entry.getValue()) {
          connection.checkNotCancelled();
          for (int index = 0; index < parameters.size(); index++) {
            query.setObject(index + 1, parameters.get(index));
          }
          remainingRowCount -= hashRows(query, remainingRowCount, digest);
        }
      } catch (SQLException e) {
        if (e.getErrorCode() != Codes.SQLITE_ERROR) {
          throw e;
        }
        return Optional.empty(); // A migration has removed what the query reads.
      }
    }
    return remainingRowCount == 0
        ? Optional.empty()
        : Optional.of(HexFormat.of().formatHex(digest.digest()));
  }

  private static long hashRows(PreparedStatement query, long maxRowCount, MessageDigest digest)
      throws SQLException {
    long rowCount = 0;
    try (ResultSet rows = query.executeQuery()) {
      for (; rowCount < maxRowCount && rows.next(); rowCount++) {
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
          Object value = rows.getObject(index);
          byte[] bytes =
              value == null || value instanceof Number
                  ? String.valueOf(value).getBytes(UTF_8)
                  : rows.getBytes(index);
          digest.update(
              ((value == null ? "" : value.getClass().getName()) + bytes.length + ":")
                  .getBytes(UTF_8));
          digest.update(bytes);
        }
      }
    }
    digest.update((byte) ';');
    return rowCount;
  }

  private boolean isComplete() {
    return byteCount <= MAX_HEAP_BYTES;
  }

  private static long estimateByteCount(@Nullable Object value) {
    long length =
        value instanceof String text
            ? text.length()
            : value instanceof byte[] bytes ? bytes.length : 0;
    return HEAP_BYTES_PER_OBJECT + length;
  }
}
