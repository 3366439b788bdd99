package io.syncline.sim.simulation.workload;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.model.DerivedColumn;
import io.syncline.sim.model.SqlValue;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A non-key column of the table {@code item}. Its default and every value written to it start with
 * {@code id}, so the checkers identify a column across renames without Syncline's catalog.
 *
 * <p>A transform prefixes each value, and the default, with the new column's id. The default of
 * column 7, converted from column 3, is therefore "7:3:default".
 */
public record ItemColumn(int id, String name, String defaultText) {
  ItemColumn(int id, String name) {
    this(id, name, id + ":default");
  }

  /** Returns the columns in table order. */
  public static List<ItemColumn> readColumns(Database database) {
    return database.queryList(
        "SELECT trim(dflt_value, ''''), name FROM pragma_table_info('item')"
            + " WHERE pk = 0 ORDER BY cid",
        row -> parseColumn(row.getString(1), row.getString(0)));
  }

  public SqlValue getDefaultValue() {
    return SqlValue.of(defaultText);
  }

  /** Adds the transforms that produced this column to {@code derivedColumns}. */
  public void collectTransforms(Map<Integer, DerivedColumn> derivedColumns) {
    String sourceDefault = defaultText.substring(defaultText.indexOf(':') + 1);
    if (sourceDefault.contains(":")) {
      ItemColumn source = parseColumn(name, sourceDefault);
      derivedColumns.put(
          id,
          new DerivedColumn(
              Map.of(source.id, source.getDefaultValue()),
              Set.of(source.id),
              values ->
                  SqlValue.of(id + ":" + values.getOrDefault(source.id, SqlValue.NULL).bytes())));
      source.collectTransforms(derivedColumns);
    }
  }

  private static ItemColumn parseColumn(String name, String defaultText) {
    return new ItemColumn(
        Integer.parseInt(defaultText.substring(0, defaultText.indexOf(':'))), name, defaultText);
  }

  public boolean isSuccessorOf(ItemColumn source) {
    return equals(source.createSuccessor(id, name));
  }

  ItemColumn createSuccessor(int newId, String newName) {
    return new ItemColumn(newId, newName, newId + ":" + defaultText);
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
