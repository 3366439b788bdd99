package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement that the driver permits, and what it needs from the transaction.
 *
 * @param definition the parsed statement if it is DDL, which is checked again at each execution
 * @param requestsWriteLock whether the application wrote BEGIN IMMEDIATE or BEGIN EXCLUSIVE
 */
record CheckedSql(
    String text, Access access, @Nullable SqlStatement definition, boolean requestsWriteLock) {
  CheckedSql(String text, Access access, @Nullable SqlStatement definition) {
    this(text, access, definition, false);
  }

  CheckedSql(String text, Access access) {
    this(text, access, null);
  }

  boolean isRelease() {
    return SqlStatement.parse(text).getTokens().get(0).matches("RELEASE");
  }

  /** Returns the case-folded name in SAVEPOINT, RELEASE or ROLLBACK TO. */
  String getSavepointName() {
    List<Token> tokens = SqlStatement.parse(text).getTokens();
    return SqlText.foldCase(tokens.get(tokens.size() - 1).getName());
  }

  /** A statement's effect on the transaction. */
  enum Access {
    /** Needs no transaction: a query without a table. */
    NONE,
    /**
     * EXPLAIN, or a PRAGMA that changes no page. It begins no transaction, but SQLite can count it
     * as a write.
     */
    UTILITY,
    /** VACUUM, or a PRAGMA that reorganizes pages. It begins no transaction. */
    MAINTENANCE,
    /** ANALYZE, REINDEX, or a PRAGMA that a rollback undoes. */
    TRANSACTIONAL_MAINTENANCE,
    READ,
    WRITE,
    /** BEGIN, which the driver repeats with the write lock once SQLite has accepted it. */
    BEGIN,
    BEGIN_DEFERRED,
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    /** RELEASE or ROLLBACK TO. */
    END_SAVEPOINT;

    boolean isMaintenance() {
      return this == MAINTENANCE || this == TRANSACTIONAL_MAINTENANCE;
    }
  }
}
