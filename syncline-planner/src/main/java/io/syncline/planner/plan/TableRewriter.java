package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Rewrites CREATE TABLE for replication: no UNIQUE constraint besides the key, NOT NULL on key
 * columns, a CHECK for each NOT NULL that a late row can violate, and what key assignment needs on
 * a rowid alias. None of this changes how rows are stored, and the rest of the text, comments
 * included, is kept.
 */
public final class TableRewriter {
  /** Starts the name of a CHECK that stands for NOT NULL, so that its error has SQLite's words. */
  static final String NOT_NULL_CHECK_PREFIX = "NOT NULL constraint failed: ";

  /** The comment distinguishes it from an AUTOINCREMENT that the table's author declared. */
  private static final String IMPLICIT_AUTOINCREMENT = " /* implicit */ AUTOINCREMENT";

  private final TableDefinition definition;
  private final List<Token> tokens;
  private final List<Replacement> replacements = new ArrayList<>();

  private TableRewriter(TableDefinition definition) {
    this.definition = definition;
    this.tokens = SqlStatement.parse(definition.sql()).getTokens();
  }

  /** Returns the rewritten SQL of {@code definition}, which {@code table} describes. */
  static String rewriteTable(TableDefinition definition, TableInfo table, Table catalogTable) {
    TableRewriter rewriter = new TableRewriter(definition);
    if (table.hasRowidAlias()) {
      rewriter.enableKeyAssignment();
    } else {
      rewriter.forbidNullKeys(table);
    }
    Constraint keyConstraint = UniqueIndexes.findKeyConstraint(definition, table).orElse(null);
    definition.getConstraints(Constraint.Kind.UNIQUE).stream()
        .filter(constraint -> !constraint.equals(keyConstraint))
        .forEach(rewriter::removeConstraint);
    catalogTable.getCellColumns().stream()
        .filter(column -> !column.isNotNull())
        .forEach(column -> rewriter.replaceNotNull(table.name(), column.name()));
    return rewriter.applyReplacements();
  }

  /** Returns the SQL of {@code definition} with NOT NULL for each CHECK that stands for it. */
  static String restoreNotNull(TableDefinition definition) {
    TableRewriter rewriter = new TableRewriter(definition);
    definition.getConstraints(Constraint.Kind.CHECK).stream()
        .filter(check -> check.tokens().get(1).getName().startsWith(NOT_NULL_CHECK_PREFIX))
        .forEach(check -> rewriter.replaceConstraint(check, "NOT NULL"));
    return rewriter.applyReplacements();
  }

  /** Returns the SQL of {@code definition} with a CHECK for the NOT NULL of {@code columnNames}. */
  public static String replaceNotNullByChecks(
      TableDefinition definition, String tableName, List<String> columnNames) {
    TableRewriter rewriter = new TableRewriter(definition);
    columnNames.forEach(name -> rewriter.replaceNotNull(tableName, name));
    return rewriter.applyReplacements();
  }

  /** Returns the SQL of {@code definition} without its UNIQUE constraints. */
  public static String removeUniqueConstraints(TableDefinition definition) {
    TableRewriter rewriter = new TableRewriter(definition);
    definition.getConstraints(Constraint.Kind.UNIQUE).forEach(rewriter::removeConstraint);
    return rewriter.applyReplacements();
  }

  private void replaceNotNull(String tableName, String columnName) {
    String check =
        Text.format(
            "CONSTRAINT %s CHECK (%s IS NOT NULL)",
            quoteIdentifier(NOT_NULL_CHECK_PREFIX + tableName + "." + columnName),
            quoteIdentifier(columnName));
    definition.findColumn(columnName).orElseThrow().constraints().stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.NOT_NULL)
        .forEach(constraint -> replaceConstraint(constraint, check));
  }

  private void replaceConstraint(Constraint constraint, String text) {
    List<Token> replaced = constraint.tokens();
    replacements.add(
        new Replacement(replaced.get(0).start(), replaced.get(replaced.size() - 1).getEnd(), text));
  }

  /** Returns the SQL of a table with a rowid alias, with what key assignment needs. */
  public static String addKeyAssignment(TableDefinition definition) {
    TableRewriter rewriter = new TableRewriter(definition);
    rewriter.enableKeyAssignment();
    return rewriter.applyReplacements();
  }

  /**
   * Returns the stored CREATE TABLE {@code sql} with AUTOINCREMENT only if its author declared it.
   */
  public static String removeImplicitAutoincrement(String sql) {
    return SqlStatement.parse(sql).getTokens().stream()
        .filter(token -> token.matches("AUTOINCREMENT"))
        .map(token -> token.getEnd() - IMPLICIT_AUTOINCREMENT.length())
        .filter(start -> sql.startsWith(IMPLICIT_AUTOINCREMENT, start))
        .findFirst()
        .map(
            start ->
                sql.substring(0, start) + sql.substring(start + IMPLICIT_AUTOINCREMENT.length()))
        .orElse(sql);
  }

  private void requireAutoincrement() {
    Constraint key = definition.getConstraints(Constraint.Kind.PRIMARY_KEY).get(0);
    if (key.tokens().stream().noneMatch(token -> token.matches("AUTOINCREMENT"))) {
      insertAfter(key.operand().isEmpty() ? key.tokens() : key.operand(), IMPLICIT_AUTOINCREMENT);
    }
  }

  private void enableKeyAssignment() {
    requireAutoincrement();
    if (!definition.sql().contains(Capture.KEY_MARKER_CHECK)) {
      List<Token> body = SqlStatement.parse(definition.sql()).skipObjectName().readGroup();
      insertAfter(body, ", " + Capture.KEY_MARKER_CHECK);
    }
  }

  private void forbidNullKeys(TableInfo table) {
    for (int index = 0; index < table.columns().size(); index++) {
      TableInfo.ColumnInfo column = table.columns().get(index);
      ColumnDefinition columnDefinition = definition.columns().get(index);
      if (column.isKey() && !column.isNotNull()) {
        insertAfter(columnDefinition.tokens(), " NOT NULL");
      }
    }
  }

  /** Removes a constraint, and the comma before it unless another constraint needs that comma. */
  private void removeConstraint(Constraint constraint) {
    int firstIndex = tokens.indexOf(constraint.tokens().get(0));
    int nextIndex = firstIndex + constraint.tokens().size();
    boolean removesComma =
        tokens.get(firstIndex - 1).matches(",") && !isFollowedByKeptConstraint(nextIndex);
    int start = tokens.get(firstIndex - (removesComma ? 2 : 1)).getEnd();
    replacements.add(
        new Replacement(start, tokens.get(nextIndex - 1).getEnd(), " " + UniqueComments.COMMENT));
  }

  private boolean isFollowedByKeptConstraint(int tokenIndex) {
    for (Constraint constraint : definition.tableConstraints()) {
      if (constraint.tokens().get(0).equals(tokens.get(tokenIndex))) {
        return constraint.kind() != Constraint.Kind.UNIQUE
            || isFollowedByKeptConstraint(tokenIndex + constraint.tokens().size());
      }
    }
    return false;
  }

  private void insertAfter(List<Token> precedingTokens, String text) {
    int offset = precedingTokens.get(precedingTokens.size() - 1).getEnd();
    replacements.add(new Replacement(offset, offset, text));
  }

  private String applyReplacements() {
    replacements.sort(Comparator.comparingInt(Replacement::start));
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Replacement replacement : replacements) {
      result.append(definition.sql(), offset, replacement.start()).append(replacement.text());
      offset = replacement.end();
    }
    return result.append(definition.sql().substring(offset)).toString();
  }

  private record Replacement(int start, int end, String text) {}
}
