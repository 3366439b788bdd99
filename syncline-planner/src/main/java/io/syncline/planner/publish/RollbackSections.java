package io.syncline.planner.publish;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.util.Text;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a migration that contains its own rollback. Other tools start such a section with a
 * comment, which SQLite ignores, so its statements would run right after the change.
 */
final class RollbackSections {
  /** The markers of goose and sql-migrate, dbmate, MyBatis, Play, tern, and the Node tools. */
  private static final Pattern MARKER =
      Pattern.compile(
          "(?im)(?<!-)-{2,}+\\h*+(?:\\+\\h*(?:goose|migrate)\\h+down\\b|migrate:\\h*down\\b|//\\h*@undo\\b|!downs\\b"
              + "|create above / drop below|down(?: migration)?\\h*$)");

  private RollbackSections() {}

  /**
   * Throws if SQL follows a rollback marker in a comment of {@code sql}, which has LF line endings.
   */
  static void checkAbsent(String fileName, String sql) {
    int[] commentStart = {0};
    SqlScript.scanStatements(
        sql,
        token -> {
          if (token.start() - commentStart[0] > "--".length()) {
            checkComments(fileName, sql, commentStart[0], token.start());
          }
          commentStart[0] = token.getEnd();
        },
        unused -> {});
  }

  private static void checkComments(String fileName, String sql, int start, int end) {
    Matcher marker = MARKER.matcher(sql).region(start, end);
    if (marker.find()) {
      throw new SchemaRefusedException(
          "migration " + fileName,
          List.of(
              new ValidationError(
                  "line " + sql.substring(0, marker.end()).lines().count(),
                  Text.format(
                      "'%s' starts a rollback section, whose statements would run too and undo the migration",
                      marker.group().strip()),
                  "delete the marker and its statements; to undo a migration later, publish another one")));
    }
  }
}
