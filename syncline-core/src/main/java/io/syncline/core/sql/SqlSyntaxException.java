package io.syncline.core.sql;

import io.syncline.core.SynclineException;

/** SQL text that cannot be tokenized or does not have the expected structure. */
public final class SqlSyntaxException extends SynclineException {
  private static final long serialVersionUID = 1;

  SqlSyntaxException(int line, String problem) {
    super("SQL syntax error at line " + line + ": " + problem);
  }
}
