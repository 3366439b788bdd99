package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TokenCursor;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.ReferenceRules;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteLimits;

/**
 * Runs the statements of a migration file on a plain database, under the file's pragmas.
 *
 * <p>Until the file sets {@code foreign_keys}, they are enforced for its data statements, unless it
 * rebuilds a table: the tools that omit the pragma from such a file turn it off themselves. They
 * are never enforced for the DROP TABLE of a rebuild, which would delete or orphan the rows that
 * reference the table.
 */
public final class ScriptSession {
  private static final Set<String> EXECUTED_PRAGMAS =
      Set.of(
          "defer_foreign_keys",
          "ignore_check_constraints",
          "legacy_alter_table",
          "recursive_triggers",
          "user_version");
  private static final Set<String> REFUSED_PRAGMAS =
      Set.of(
          "application_id",
          "case_sensitive_like",
          "query_only",
          "reverse_unordered_selects",
          "schema_version",
          "writable_schema");

  private final Database database;
  private final boolean enforcesForeignKeysByDefault;
  private @Nullable Boolean foreignKeysSetting;
  private boolean enforcesForeignKeys;
  private boolean isInDeclaredTransaction;
  private boolean hasCommittedToolTransaction;

  /** The keyword and tables of the preceding data statement; consecutive INSERTs share a mode. */
  private String lastTarget = "";

  /** Opens a transaction on {@code database}, whose foreign keys must be off. */
  public ScriptSession(Database database, boolean canRebuildTable) {
    this.database = database;
    enforcesForeignKeysByDefault = !canRebuildTable;
    try {
      // The driver's default is 1 MB; the size of the file is limited already.
      database.getConnection().setLimit(SQLiteLimits.SQLITE_LIMIT_SQL_LENGTH, Integer.MAX_VALUE);
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
    database.executeScript("BEGIN");
  }

  /** What a session does with a statement. */
  public enum Treatment {
    EXECUTE,
    SKIP,
    REFUSE
  }

  public static Treatment classifyStatement(SqlStatement statement) {
    if (statement.getKind().isDefinition() || statement.getKind() == StatementKind.DATA_CHANGE) {
      return Treatment.EXECUTE;
    }
    // A missing semicolon must not hide the statement that follows it.
    if (statement.getTokens().stream()
        .skip(1)
        .anyMatch(
            token ->
                token.matchesAny(
                    "CREATE", "ALTER", "DROP", "INTO", "UPDATE", "DELETE", "PRAGMA"))) {
      return Treatment.REFUSE;
    }
    return switch (statement.getKind()) {
      case BEGIN, COMMIT -> Treatment.EXECUTE;
      case QUERY, MAINTENANCE -> Treatment.SKIP;
      case PRAGMA -> classifyPragma(readPragmaName(new TokenCursor(statement.getTokens())));
      default -> Treatment.REFUSE;
    };
  }

  /** Returns whether foreign keys were enforced for the last statement. */
  public boolean isEnforcingForeignKeys() {
    return enforcesForeignKeys;
  }

  /** Returns whether {@code entry}, the next statement, is a DROP TABLE under foreign keys. */
  boolean isCascadingDrop(MigrationScript.Entry entry) {
    return entry.getKind() == StatementKind.DROP_TABLE
        && Boolean.TRUE.equals(foreignKeysSetting)
        && !entry.isRebuildDrop();
  }

  /** A file that commits the transaction in which its tool runs it ends by opening another. */
  boolean lacksCommit() {
    return isInDeclaredTransaction && !hasCommittedToolTransaction;
  }

  /** Runs a statement whose treatment is {@code EXECUTE}. */
  public void executeStatement(MigrationScript.Entry entry) {
    switch (entry.getKind()) {
      case BEGIN, COMMIT -> {
        hasCommittedToolTransaction |=
            !isInDeclaredTransaction && entry.getKind() == StatementKind.COMMIT;
        isInDeclaredTransaction = entry.getKind() == StatementKind.BEGIN;
        database.executeScript(isInDeclaredTransaction ? "" : "COMMIT; BEGIN");
      }
      case PRAGMA -> executePragma(entry);
      default -> {
        chooseForeignKeyMode(entry);
        database.executeScript(entry.sql());
      }
    }
  }

  /** Compiles a data statement as {@link #executeStatement} would, without running it. */
  void compileStatement(MigrationScript.Entry entry) {
    chooseForeignKeyMode(entry);
    database.prepare(entry.sql()).close();
  }

  /** Commits, which checks the deferred foreign keys, and restores the connection's settings. */
  public void finishScript() {
    database.executeScript("COMMIT; PRAGMA foreign_keys = OFF; PRAGMA legacy_alter_table = OFF");
  }

  private static Treatment classifyPragma(String name) {
    if (REFUSED_PRAGMAS.contains(name)) {
      return Treatment.REFUSE;
    }
    return name.equals("foreign_keys") || EXECUTED_PRAGMAS.contains(name)
        ? Treatment.EXECUTE
        : Treatment.SKIP;
  }

  private static String readPragmaName(TokenCursor cursor) {
    cursor.readToken();
    return foldCase(cursor.readQualifiedName());
  }

  private void executePragma(MigrationScript.Entry entry) {
    TokenCursor cursor = new TokenCursor(entry.parsed().getTokens());
    if (!readPragmaName(cursor).equals("foreign_keys") || !cursor.hasNext()) {
      database.executeScript(entry.sql());
    } else if (!isInDeclaredTransaction || foreignKeysSetting == null) {
      // SQLite ignores the pragma inside a transaction, where a first one still shows the mode
      // that the file's author assumes.
      runForeignKeysPragma(entry.sql());
      foreignKeysSetting =
          (isInDeclaredTransaction && enforcesForeignKeys) ? null : enforcesForeignKeys;
    }
  }

  private void chooseForeignKeyMode(MigrationScript.Entry entry) {
    String previousTarget = lastTarget;
    lastTarget = "";
    if (foreignKeysSetting != null) {
      setForeignKeys(foreignKeysSetting && !entry.isRebuildDrop());
    } else if (entry.getKind() == StatementKind.DROP_TABLE || !enforcesForeignKeysByDefault) {
      setForeignKeys(false);
    } else if (entry.getKind() == StatementKind.DATA_CHANGE) {
      // A foreign key without a parent table cannot be enforced.
      String keyword = entry.parsed().getTokens().get(0).text();
      String target = keyword + entry.parsed().findWrittenTables();
      if (!isSameName(keyword, "INSERT") || !target.equals(previousTarget)) {
        setForeignKeys(true);
        setForeignKeys(ReferenceRules.findCompileError(database, entry.sql()).isEmpty());
      }
      lastTarget = target;
    }
  }

  private void setForeignKeys(boolean isEnforced) {
    if (isEnforced != enforcesForeignKeys) {
      runForeignKeysPragma("PRAGMA foreign_keys = " + isEnforced);
    }
  }

  private void runForeignKeysPragma(String sql) {
    long isDeferred = database.queryLong("PRAGMA defer_foreign_keys");
    database.executeScript("COMMIT; " + sql + "; BEGIN; PRAGMA defer_foreign_keys = " + isDeferred);
    enforcesForeignKeys = database.queryLong("PRAGMA foreign_keys") != 0;
  }
}
