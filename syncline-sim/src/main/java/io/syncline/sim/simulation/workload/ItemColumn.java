package io.syncline.sim.simulation.workload;

import io.syncline.sim.model.SqlValue;
import io.syncline.storage.sqlite.Database;
import java.util.List;

/**
 * A non-key column of the table {@code item}. Its default and every value written to it start with
 * {@code id}, so the checkers identify a column across renames without Syncline's catalog.
 */
public record ItemColumn(int id, String name) {
  /** Returns the columns in table order. */
  public static List<ItemColumn> readColumns(Database database) {
    return database.queryList(
        "SELECT CAST(trim(dflt_value, '''') AS INT), name FROM pragma_table_info('item')"
            + " WHERE pk = 0 ORDER BY cid",
        row -> new ItemColumn(row.getInt(0), row.getString(1)));
  }

  public SqlValue getDefaultValue() {
    return SqlValue.of(id + ":default");
  }

  /** Returns whether {@code value} is this column's default or was written to this column. */
  public boolean ownsValue(SqlValue value) {
    return value.bytes().startsWith(id + ":");
  }

  SqlValue createValue(int editId) {
    return SqlValue.of(id + ":e" + editId);
  }

  String formatDefinition() {
    return name + " TEXT DEFAULT " + getDefaultValue();
  }
}
