package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.schema.Column;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generated partial indexes that are empty between statements.
 *
 * <ul>
 *   <li>A <i>blob guard</i> makes incremental blob writes fail, because they fire no trigger.
 *       SQLite refuses them on an indexed column.
 *   <li>A <i>unique guard</i> covers only reserved keys, and raises the error of {@link
 *       UniqueActions}.
 * </ul>
 *
 * <p>CREATE INDEX would scan the table, so each is built on an empty template table and then
 * reassigned in sqlite_schema.
 */
final class GuardIndexes {
  static final String NAME_GLOB = "_syncline_*_guard_*";

  private static final String TEMPLATE_TABLE = Capture.NAME_PREFIX + "template";

  /** In a run of site id 0, which no site has. A double represents it exactly. */
  private static final long FIRST_RESERVED_KEY = 0x5AC391E7L << 32;

  private record Guard(String name, String tableName, String sql) {}

  private final List<Guard> guards = new ArrayList<>();

  /** Returns the literal that the first key column has in the copy {@code copyIndex}, 0 or 1. */
  static String getReservedKey(UniqueIndex index, int copyIndex) {
    CapturedTable table = index.table();
    // SQLite checks the rowid before the guard, and any other key after it.
    long offset = 2L * index.number() + (table.rowidKind() == RowidKind.KEY ? copyIndex : 0);
    // Text and blobs have the form of a UUID, which a CHECK on a key is most likely to require.
    return switch (table.table().getKeyColumns().get(0).affinity()) {
      case TEXT -> Text.format("'5ac391e7-62d4-4b08-9f1c-%012x'", offset);
      case BLOB -> Text.format("x'5ac391e762d44b089f1c%012x'", offset);
      default -> Long.toString(FIRST_RESERVED_KEY + (offset << 32));
    };
  }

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
        // The unary plus keeps SQLite from matching the condition against bound parameters.
        String condition =
            Text.format(
                "+%s IN (%s,%s)",
                quoteIdentifier(keyColumns.get(0).name()),
                getReservedKey(index, 0),
                getReservedKey(index, 1));
        String names =
            index.definition().terms().stream()
                .map(term -> quoteIdentifier(term.get(0).getName()))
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
