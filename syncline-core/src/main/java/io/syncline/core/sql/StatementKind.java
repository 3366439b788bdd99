package io.syncline.core.sql;

/** What a statement does, decided by its leading keywords. */
public enum StatementKind {
  CREATE_TABLE,
  CREATE_VIRTUAL_TABLE,
  CREATE_INDEX,
  CREATE_VIEW,
  CREATE_TRIGGER,
  ALTER_TABLE,
  DROP_TABLE,
  DROP_INDEX,
  DROP_VIEW,
  DROP_TRIGGER,
  /** INSERT, REPLACE, UPDATE or DELETE, with or without a WITH clause. */
  DATA_CHANGE,
  /** SELECT, VALUES or EXPLAIN. */
  QUERY,
  BEGIN,
  /** COMMIT or END. */
  COMMIT,
  /** ROLLBACK of the whole transaction. */
  ROLLBACK,
  /** SAVEPOINT, RELEASE or ROLLBACK TO. */
  SAVEPOINT,
  PRAGMA,
  /** VACUUM, ANALYZE or REINDEX. */
  MAINTENANCE,
  /** ATTACH, DETACH, or text that is not SQL. */
  OTHER;

  /** Returns whether the statement creates, alters or drops a schema object. */
  public boolean isDefinition() {
    return compareTo(DROP_TRIGGER) <= 0;
  }
}
