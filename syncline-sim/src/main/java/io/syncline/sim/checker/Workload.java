package io.syncline.sim.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Operation;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The schema, its migrations and the transactions.
 *
 * <p>A transaction's first and last statements insert a ledger row, so every read shows which
 * transactions it contains. Between them it edits shared rows, which all devices contend for, and
 * may insert a private row, which nothing overwrites. Every value names its author, transaction and
 * column id. The column ids are the checker's own. A transform adds a prefix to each value of a
 * column, so a read shows whether a value has passed through it exactly once.
 */
final class Workload {
  static final int LEDGER_ROWS_PER_TRANSACTION = 2;
  static final List<String> SHARED_KEYS =
      IntStream.range(0, 24).mapToObj(index -> "shared-" + index).toList();
  static final List<String> INITIAL_SCHEMA =
      List.of(
          "CREATE TABLE ledger(author INTEGER, sequence INTEGER, part INTEGER, is_last INTEGER, PRIMARY KEY(author, sequence, part)) WITHOUT ROWID",
          "CREATE TABLE item(id TEXT PRIMARY KEY, alpha TEXT, beta TEXT, gamma TEXT)",
          "CREATE TABLE version_marker(id TEXT PRIMARY KEY, v1 TEXT)",
          "CREATE TABLE restore_marker(id TEXT PRIMARY KEY)",
          "CREATE TABLE bulk(id INTEGER PRIMARY KEY, sequence INTEGER, payload TEXT)",
          "CREATE INDEX bulk_payload ON bulk(payload)");

  /** Both maps are by column id. */
  private record Version(
      Map<Integer, String> columnNames, Map<Integer, String> prefixes, String migration) {}

  private static final List<Version> VERSIONS =
      List.of(
          new Version(Map.of(1, "alpha", 2, "beta", 3, "gamma"), Map.of(), ""),
          new Version(
              Map.of(1, "alpha", 2, "beta", 3, "gamma", 4, "delta"),
              Map.of(),
              "ALTER TABLE item ADD COLUMN delta TEXT;\n"),
          new Version(
              Map.of(1, "beta", 2, "alpha", 3, "gamma", 4, "delta"),
              Map.of(),
              """
              ALTER TABLE item RENAME COLUMN alpha TO swap;
              ALTER TABLE item RENAME COLUMN beta TO alpha;
              ALTER TABLE item RENAME COLUMN swap TO beta;
              """),
          new Version(
              Map.of(1, "beta", 2, "alpha", 4, "delta"),
              Map.of(2, "recoded/"),
              """
              ALTER TABLE item DROP COLUMN gamma;
              UPDATE item SET alpha = 'recoded/' || alpha;
              """),
          new Version(
              Map.of(1, "beta", 2, "alpha", 4, "delta", 5, "gamma"),
              Map.of(2, "recoded/", 4, "rebuilt/"),
              """
              CREATE TABLE new_item(id TEXT PRIMARY KEY, delta TEXT, gamma TEXT, alpha TEXT, beta TEXT);
              INSERT INTO new_item(id, delta, alpha, beta) SELECT id, 'rebuilt/' || delta, alpha, beta FROM item;
              DROP TABLE item;
              ALTER TABLE new_item RENAME TO item;
              """),
          new Version(
              Map.of(2, "alpha", 4, "epsilon", 5, "gamma", 6, "beta"),
              Map.of(2, "copied/recoded/", 4, "rebuilt/"),
              """
              ALTER TABLE item RENAME COLUMN delta TO epsilon;
              ALTER TABLE item DROP COLUMN beta;
              ALTER TABLE item ADD COLUMN beta TEXT;
              ALTER TABLE item RENAME COLUMN alpha TO source;
              ALTER TABLE item ADD COLUMN alpha TEXT;
              UPDATE item SET alpha = 'copied/' || source;
              ALTER TABLE item DROP COLUMN source;
              """));
  static final int LAST_VERSION = VERSIONS.size();

  private Workload() {}

  /** Returns the names of the columns of {@code item}, ordered by column id. */
  static Map<Integer, String> getColumnNames(int schemaVersion) {
    return new TreeMap<>(VERSIONS.get(schemaVersion - 1).columnNames());
  }

  /** Column ids ascend, so a missing id below an existing one belongs to a dropped column. */
  static boolean isDropped(int columnId, int schemaVersion) {
    Set<Integer> columnIds = VERSIONS.get(schemaVersion - 1).columnNames().keySet();
    return !columnIds.contains(columnId) && columnId < Collections.max(columnIds);
  }

  /** Each migration also renames the marker column, which tells a reader the version it sees. */
  static String formatMigration(int schemaVersion) {
    return VERSIONS.get(schemaVersion - 1).migration()
        + (schemaVersion == BulkWorkload.TRANSFORM_VERSION ? BulkWorkload.TRANSFORM_SQL : "")
        + Text.format(
            "ALTER TABLE version_marker RENAME COLUMN v%d TO v%d;\n",
            schemaVersion - 1, schemaVersion);
  }

  static String formatValue(int author, int sequence, int columnId) {
    return author + ":" + sequence + ":" + columnId;
  }

  /** Removes the column's prefix. A value with another prefix becomes one that no edit writes. */
  static String decodeValue(String storedValue, String columnName, int schemaVersion) {
    String value = removePrefixes(storedValue);
    boolean hasExpectedPrefix =
        VERSIONS.get(schemaVersion - 1).columnNames().entrySet().stream()
            .filter(column -> column.getValue().equals(columnName))
            .anyMatch(
                column -> storedValue.equals(getPrefix(column.getKey(), schemaVersion) + value));
    return hasExpectedPrefix
        ? value
        : value
            + " with prefix '"
            + storedValue.substring(0, storedValue.length() - value.length())
            + "'";
  }

  static String removePrefixes(String storedValue) {
    return storedValue.substring(storedValue.lastIndexOf('/') + 1);
  }

  private static String getPrefix(int columnId, int schemaVersion) {
    return VERSIONS.get(schemaVersion - 1).prefixes().getOrDefault(columnId, "");
  }

  static String formatLedgerRow(int author, int sequence, int part) {
    return author + ":" + sequence + ":ledger-" + part;
  }

  /** Returns the author of a value, ledger row or private key. */
  static int parseAuthor(String value) {
    return Integer.parseInt(value.substring(0, value.indexOf(':')));
  }

  static boolean isPrivateKey(String key) {
    return key.contains(":");
  }

  static long computeRowChecksum(String key, Map<String, String> values) {
    CRC32C checksum = new CRC32C();
    checksum.update((key + new TreeMap<>(values)).getBytes(UTF_8));
    return checksum.getValue();
  }

  /** Returns edits of distinct rows, each of which changes the state that {@code read} saw. */
  static List<Edit> generateEdits(
      Random random, int author, int sequence, Read read, boolean insertsPrivateRow) {
    List<Integer> columnIds = List.copyOf(getColumnNames(read.schemaVersion()).keySet());
    Map<String, Edit> edits = new LinkedHashMap<>();
    for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
      String key = SHARED_KEYS.get((int) (Math.pow(random.nextDouble(), 3) * SHARED_KEYS.size()));
      int percentile = random.nextInt(100);
      int columnId = columnIds.get(random.nextInt(columnIds.size()));
      if (!read.sharedRows().containsKey(key) || percentile < 8) {
        edits.put(key, new Edit(Operation.INSERT, key, columnIds));
      } else if (percentile < 16) {
        edits.put(key, new Edit(Operation.DELETE, key, List.of()));
      } else {
        edits.put(key, new Edit(Operation.UPDATE, key, List.of(columnId)));
      }
    }
    if (insertsPrivateRow) {
      String key = author + ":" + sequence;
      edits.put(key, new Edit(Operation.INSERT, key, columnIds));
    }
    return List.copyOf(edits.values());
  }

  static List<String> formatStatements(
      int author, Prepared transaction, BulkWorkload bulkWorkload) {
    String ledgerInsert = "INSERT INTO ledger VALUES (" + author + ", " + transaction.sequence();
    List<String> statements = new ArrayList<>();
    statements.add(ledgerInsert + ", 0, 0)");
    transaction.edits().forEach(edit -> statements.add(formatEdit(author, transaction, edit)));
    statements.addAll(
        bulkWorkload.formatStatements(
            author, transaction.sequence(), transaction.read().schemaVersion()));
    statements.add(ledgerInsert + ", 1, " + (transaction.lastTransaction() ? 1 : 0) + ")");
    return statements;
  }

  private static String formatEdit(int author, Prepared transaction, Edit edit) {
    Map<Integer, String> columnNames = getColumnNames(transaction.read().schemaVersion());
    String names =
        edit.columnIds().stream().map(columnNames::get).collect(Collectors.joining(", "));
    String values =
        edit.columnIds().stream()
            .map(
                columnId ->
                    "'"
                        + getPrefix(columnId, transaction.read().schemaVersion())
                        + formatValue(author, transaction.sequence(), columnId)
                        + "'")
            .collect(Collectors.joining(", "));
    return switch (edit.operation()) {
      case INSERT ->
          Text.format("REPLACE INTO item(id, %s) VALUES ('%s', %s)", names, edit.key(), values);
      case UPDATE ->
          Text.format("UPDATE item SET %s = %s WHERE id = '%s'", names, values, edit.key());
      case DELETE -> Text.format("DELETE FROM item WHERE id = '%s'", edit.key());
    };
  }
}
