package io.syncline.planner.plan;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks the external-content full-text indexes of the published schema. */
final class FullTextRules {
  private FullTextRules() {}

  /** Refuses each defect that {@code nextSchema} has and {@code previousSchema} lacks. */
  static void checkIndexes(Database previousSchema, Database nextSchema, Diagnostics diagnostics) {
    List<ValidationError> errors = findErrors(nextSchema);
    if (!errors.isEmpty()) {
      errors.removeAll(findErrors(previousSchema));
      diagnostics.addObstacles(errors);
    }
  }

  private static List<ValidationError> findErrors(Database schema) {
    List<ValidationError> errors = new ArrayList<>();
    for (SchemaObject index : SchemaObject.readApplicationObjects(schema)) {
      index.findContentTableName().ifPresent(name -> checkIndex(schema, index, name, errors));
    }
    return errors;
  }

  private static void checkIndex(
      Database schema, SchemaObject index, String contentName, List<ValidationError> errors) {
    try {
      schema.executeScript("SELECT * FROM " + SqlText.quoteIdentifier(index.name()) + " LIMIT 1");
    } catch (StorageException e) {
      errors.add(
          new ValidationError(
              index.getKey(),
              "the full-text index names a table or column that does not exist after this file",
              "drop it and its triggers at the start of the file; at the end create them with the new names, and 'rebuild' it"));
      return;
    }
    List<Token> tokens = index.parseSql().getTokens();
    schema.forEachRow(
        """
        SELECT content.name, lower(content.type) FROM pragma_table_xinfo(?) AS content
        JOIN pragma_table_info(?) AS searched ON searched.name = content.name COLLATE NOCASE""",
        row -> {
          if (Affinity.ofDeclaredType(row.getString(1), /* isStrict= */ false) == Affinity.REAL
              && !isUnindexed(tokens, row.getString(0))) {
            errors.add(
                new ValidationError(
                    index.getKey(),
                    Text.format(
                        "SQLite versions print the REAL column %s with different digits, which corrupts the full-text index",
                        row.getString(0)),
                    "remove that column from the index and its triggers, or declare it UNINDEXED"));
          }
        },
        contentName,
        index.name());
  }

  /** FTS5 has {@code name UNINDEXED}, and FTS4 {@code notindexed=name}. */
  private static boolean isUnindexed(List<Token> tokens, String columnName) {
    return IntStream.range(2, tokens.size() - 1)
        .filter(position -> SqlText.isSameName(tokens.get(position).getName(), columnName))
        .anyMatch(
            position ->
                tokens.get(position + 1).matches("UNINDEXED")
                    || tokens.get(position - 2).matches("NOTINDEXED"));
  }
}
