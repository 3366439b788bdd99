package io.syncline.sim.history;

import io.syncline.sim.model.SqlValue;

/**
 * The clauses that follow a generated column's type in the current definition of its table.
 *
 * @param collateClause empty, or with a leading space
 */
record ColumnClauses(boolean isNotNull, SqlValue defaultValue, String collateClause) {
  static final ColumnClauses NONE = new ColumnClauses(false, SqlValue.NULL, "");

  String formatSql() {
    return (isNotNull ? " NOT NULL" : "")
        + (defaultValue.equals(SqlValue.NULL) ? "" : " DEFAULT " + defaultValue)
        + collateClause;
  }
}
