package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generated partial indexes that are empty between statements.
 *
 * <ul>
 *   <li>A <i>blob guard</i> makes incremental blob writes fail, because they fire no trigger.
 *       SQLite refuses them on an indexed column.
 *   <li>A {@link UniqueGuard} covers only reserved values, and raises the error of {@link
 *       UniqueActions}.
 * </ul>
 *
 * <p>CREATE INDEX would scan the table, so each is built on an empty template table and then
 * reassigned in sqlite_schema.
 */
final class GuardIndexes {
  static final String NAME_GLOB = "_syncline_*_guard_*";

  private static final String TEMPLATE_TABLE = Capture.NAME_PREFIX + "template";

  private record Guard(String name, String tableName, String sql) {}

  private final List<Guard> guards = new ArrayList<>();

  void addTable(CapturedTable table, List<UniqueIndex> indexes) {
    List<Column> keyColumns = table.table().getKeyColumns();
    String valueNames =
        table.table().getLiveColumns().stream()
            .filter(column -> !keyColumns.contains(column))
            .map(column -> quoteIdentifier(column.name()))
            .collect(Collectors.joining(","));
    if (table.rowidKind() != RowidKind.NONE && !valueNames.isEmpty()) {
      addGuard(table, "INDEX", "_syncline_blob_guard_" + table.getId(), valueNames, "0");
    }
    for (UniqueIndex index : indexes) {
      if (index.hasOnlyColumns()) {
        String condition = UniqueGuard.of(table, indexes).createMembershipTest("", List.of(index));
        String names =
            IntStream.range(0, index.collations().size())
                .mapToObj(
                    position ->
                        quoteIdentifier(index.definition().terms().get(position).get(0).getName())
                            + " COLLATE "
                            + index.collations().get(position))
                .collect(Collectors.joining(","));
        String name = "_syncline_unique_guard_" + table.getId() + "_" + index.number();
        addGuard(table, "UNIQUE INDEX", name, names, condition);
      }
    }
  }

  /** Creates the indexes on the template table. */
  void allocateIndexes(Database database) {
    database.executeScript("CREATE TABLE " + TEMPLATE_TABLE + "(id)");
    for (Guard guard : guards) {
      database.executeScript(Text.format("CREATE INDEX %s ON %s(id)", guard.name, TEMPLATE_TABLE));
    }
  }

  /** Moves the indexes to their tables. sqlite_schema must be writable. */
  void assignIndexes(Database database) {
    // The reload reads rows in rowid order, and each index's row follows that of its table.
    List<Long> rowids =
        database.queryList(
            "SELECT rowid FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? ORDER BY rowid",
            row -> row.getLong(0),
            TEMPLATE_TABLE);
    for (int index = 0; index < guards.size(); index++) {
      database.execute(
          "UPDATE sqlite_schema SET tbl_name = ?, sql = ? WHERE rowid = ?",
          guards.get(index).tableName,
          guards.get(index).sql,
          rowids.get(index));
    }
  }

  private void addGuard(
      CapturedTable table, String type, String name, String columnNames, String condition) {
    String sql =
        Text.format(
            "CREATE %s %s ON %s(%s) WHERE %s",
            type, name, table.getQuotedName(), columnNames, condition);
    guards.add(new Guard(name, table.table().getName(), sql));
  }
}
