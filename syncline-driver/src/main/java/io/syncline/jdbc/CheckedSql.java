package io.syncline.jdbc;

/** One statement that the driver permits, and what it needs from the transaction. */
record CheckedSql(String text, Access access) {
  /** A statement's effect on the transaction. */
  enum Access {
    /** Needs no transaction: a query without a table. */
    NONE,
    /**
     * PRAGMA, EXPLAIN or maintenance. It begins no transaction, but SQLite can count it as a write.
     */
    UTILITY,
    READ,
    WRITE,
    /** BEGIN with the write lock. */
    BEGIN,
    BEGIN_DEFERRED,
    /** COMMIT or ROLLBACK. */
    END,
    SAVEPOINT
  }
}
