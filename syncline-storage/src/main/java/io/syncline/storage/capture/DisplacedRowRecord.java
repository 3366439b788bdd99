package io.syncline.storage.capture;

import io.syncline.core.schema.Column;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;

/**
 * The outbox record with the added columns of the row that an INSERT matches under a UNIQUE
 * constraint. REPLACE deletes that row, and an old application does not write those columns again.
 *
 * <p>It is a placeholder that follows the start of the INSERT. Its values are the number of
 * columns, the id and the value of each, and the row's key.
 */
public final class DisplacedRowRecord {
  public static final int PLACEHOLDER_ID = 2;

  /** The same record for a deleted row of a table with ON DELETE CASCADE. It follows the start. */
  public static final int DELETE_PLACEHOLDER_ID = 4;

  /** The entry of {@code _syncline_meta} that a site with a pinned application has. */
  public static final String APPLICATION_VERSION_NAME = "application_schema_version";

  private static final String IS_PINNED =
      Text.format(
          "EXISTS(SELECT 1 FROM _syncline_meta WHERE name='%s' AND value>0)",
          APPLICATION_VERSION_NAME);

  private DisplacedRowRecord() {}

  /** Returns the BEFORE trigger, if one is needed, that follows those of {@link RowTriggers}. */
  static List<String> createTriggers(CapturedTable table, UniqueConflictList conflicts) {
    List<String> values = listValues(table, "t");
    if (values.isEmpty()) {
      return List.of();
    }
    String isMatch = UniqueConflictList.INDEX_NAME + " NOT NULL";
    String firstMatchClauses =
        Text.format(
            "FROM %s AS listed CROSS JOIN %s AS t WHERE listed.%s AND %s ORDER BY listed._rowid_ LIMIT 1",
            conflicts.getName(),
            table.getQuotedName(),
            isMatch,
            table.matchHelperKey("t", "listed"));
    return List.of(
        conflicts.createBeforeTrigger(
            "displaced",
            /* isInsert= */ true,
            conflicts.createListTest(isMatch) + " AND " + IS_PINNED,
            OutboxSql.createAppends(
                OutboxRecordKind.CONTINUATION, PLACEHOLDER_ID, values, firstMatchClauses)));
  }

  /** Returns the statements that follow the start of a DELETE, which a REPLACE can cascade to. */
  static List<String> createDeleteAppends(CapturedTable table) {
    List<String> values = listValues(table, "OLD");
    return values.isEmpty()
            || !SqlStatement.parse(table.definition().sql())
                .containsSequence("ON", "DELETE", "CASCADE")
        ? List.of()
        : OutboxSql.createAppends(
            OutboxRecordKind.CONTINUATION, DELETE_PLACEHOLDER_ID, values, "WHERE " + IS_PINNED);
  }

  /** Returns the values for the row {@code alias}, or none if the table has no added column. */
  private static List<String> listValues(CapturedTable table, String alias) {
    List<Column> columns =
        table.table().getCellColumns().stream()
            .filter(column -> table.table().isAddedColumn(column) && column.derivation() == null)
            .toList();
    if (columns.isEmpty()) {
      return List.of();
    }
    List<String> values = new ArrayList<>(List.of(Integer.toString(columns.size())));
    for (Column column : columns) {
      values.add(Integer.toString(column.id()));
      values.add(CapturedTable.qualifyColumn(alias, column));
    }
    values.addAll(table.getKeyValues(alias));
    return values;
  }
}
