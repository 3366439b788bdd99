package io.syncline.core.sql;

import java.util.List;

/**
 * A column or table constraint of a table definition.
 *
 * @param tokens the whole constraint, its {@code CONSTRAINT name} prefix included
 * @param operand the expression of a CHECK, DEFAULT or generated column, the name of a COLLATE, or
 *     the columns of a table-level PRIMARY KEY or UNIQUE; otherwise empty
 * @param conflictAction the keyword of the ON CONFLICT clause in lower case, "abort" by default
 */
public record Constraint(
    Kind kind, List<Token> tokens, List<Token> operand, String conflictAction) {
  /** The constraint types that Syncline distinguishes. */
  public enum Kind {
    PRIMARY_KEY,
    UNIQUE,
    NOT_NULL,
    CHECK,
    DEFAULT,
    COLLATE,
    GENERATED,
    FOREIGN_KEY,
    OTHER
  }

  /** Consumes one constraint. */
  static Constraint parse(TokenCursor cursor) {
    int start = cursor.getIndex();
    if (cursor.skipIfAt("CONSTRAINT")) {
      cursor.readToken();
    }
    Kind kind = readKind(cursor);
    List<Token> operand = readOperand(cursor, kind);
    String conflictAction = "abort";
    while (cursor.hasNext() && !isAtStart(cursor)) {
      if (cursor.skipIfAt("ON", "CONFLICT")) {
        conflictAction = SqlText.foldCase(cursor.readToken().text());
      } else if (!cursor.skipIfAt("SET", "NULL") && !cursor.skipIfAt("SET", "DEFAULT")) {
        cursor.skipTokenOrGroup();
      }
    }
    return new Constraint(kind, cursor.getTokensSince(start), operand, conflictAction);
  }

  static boolean isAtTableConstraint(TokenCursor cursor) {
    return cursor.isAt("CONSTRAINT")
        || cursor.isAt("PRIMARY")
        || cursor.isAt("UNIQUE")
        || cursor.isAt("CHECK")
        || cursor.isAt("FOREIGN");
  }

  static boolean isAtStart(TokenCursor cursor) {
    return isAtTableConstraint(cursor)
        || cursor.isAt("NOT", "NULL")
        || cursor.isAt("NULL")
        || cursor.isAt("DEFAULT")
        || cursor.isAt("COLLATE")
        || cursor.isAt("REFERENCES")
        || cursor.isAt("GENERATED", "ALWAYS", "AS")
        || cursor.isAt("AS");
  }

  private static Kind readKind(TokenCursor cursor) {
    if (!cursor.hasNext() || cursor.isAt("CONSTRAINT")) {
      return Kind.OTHER;
    }
    if (cursor.skipIfAt("GENERATED", "ALWAYS", "AS")) {
      return Kind.GENERATED;
    }
    return switch (SqlText.foldCase(cursor.readToken().text())) {
      case "primary" -> cursor.skipIfAt("KEY") ? Kind.PRIMARY_KEY : Kind.OTHER;
      case "unique" -> Kind.UNIQUE;
      case "not" -> cursor.skipIfAt("NULL") ? Kind.NOT_NULL : Kind.OTHER;
      case "check" -> Kind.CHECK;
      case "default" -> Kind.DEFAULT;
      case "collate" -> Kind.COLLATE;
      case "as" -> Kind.GENERATED;
      case "references" -> Kind.FOREIGN_KEY;
      default -> Kind.OTHER;
    };
  }

  private static List<Token> readOperand(TokenCursor cursor, Kind kind) {
    if (kind != Kind.DEFAULT && kind != Kind.COLLATE) {
      return cursor.isAt("(") ? cursor.readGroup() : List.of();
    }
    int start = cursor.getIndex();
    cursor.skipIfAt("-");
    cursor.skipIfAt("+");
    cursor.skipTokenOrGroup();
    return cursor.getTokensSince(start);
  }
}
