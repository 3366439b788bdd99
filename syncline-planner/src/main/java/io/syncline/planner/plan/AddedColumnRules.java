package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.LiteralRules;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.List;
import java.util.Set;

/**
 * Checks ADD COLUMN, which SQLite accepts on an empty table in several forms that fail on a table
 * with rows.
 */
final class AddedColumnRules {
  private final TableDefinition table;
  private final ColumnInfo column;
  private final ColumnDefinition definition;
  private final Diagnostics diagnostics;

  AddedColumnRules(TableDefinition table, ColumnInfo column, Diagnostics diagnostics) {
    this.table = table;
    this.column = column;
    this.definition = table.findColumn(column.name()).orElseThrow();
    this.diagnostics = diagnostics;
  }

  /** Records the column's obstacles. */
  void checkColumn(String tableName) {
    if (column.isGenerated()) {
      checkGeneratedColumn();
      return;
    }
    List<Token> literal = LiteralRules.getDefaultTokens(definition);
    boolean isNull = literal.isEmpty() || literal.get(0).matches("NULL");
    if (literal.size() > 1 || (!isNull && !isPortableLiteral(literal.get(0)))) {
      diagnostics.addObstacle(
          Text.format(
                  "the default of the added column %s is not a literal of its type, so older rows would",
                  column.name())
              + " fail or differ between sites",
          "use a decimal number for a numeric column and a quoted string for a text column; for a computed default, rebuild the table");
    } else if (isNull && column.isNotNull()) {
      diagnostics.addObstacle(
          "NOT NULL without a default fails on a site whose table has rows",
          Text.format("give %s a literal DEFAULT, or remove NOT NULL", column.name()));

    } else if (!hasCheckOnOtherColumns()) {
      checkDefault(tableName);
    }
  }

  private void checkGeneratedColumn() {
    if (definition.isStoredGenerated()) {
      diagnostics.addObstacle(
          "a STORED column cannot be added on a site whose table has rows", "use VIRTUAL");
    }
    if (definition.hasConstraint(Constraint.Kind.CHECK)) {
      diagnostics.addObstacle(
          "a CHECK on an added generated column depends on a site's rows", "remove the CHECK");
    }
  }

  /** Returns whether SQLite 3.40 reads {@code literal} for older rows as later versions do. */
  private boolean isPortableLiteral(Token literal) {
    return !literal.matchesAny("CURRENT_TIME", "CURRENT_DATE", "CURRENT_TIMESTAMP")
        && LiteralRules.isPortableDefault(literal, column.getAffinity());
  }

  private boolean hasCheckOnOtherColumns() {
    Set<String> ownName = Set.of(SqlText.foldCase(column.name()));
    return definition.constraints().stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.CHECK)
        .anyMatch(check -> !ownName.containsAll(table.findInputColumns(check.operand())));
  }

  /** Adds the column to a one-row table and compares that row with a newly inserted one. */
  private void checkDefault(String tableName) {
    String script =
        Text.format(
            """
        CREATE TABLE %1$s(_syncline_id INTEGER PRIMARY KEY) %2$s;
        INSERT INTO %1$s DEFAULT VALUES;
        ALTER TABLE %1$s ADD COLUMN %3$s;
        INSERT INTO %1$s DEFAULT VALUES;
        """,
            quoteIdentifier(tableName),
            column.isStrict() ? "STRICT" : "",
            SqlText.getSource(table.sql(), definition.tokens()));
    try (Database probe = Database.createInMemory()) {
      probe.executeScript(script);
      List<Value> values =
          probe.queryList("SELECT * FROM " + quoteIdentifier(tableName), row -> row.getValue(1));
      if (!values.get(0).equals(values.get(1))) {
        diagnostics.addObstacle(
            Text.format(
                "older rows would show the default %s and new rows %s",
                values.get(0), values.get(1)),
            "write the default as a literal of the column's type");
      }

    } catch (StorageException e) {
      diagnostics.addObstacle(
          Text.format(
              "adding %s fails on a site whose table has rows: %s",
              column.name(), Diagnostics.describeError(e)),
          "use a literal default that satisfies the column's type and CHECK");
    }
  }
}
