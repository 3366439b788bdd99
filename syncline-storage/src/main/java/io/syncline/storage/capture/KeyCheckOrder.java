package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.Constraint;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The order in which SQLite checks the key and the UNIQUE constraints of a table as it was
 * declared. It decides which row an upsert without a target updates if it matches two.
 *
 * <p>SQLite checks the rowid first, then the newest index, and those declared with REPLACE last. An
 * {@link EnforcingIndex} is newer than the key's index, so a key that must precede it needs a
 * second, newer index.
 */
final class KeyCheckOrder {
  /** The position of a UNIQUE constraint's check. */
  enum Position {
    BEFORE_KEY,
    AFTER_ROWID,
    /** After the index of {@link #formatKeyIndex}. */
    AFTER_KEY_INDEX,
    /** The stored definition does not determine it, or no index can reproduce it. */
    UNSUPPORTED
  }

  private KeyCheckOrder() {}

  static Position findPosition(Database database, UniqueIndex index) {
    CapturedTable table = index.table();
    if (table.rowidKind() == CapturedTable.RowidKind.KEY) {
      return Position.AFTER_ROWID;
    } else if (hasExplicitKeyIndex(database, table)) {
      return Position.UNSUPPORTED;
    }
    List<Position> positions =
        listPossibleOffsets(index).stream()
            .map(offset -> findPosition(database, index, offset))
            .distinct()
            .toList();
    return positions.size() == 1 ? positions.get(0) : Position.UNSUPPORTED;
  }

  /** Returns the position of {@code index} if the table's SQL declared it at {@code offset}. */
  private static Position findPosition(Database database, UniqueIndex index, int offset) {
    CapturedTable table = index.table();
    long priority = computePriority(index.constraint().conflictAction(), offset);
    for (Constraint key : table.definition().getConstraints(Constraint.Kind.PRIMARY_KEY)) {
      int keyOffset =
          isKeyIndexedLast(database, table) ? table.definition().sql().length() : getOffset(key);
      if (computePriority(key.conflictAction(), keyOffset) > priority) {
        // CREATE INDEX cannot declare a conflict action.
        return key.conflictAction().equals("abort")
            ? Position.AFTER_KEY_INDEX
            : Position.UNSUPPORTED;
      }
    }
    // The UNIQUE constraints that remain in the definition include the key.
    return table.definition().getConstraints(Constraint.Kind.UNIQUE).stream()
            .anyMatch(key -> computePriority(key.conflictAction(), getOffset(key)) > priority)
        ? Position.UNSUPPORTED
        : Position.BEFORE_KEY;
  }

  /** SQLite checks the constraint with the greatest result first. */
  private static long computePriority(String conflictAction, int offset) {
    return conflictAction.equals("replace") ? offset : (1L << Integer.SIZE) + offset;
  }

  /**
   * Returns the offsets in the table's SQL at which {@code index} can have been declared. {@code
   * Integer.MAX_VALUE} stands for CREATE UNIQUE INDEX.
   */
  private static List<Integer> listPossibleOffsets(UniqueIndex index) {
    CapturedTable table = index.table();
    // The catalog lists the constraints of the definition first, in their order.
    List<UniqueConstraint> declaredConstraints =
        table.table().getUniqueConstraints().stream()
            .takeWhile(constraint -> constraint.indexName().startsWith("unique_"))
            .toList();
    int constraintIndex = declaredConstraints.indexOf(index.constraint());
    String sql = table.definition().sql();
    if (constraintIndex < 0) {
      return List.of(Integer.MAX_VALUE);
    } else if (!UniqueComments.removeInsertedComments(sql).equals(sql)) {
      // Releases before 0.3.0 did not mark the offset. Only a key can be on the key's column.
      boolean isKeyFirst =
          table.definition().columns().get(0).hasConstraint(Constraint.Kind.PRIMARY_KEY);
      return isKeyFirst ? List.of(sql.length() - 1) : List.of(0, sql.length() - 1);
    }
    List<Integer> offsets =
        Pattern.compile(UniqueComments.COMMENT, Pattern.LITERAL)
            .matcher(sql)
            .results()
            .map(MatchResult::start)
            .collect(Collectors.toList());
    if (offsets.size() == declaredConstraints.size()) {
      return List.of(offsets.get(constraintIndex));
    } else if (offsets.size() < declaredConstraints.size()) {
      // The surplus constraints are indexes that the application has named with that prefix.
      return List.of(
          constraintIndex < offsets.size() ? offsets.get(constraintIndex) : Integer.MAX_VALUE);
    }
    return offsets; // DROP INDEX leaves the comment of its constraint.
  }

  static String getKeyIndexName(CapturedTable table) {
    return EnforcingIndexSql.KEY_NAME_PREFIX + table.getId();
  }

  /** Returns the definition of the second index on the key of {@code table}. */
  static String formatKeyIndex(CapturedTable table) {
    return Text.format(
        "CREATE UNIQUE INDEX %s ON %s(%s) WHERE %s",
        quoteIdentifier(getKeyIndexName(table)),
        table.getQuotedName(),
        table.table().getKeyColumns().stream()
            .map(
                column ->
                    quoteIdentifier(column.name()) + " COLLATE " + column.keyCollation().name())
            .collect(Collectors.joining(",")),
        EnforcingIndexSql.MARKER);
  }

  private static boolean hasExplicitKeyIndex(Database database, CapturedTable table) {
    return database.queryLong(
            "SELECT 1 FROM pragma_index_list(?, 'main') WHERE \"unique\" AND origin = 'c' AND name NOT GLOB '_syncline_*'",
            table.table().getName())
        != 0;
  }

  /**
   * SQLite indexes the INTEGER PRIMARY KEY of a WITHOUT ROWID table after all other constraints.
   */
  private static boolean isKeyIndexedLast(Database database, CapturedTable table) {
    return table.rowidKind() == CapturedTable.RowidKind.NONE
        && database.queryLong(
                "SELECT group_concat(type) LIKE 'INTEGER' FROM pragma_table_info(?, 'main') WHERE pk",
                table.table().getName())
            != 0
        && table.definition().columns().stream()
            .flatMap(column -> column.findConstraint(Constraint.Kind.PRIMARY_KEY).stream())
            .flatMap(key -> key.tokens().stream())
            .noneMatch(token -> token.matches("DESC"));
  }

  private static int getOffset(Constraint constraint) {
    return constraint.tokens().get(0).start();
  }
}
