package io.syncline.storage.sqlite;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.DerivationEvaluator;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates derivations in a private in-memory database, which is opened on first use. Not
 * thread-safe.
 *
 * <p>Each expression is a generated column of a table with one row, so SQLite applies affinities
 * and collations, and rejects what is not deterministic. Values that need no conversion take a
 * cheaper query without a table.
 */
public final class SqliteEvaluator implements DerivationEvaluator, AutoCloseable {
  private final Table table;
  private final Map<Integer, Program> programsByColumnId = new HashMap<>();
  private @Nullable Database database;

  private record Program(
      List<Affinity> sourceAffinities, Statement query, Statement update, Statement select) {}

  public SqliteEvaluator(Table table) {
    this.table = table;
  }

  /** Throws {@link StorageException} unless {@code column}'s expression is valid. */
  public void checkExpression(Column column) {
    getProgram(column);
  }

  @Override
  public @Nullable Value evaluateExpression(Column column, List<Value> rowValues) {
    List<Value> sourceValues = table.hasChangedKey() ? formatKeys(column, rowValues) : rowValues;
    Program program = getProgram(column);
    boolean canCast = true;
    for (int index = 0; index < sourceValues.size(); index++) {
      Value value = sourceValues.get(index);
      canCast &=
          program.sourceAffinities().get(index).isKeptByCast(value.getStorageClass())
              && !isNegativeZero(value);
    }
    try {
      if (canCast) {
        Value result = runStatement(program.query(), sourceValues);
        if (column.affinity().isStoredUnchanged(result.getStorageClass())
            && !isNegativeZero(result)) {
          return result;
        } else if (column.affinity() == Affinity.INTEGER
            && result instanceof Value.RealValue real
            && real.value() == (int) real.value()) {
          return Value.ofInteger((int) real.value()); // The usual result of round().
        }
      }
      runStatement(program.update(), sourceValues);
      return runStatement(program.select(), List.of());
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return null;
    }
  }

  /** Only a column without affinity keeps its sign. */
  private static boolean isNegativeZero(Value value) {
    return value instanceof Value.RealValue real
        && Double.doubleToRawLongBits(real.value()) == Long.MIN_VALUE;
  }

  private List<Value> formatKeys(Column column, List<Value> rowValues) {
    return IntStream.range(0, rowValues.size())
        .mapToObj(
            index ->
                table
                    .getColumn(column.getSources().get(index).columnId())
                    .formatKeyAt(column.addedVersion() - 1, rowValues.get(index)))
        .toList();
  }

  private static Value runStatement(Statement statement, List<Value> parameters) {
    for (int index = 0; index < parameters.size(); index++) {
      statement.bindValue(index + 1, parameters.get(index));
    }
    Value result = statement.step() ? statement.getValue(0) : Value.NULL;
    statement.reset();
    return result;
  }

  private Program getProgram(Column column) {
    Program program = programsByColumnId.get(column.id());
    return program != null
        ? program
        : programsByColumnId.computeIfAbsent(column.id(), id -> compileProgram(column));
  }

  private Program compileProgram(Column column) {
    if (database == null) {
      database = Database.createInMemory();
      database.executeScript("BEGIN"); // Never committed: a commit costs more than an evaluation.
    }
    String tableName = "column_" + column.id();
    String expression =
        SqlText.normalizeExpression(
            Tokenizer.tokenize(Objects.requireNonNull(column.derivation()).expression()),
            column.getSources().stream().map(Derivation.Source::name).toList());
    database.executeScript(
        Text.format(
            """
            CREATE TABLE %1$s(_syncline_is_bound%2$s,
              _syncline_result %3$s AS (CASE WHEN _syncline_is_bound THEN (%4$s) END) STORED);
            INSERT INTO %1$s DEFAULT VALUES""",
            tableName,
            formatSources(column, ", %1$s %2$s COLLATE %3$s"),
            column.affinity(),
            expression));
    return new Program(
        column.getSources().stream().map(source -> getAffinity(column, source)).toList(),
        database.prepare(
            Text.format(
                "SELECT %s FROM (SELECT NULL%s)",
                expression, formatSources(column, ", CAST(? AS %2$s) COLLATE %3$s AS %1$s"))),
        database.prepare(
            Text.format(
                "UPDATE OR FAIL %s SET _syncline_is_bound = 1%s",
                tableName, formatSources(column, ", %1$s = ?"))),
        database.prepare("SELECT _syncline_result FROM " + tableName));
  }

  /** Formats {@code template} with each source's name, affinity and collation. */
  private String formatSources(Column column, String template) {
    return column.getSources().stream()
        .map(
            source ->
                Text.format(
                    template,
                    quoteIdentifier(source.name()),
                    getAffinity(column, source),
                    source.collation()))
        .collect(Collectors.joining());
  }

  private Affinity getAffinity(Column column, Derivation.Source source) {
    return table.getColumn(source.columnId()).getAffinityAt(column.addedVersion() - 1);
  }

  @Override
  public void close() {
    if (database != null) {
      database.close();
    }
  }
}
