package io.syncline.storage.schema;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.storage.capture.Capture;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Rewrites CREATE TABLE for replication: no UNIQUE constraint, NOT NULL on key columns, and what
 * key assignment needs on a rowid alias. None of this changes how rows are stored, and the rest of
 * the text, comments included, is kept.
 */
final class TableRewriter {
  private final TableDefinition definition;
  private final List<Token> tokens;
  private final List<Replacement> replacements = new ArrayList<>();

  private TableRewriter(TableDefinition definition) {
    this.definition = definition;
    this.tokens = SqlStatement.parse(definition.sql()).getTokens();
  }

  /** Returns the rewritten SQL of {@code definition}, which {@code table} describes. */
  static String rewriteTable(TableDefinition definition, TableInfo table) {
    TableRewriter rewriter = new TableRewriter(definition);
    if (table.hasRowidAlias()) {
      rewriter.enableKeyAssignment();
    } else {
      rewriter.forbidNullKeys(table);
    }
    definition.getConstraints(Constraint.Kind.UNIQUE).forEach(rewriter::removeConstraint);
    return rewriter.applyReplacements();
  }

  private void enableKeyAssignment() {
    Constraint key = definition.getConstraints(Constraint.Kind.PRIMARY_KEY).get(0);
    if (key.tokens().stream().noneMatch(token -> token.matches("AUTOINCREMENT"))) {
      insertAfter(key.operand().isEmpty() ? key.tokens() : key.operand(), " AUTOINCREMENT");
    }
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
    replacements.add(new Replacement(start, tokens.get(nextIndex - 1).getEnd(), ""));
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
