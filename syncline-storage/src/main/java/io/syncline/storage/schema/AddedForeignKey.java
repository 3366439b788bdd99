package io.syncline.storage.schema;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/**
 * A foreign key that an old application does not know, and whose {@code action} its writes to
 * {@code parent} would run. {@code id} is that of {@code PRAGMA foreign_key_list}.
 */
public record AddedForeignKey(
    Table child, int id, String firstColumnName, Table parent, String action, int addedVersion) {
  /**
   * Returns those of {@code schema} whose action destroys values, for {@code applicationVersion}.
   */
  public static List<AddedForeignKey> listDestructive(
      Database schema, Catalog catalog, int applicationVersion) {
    List<AddedForeignKey> keys = new ArrayList<>();
    for (Table child : catalog.getLiveTables()) {
      schema.forEachRow(
          """
          SELECT "table", "from", iif(on_delete IN ('NO ACTION', 'RESTRICT'), 'ON UPDATE ' || on_update, 'ON DELETE ' || on_delete) AS action, id
          FROM pragma_foreign_key_list(?)
          WHERE seq = 0 AND action NOT IN ('ON UPDATE NO ACTION', 'ON UPDATE RESTRICT', 'ON UPDATE CASCADE')""",
          row -> {
            String columnName = row.getString(1);
            int addedVersion =
                child.getLiveColumns().stream()
                    .filter(column -> SqlText.isSameName(column.name(), columnName))
                    .mapToInt(Column::addedVersion)
                    .reduce(child.getCreatedVersion(), Math::max);
            catalog
                .findLiveTable(row.getString(0))
                .filter(
                    parent ->
                        addedVersion > applicationVersion
                            && parent.getCreatedVersion() <= applicationVersion)
                .ifPresent(
                    parent ->
                        keys.add(
                            new AddedForeignKey(
                                child,
                                row.getInt(3),
                                columnName,
                                parent,
                                row.getString(2),
                                addedVersion)));
          },
          child.getName());
    }
    return keys;
  }
}
