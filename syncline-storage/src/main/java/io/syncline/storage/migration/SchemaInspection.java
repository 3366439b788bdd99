package io.syncline.storage.migration;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.schema.LocalObjectRules;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A comparison of a replica's sqlite_schema with its baseline. */
public final class SchemaInspection {
  private static final String REPAIR_FIX = "run `syncline repair`";

  private final Map<String, SchemaBaseline.Entry> expectedEntries;
  private final Map<String, SchemaObject> objectsByKey = new LinkedHashMap<>();
  private final List<SchemaObject> unexpectedObjects = new ArrayList<>();
  private final List<String> unreplicatedTables = new ArrayList<>();
  private final Set<ValidationError> drift = new LinkedHashSet<>();
  private final Map<Integer, String> newestTriggerKeys = new LinkedHashMap<>();
  private final List<SchemaObject> unreplicatedObjects = new ArrayList<>();
  private final List<String> missingGuardKeys = new ArrayList<>();
  private final Set<String> recreatedTableKeys = new HashSet<>();
  private final Catalog catalog;
  private boolean hasVersionDependentIndex;

  public SchemaInspection(Database database, Catalog catalog) {
    this.catalog = catalog;
    SchemaBaseline baseline = new SchemaBaseline(database);
    if (baseline.isSchemaVerified()) {
      expectedEntries = Map.of();
      return;
    }
    expectedEntries = baseline.readEntries();
    List<SchemaObject> objects = SchemaObject.readAll(database);
    objects.forEach(object -> objectsByKey.put(object.getKey(), object));
    objects.stream()
        .dropWhile(object -> !object.name().equals(Capture.getSentinelTableName()))
        .filter(
            object ->
                object.isTable()
                    && (catalog.findLiveTable(object.name()).isPresent()
                        || !expectedEntries.containsKey(object.getKey())))
        .forEach(table -> recreatedTableKeys.add(table.getKey()));
    for (Table table : catalog.getLiveTables()) {
      objects.stream()
          .filter(object -> object.isTrigger() && object.belongsTo(table.getName()))
          .forEach(trigger -> newestTriggerKeys.put(table.getId(), trigger.getKey()));
    }
    expectedEntries.forEach(this::checkExpectedObject);
    List<SchemaObject> otherObjects =
        objects.stream().filter(object -> !expectedEntries.containsKey(object.getKey())).toList();
    otherObjects.forEach(this::checkOtherObject);
    LocalObjectRules.findHarmfulObjects(objects, catalog)
        .forEach(
            (object, obstacle) -> {
              unexpectedObjects.add(object);
              drift.add(obstacle);
            });
    hasVersionDependentIndex =
        drift.isEmpty() && !MaskedIndexes.listVersionDependent(database, catalog).isEmpty();
  }

  boolean hasVersionDependentIndex() {
    return hasVersionDependentIndex;
  }

  public List<ValidationError> getDrift() {
    return List.copyOf(drift);
  }

  List<String> getUnreplicatedTables() {
    return List.copyOf(unreplicatedTables);
  }

  /** Returns the views, and the plain indexes on replicated tables, that only this site has. */
  List<SchemaObject> getUnreplicatedObjects() {
    return unreplicatedObjects;
  }

  /** Returns whether a guard index was dropped. It holds no data, so it is simply created again. */
  boolean isGuardMissing() {
    return !missingGuardKeys.isEmpty();
  }

  /** Returns whether the table and its capture triggers are as Syncline left them. */
  public boolean isIntact(Table table) {
    return isUnchanged("table " + table.getName()) && !hasChangedCapture(table.getName());
  }

  /**
   * Returns whether DROP TABLE may have removed the table, whatever has its name now. ALTER TABLE
   * keeps its position in sqlite_schema, its triggers and its guard indexes.
   */
  public boolean mayBeDropped(Table table) {
    String name = table.getName();
    if (isIntact(table)) {
      return false;
    }
    return recreatedTableKeys.contains("table " + findPresentName(name))
        || !objectsByKey.containsKey("table " + Capture.getSentinelTableName())
        || expectedEntries.entrySet().stream()
            .filter(entry -> SqlText.isSameName(entry.getValue().tableName(), name))
            .map(Map.Entry::getKey)
            .noneMatch(key -> SchemaBaseline.isCaptureObject(key) && objectsByKey.containsKey(key));
  }

  /** Returns the indexes, views and triggers that must be removed to end the drift. */
  public List<SchemaObject> getUnexpectedObjects() {
    return unexpectedObjects;
  }

  /** Returns whether the baseline has the object, and it was neither altered nor rebuilt. */
  public boolean isUnchanged(String key) {
    SchemaObject object = objectsByKey.get(key);
    SchemaBaseline.Entry entry = expectedEntries.get(key);
    return expectedEntries.isEmpty()
        || (object != null
            && entry != null
            && entry.matches(object)
            && !recreatedTableKeys.contains(key));
  }

  /**
   * Returns whether writes to the table may have gone unrecorded. ALTER TABLE keeps the triggers,
   * but a table that took the place of a renamed one has none.
   */
  public boolean hasCaptureGap(String tableName) {
    if (isRenamed(tableName)) {

      return findCaptureTriggerKeys(tableName).stream()
              .anyMatch(trigger -> !objectsByKey.containsKey(trigger))
          || (objectsByKey.containsKey("table " + tableName)
              && catalog.getLiveTables().stream()
                  .noneMatch(table -> findPresentName(table.getName()).equals(tableName)));
    }
    return isUnchanged("table " + tableName)
        ? hasChangedCapture(tableName)
        : !objectsByKey.keySet().containsAll(findCaptureTriggerKeys(tableName));
  }

  public boolean hasChangedCapture(String tableName) {
    return !findCaptureTriggerKeys(tableName).stream().allMatch(this::isUnchanged);
  }

  public boolean isRenamed(String tableName) {
    return !findPresentName(tableName).equals(tableName);
  }

  /** Returns the table's present name; its capture triggers follow it through a rename. */
  public String findPresentName(String tableName) {
    for (String key : findCaptureTriggerKeys(tableName)) {
      SchemaObject trigger = objectsByKey.get(key);
      if (trigger != null) {
        return trigger.tableName();
      }
    }
    return tableName;
  }

  /** Returns whether a local trigger is newer than a capture trigger, and so fires before it. */
  public boolean hasTriggerAheadOfCapture() {
    return newestTriggerKeys.values().stream()
        .anyMatch(key -> !SchemaBaseline.isCaptureObject(key));
  }

  private List<String> findCaptureTriggerKeys(String tableName) {
    return expectedEntries.entrySet().stream()
        .filter(entry -> SqlText.isSameName(entry.getValue().tableName(), tableName))
        .map(Map.Entry::getKey)
        .filter(key -> key.startsWith("trigger ") && SchemaBaseline.isCaptureObject(key))
        .toList();
  }

  private void checkExpectedObject(String key, SchemaBaseline.Entry entry) {
    if (isUnchanged(key)) {
      return;
    }
    if (key.startsWith("index ")
        && SchemaBaseline.isCaptureObject(key)
        && !objectsByKey.containsKey(key)) {
      missingGuardKeys.add(key);
      return;
    }
    String change =
        !objectsByKey.containsKey(key)
            ? "dropped or renamed"
            : recreatedTableKeys.contains(key) ? "rebuilt" : "changed";
    if (SchemaBaseline.isCaptureObject(key)) {
      drift.add(
          new ValidationError(
              "table " + entry.tableName(),
              "its capture objects were " + change + ", so edits may not be recorded",
              REPAIR_FIX));
    } else {
      drift.add(new ValidationError(key, "it was " + change + " outside a migration", REPAIR_FIX));
    }
  }

  private void checkOtherObject(SchemaObject object) {
    boolean isOnInternalTable = SqlText.isReservedName(object.tableName());
    if ((object.isLocal() && !isOnInternalTable) || SqlText.isReservedName(object.name())) {
      return;
    }
    boolean isAttached = isOnInternalTable || catalog.findLiveTable(object.tableName()).isPresent();
    if (object.isTable()) {
      unreplicatedTables.add(object.name());
    } else if (object.isView()
        || (isAttached
            && object.isIndex()
            && !object.parseSql().containsSequence("CREATE", "UNIQUE"))) {
      unreplicatedObjects.add(object);
    } else if (isAttached || expectedEntries.containsKey("view " + object.tableName())) {
      unexpectedObjects.add(object);
      drift.add(
          new ValidationError(
              object.getKey(),
              "it was created outside a migration",
              object.isTrigger() && !isOnInternalTable
                  ? Text.format(
                      "drop it and create it as local_%s, or %s", object.name(), REPAIR_FIX)
                  : "drop it, or " + REPAIR_FIX));
    }
  }
}
