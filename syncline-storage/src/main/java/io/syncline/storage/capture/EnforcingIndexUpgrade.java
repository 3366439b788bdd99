package io.syncline.storage.capture;

import io.syncline.core.schema.UniqueComments;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.UpgradeStep;

/** Format version 4 adds the enforcing indexes, on which the merges of release 0.3.0 would fail. */
public final class EnforcingIndexUpgrade implements UpgradeStep {
  /** The installation of capture, which follows the steps, builds them. */
  @Override
  public void upgradeDatabase(Database database) {}

  @Override
  public void downgradeSnapshot(Database snapshot) {
    UniqueEnforcement.dropIndexes(snapshot);
    // Release 0.3.0 copies a table's pages only if its definition has the same text.
    SchemaTable.editRows(
        snapshot,
        () ->
            SchemaObject.readApplicationObjects(snapshot)
                .forEach(
                    object ->
                        snapshot.execute(
                            "UPDATE sqlite_schema SET sql = ?1 WHERE ?1 <> ?2 AND sql = ?2",
                            UniqueComments.removeInsertedComments(object.sql()),
                            object.sql())));
  }
}
