package io.syncline.jdbc;

import io.syncline.core.sql.SqlText;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.DB;
import org.sqlite.core.SafeStmtPtr;

/**
 * The compiled programs of one connection's closed writes. Compiling a write includes its capture
 * triggers and takes far longer than running it, and frameworks prepare it again for each save.
 * SQLite recompiles a program after a schema change.
 */
final class StatementCache {
  private static final int MAX_PROGRAM_COUNT = 64;
  private static final int MAX_SQL_LENGTH = 4_096;

  /** {@code compiledSql} differs from the statement's text if {@link UpsertRewriter} changed it. */
  record Program(SafeStmtPtr pointer, int parameterCount, String compiledSql) {}

  /** In the order of their last use. Closing the connection finalizes them. */
  private final Map<String, Program> programsBySql = new LinkedHashMap<>();

  /** Excludes DDL and {@code RETURNING *}, whose columns a migration can change. */
  static boolean isCacheable(CheckedSql statement) {
    if (statement.access() != CheckedSql.Access.WRITE
        || statement.text().length() > MAX_SQL_LENGTH) {
      return false;
    }
    String sql = SqlText.foldCase(statement.text());
    return StatementGuard.WRITE_KEYWORDS.stream().anyMatch(sql::startsWith)
        && !(sql.contains("returning") && sql.contains("*"));
  }

  synchronized @Nullable Program takeProgram(String sql) {
    return programsBySql.remove(sql);
  }

  void returnProgram(String sql, Program program) throws SQLException {
    program.pointer().safeRunInt(DB::reset);
    program.pointer().safeRunInt(DB::clear_bindings);
    Program evicted = storeProgram(sql, program);
    if (evicted != null) {
      evicted.pointer().close();
    }
  }

  private synchronized @Nullable Program storeProgram(String sql, Program program) {
    Program replaced = programsBySql.put(sql, program);
    return programsBySql.size() > MAX_PROGRAM_COUNT
        ? programsBySql.remove(programsBySql.keySet().iterator().next())
        : replaced;
  }
}
