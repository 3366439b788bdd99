package io.syncline.storage.schema;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/** The replicated and capture objects as Syncline last left them, each with a checksum. */
public final class SchemaBaseline {
  private final Database database;
  private final DoubleQuotedStrings doubleQuotedStrings;

  public SchemaBaseline(Database database) {
    this.database = database;
    doubleQuotedStrings = new DoubleQuotedStrings(database);
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_schema_object(
          key TEXT PRIMARY KEY, table_name TEXT NOT NULL, checksum INTEGER NOT NULL) WITHOUT ROWID;
        CREATE TABLE _syncline_verified_schema(checksum INTEGER NOT NULL);
        """);
  }

  public static boolean isCaptureObject(String key) {
    String name = key.substring(key.indexOf(' ') + 1);
    return name.startsWith("_syncline_capture_")
        || EnforcingIndexSql.isEnforcingIndex(name)
        || name.startsWith("_syncline_blob_guard_")
        || name.startsWith("_syncline_unique_guard_");
  }

  /** Returns the expected objects by {@link SchemaObject#getKey}. */
  public Map<String, Entry> readEntries() {
    Map<String, Entry> entries = new LinkedHashMap<>();
    database.forEachRow(
        "SELECT key, table_name, checksum FROM _syncline_schema_object",
        row -> entries.put(row.getString(0), new Entry(row.getString(1), row.getLong(2))));
    return entries;
  }

  /** Runs {@code change} and adds its effect to the baseline, leaving unexpected objects out. */
  public void recordChange(Runnable change) {
    Set<String> unexpectedKeys = new HashSet<>();
    SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> !object.isLocal() || !SqlText.isLocalName(object.tableName()))
        .forEach(object -> unexpectedKeys.add(object.getKey()));
    unexpectedKeys.removeAll(readEntries().keySet());
    change.run();
    replaceEntries(
        SchemaObject.readAll(database).stream()
            .filter(object -> !unexpectedKeys.contains(object.getKey()))
            .toList());

    if (unexpectedKeys.isEmpty()) {
      database.execute("INSERT INTO _syncline_verified_schema VALUES (?)", computeSchemaChecksum());
    }
  }

  /** Makes those of {@code objects} that are replicated or belong to capture the baseline. */
  public void replaceEntries(List<SchemaObject> objects) {
    database.executeScript(
        "DELETE FROM _syncline_schema_object; DELETE FROM _syncline_verified_schema");
    for (SchemaObject object : objects) {
      if (isCaptureObject(object.getKey())
          || !(object.isLocal() || SqlText.isReservedName(object.name()))) {
        database.execute(
            "INSERT INTO _syncline_schema_object VALUES (?, ?, ?)",
            object.getKey(),
            object.tableName(),
            computeChecksum(object.sql()));
      }
    }
  }

  /** Returns whether all of sqlite_schema is as it was when it had nothing to report. */
  public boolean isSchemaVerified() {
    return database.queryLong(
            "SELECT count(*) FROM _syncline_verified_schema WHERE checksum = ?",
            computeSchemaChecksum())
        > 0;
  }

  private long computeSchemaChecksum() {
    return database
        .queryFirst(
            "SELECT group_concat(sql) FROM sqlite_schema WHERE name NOT GLOB ?",
            row -> computeChecksum(row.getBytes(0)),
            SchemaObject.PREPARED_NAME_PREFIX + "*")
        .orElseThrow();
  }

  /**
   * Ignores index masks, exempt keys, inserted comments, and quotes, which SQLite adds to names
   * when a rename is undone.
   */
  private static long computeChecksum(String sql) {
    return computeChecksum(
        IndexMasks.removeMasks(
                EnforcingIndexSql.getInvariantText(UniqueComments.removeInsertedComments(sql)))
            .replace("\"", "")
            .getBytes(StandardCharsets.UTF_8));
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }

  /** An expected object. */
  public final class Entry {
    private final String tableName;
    private final long checksum;

    private Entry(String tableName, long checksum) {
      this.tableName = tableName;
      this.checksum = checksum;
    }

    public String tableName() {
      return tableName;
    }

    public boolean matches(SchemaObject object) {
      return checksum == computeChecksum(object.sql())
          || doubleQuotedStrings
              .listOriginals(object.sql())
              .anyMatch(sql -> checksum == computeChecksum(sql));
    }
  }
}
