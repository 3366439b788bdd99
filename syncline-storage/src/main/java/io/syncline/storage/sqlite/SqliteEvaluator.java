package io.syncline.storage.sqlite;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.row.DerivationEvaluator;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Tokenizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates derivations in a private in-memory database, which is opened on first use. Not
 * thread-safe.
 *
 * <p>Each expression is a generated column of a table with one row. SQLite therefore applies the
 * affinities and collations, and rejects what is not deterministic, such as {@code date(x)} where x
 * is 'now'.
 */
public final class SqliteEvaluator implements DerivationEvaluator, AutoCloseable {
  private final Table table;
  private final Map<Integer, Program> programsByColumnId = new HashMap<>();
  private @Nullable Database database;

  private record Program(Statement update, Statement select) {}

  public SqliteEvaluator(Table table) {
    this.table = table;
  }

  /** Throws {@link StorageException} unless {@code column}'s expression is valid. */
  public void checkExpression(Column column) {
    getProgram(column);
  }

  @Override
  public @Nullable Value evaluateExpression(Column column, List<Value> sourceValues) {
    Program program = getProgram(column);
    try {
      for (int index = 0; index < sourceValues.size(); index++) {
        program.update().bindValue(index + 1, sourceValues.get(index));
      }
      program.update().execute();
      program.select().step();
      return program.select().getValue(0);
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return null;
    } finally {
      program.select().reset();
    }
  }

  private Program getProgram(Column column) {
    return programsByColumnId.computeIfAbsent(column.id(), id -> compileProgram(column));
  }

  private Program compileProgram(Column column) {
    if (database == null) {
      database = Database.createInMemory();
      database.executeScript("BEGIN"); // Never committed: a commit costs more than an evaluation.
    }
    Derivation derivation = Objects.requireNonNull(column.derivation());
    List<String> names = new ArrayList<>();
    StringBuilder definitions = new StringBuilder();
    StringBuilder assignments = new StringBuilder();
    for (Derivation.Source source : derivation.sources()) {
      String name = quoteIdentifier(source.name());
      names.add(source.name());
      definitions.append(
          Text.format(
              ", %s %s COLLATE %s",
              name, table.getColumn(source.columnId()).affinity(), source.collation()));
      assignments.append(", ").append(name).append(" = ?");
    }
    String tableName = "column_" + column.id();
    database.executeScript(
        Text.format(
            """
            CREATE TABLE %1$s(_syncline_is_bound%2$s,
              _syncline_result %3$s AS (CASE WHEN _syncline_is_bound THEN (%4$s) END) STORED);
            INSERT INTO %1$s DEFAULT VALUES""",
            tableName,
            definitions,
            column.affinity(),
            SqlText.normalizeExpression(Tokenizer.tokenize(derivation.expression()), names)));
    return new Program(
        database.prepare(
            Text.format("UPDATE OR FAIL %s SET _syncline_is_bound = 1%s", tableName, assignments)),
        database.prepare("SELECT _syncline_result FROM " + tableName));
  }

  @Override
  public void close() {
    if (database != null) {
      database.close();
    }
  }
}
