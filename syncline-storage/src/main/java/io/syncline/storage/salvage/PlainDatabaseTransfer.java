package io.syncline.storage.salvage;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Carries over the objects that an application created in a new file after {@code data.db} was
 * lost.
 */
public final class PlainDatabaseTransfer {
  private PlainDatabaseTransfer() {}

  /**
   * Copies the objects of {@code previousFile} that {@code target} lacks, and returns descriptions
   * of the losses.
   */
  public static List<String> copyObjects(Path previousFile, Replica target) {
    SalvageReport report = new SalvageReport();
    List<String> incompleteTables = new ArrayList<>();
    Database database = target.getDatabase();
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    try (Database source = Database.openReadOnly(previousFile)) {
      SchemaObject.readApplicationObjects(source).stream()
          .sorted(Comparator.comparing(SchemaObject::isTrigger))
          .forEachOrdered(
              object ->
                  report.tryStep(
                      object.getKey(),
                      () ->
                          database.runInTransaction(
                              () -> copyObject(source, object, target, report, incompleteTables))));
    }
    for (String name : incompleteTables) {
      if (!StoredRecordTransfer.tryCopyTable(previousFile, database, name, report)) {
        StoredRecordTransfer.copyValues(previousFile, database, name, report);
        report.addLoss("the unreadable rows of " + name);
      }
    }
    return report.getLosses();
  }

  private static void copyObject(
      Database source,
      SchemaObject object,
      Replica target,
      SalvageReport report,
      List<String> incompleteTables) {
    Database database = target.getDatabase();
    if (database.queryLong(
            "SELECT 1 FROM sqlite_schema WHERE name = ? COLLATE NOCASE", object.name())
        != 0) {
      if (object.isTable()
          && source.queryLong("SELECT 1 FROM " + SqlText.quoteIdentifier(object.name())) != 0) {
        report.addLoss("the rows of " + object.name());
      }
    } else if (target.getSchema().getCatalog().findLiveTable(object.tableName()).isPresent()) {
      report.addLoss(object.getKey()); // It could be drift, and has not seen the snapshot's rows.
    } else if (!SchemaRows.hasTree(object)) {
      SchemaRows.declareObjects(database, List.of(object));
      database.executeScript("SELECT 1 FROM sqlite_schema LIMIT 1"); // Fails if it is malformed.
    } else {
      ApplicationStubs.createObject(database, object);
      if (object.isTable() && !ReadableRows.copyRows(source, database, object.name())) {
        incompleteTables.add(object.name());
      }
      if (object.isTable() && object.parseSql().containsSequence("AUTOINCREMENT")) {
        report.tryStep(
            "the AUTOINCREMENT counter of " + object.name(),
            () -> {
              long counter =
                  source.queryLong("SELECT seq FROM sqlite_sequence WHERE name = ?", object.name());
              database.execute("DELETE FROM sqlite_sequence WHERE name = ?", object.name());
              database.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", object.name(), counter);
            });
      }
    }
  }
}
