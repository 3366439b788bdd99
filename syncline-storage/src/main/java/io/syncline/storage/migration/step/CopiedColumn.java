package io.syncline.storage.migration.step;

import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.stream.Collectors;

/** A column that a key change fills with the unchanged values of the replaced table's column. */
public record CopiedColumn(String tableName, String name, String previousName) {
  private static final String STEP_PREFIX = "/* copied columns */ VALUES ";

  /** Returns the SQL of a step that lists the nonempty {@code columns} and has no effect. */
  public static String formatStep(List<CopiedColumn> columns) {
    return columns.stream()
        .map(
            column ->
                Text.format(
                    "(%s, %s, %s)",
                    quoteString(column.tableName),
                    quoteString(column.name),
                    quoteString(column.previousName)))
        .collect(Collectors.joining(", ", STEP_PREFIX, ""));
  }

  public static List<CopiedColumn> readColumns(
      Database database, Migration migration, String tableName) {
    return migration.getSteps().stream()
        .filter(step -> step.sql().startsWith(STEP_PREFIX))
        .flatMap(
            step ->
                database
                    .queryList(
                        step.sql(),
                        row ->
                            new CopiedColumn(row.getString(0), row.getString(1), row.getString(2)))
                    .stream())
        .filter(column -> column.tableName.equals(tableName))
        .toList();
  }
}
