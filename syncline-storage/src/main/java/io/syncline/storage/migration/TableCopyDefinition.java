package io.syncline.storage.migration;

import io.syncline.pages.sqlite.Database;
import java.util.List;

/**
 * A table that holds B-trees during an online migration.
 *
 * @param body what follows its name in CREATE TABLE
 * @param indexes the indexes of which it has counterparts
 */
record TableCopyDefinition(String name, String body, List<TableStorage.Index> indexes) {
  void createTable(Database database) {
    database.executeScript("CREATE TABLE " + name + body);
    for (TableStorage.Index index : indexes) {
      database.executeScript("CREATE INDEX " + getIndexName(index) + " ON " + name + index.terms());
    }
  }

  String getIndexName(TableStorage.Index original) {
    return name + "_" + indexes.indexOf(original);
  }
}
