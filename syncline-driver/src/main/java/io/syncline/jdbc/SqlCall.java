package io.syncline.jdbc;

import java.sql.SQLException;

/** A JDBC operation with a result. */
@FunctionalInterface
interface SqlCall<T> {
  T call() throws SQLException;
}
