package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static io.syncline.pages.RandomValues.chooseSize;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.value.Value;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Streams operations into a table with an enforcing index, beside a client that changes keys and
 * rowids, overwrites indexed overflow pages, rebuilds indexes and takes pages for another table. It
 * checks the rows, the duplicates, and which operations were repeated.
 */
final class StreamFuzzer implements AutoCloseable {
  private static final String INDEX_NAME = EnforcingIndexSql.NAME_PREFIX + "u";
  private static final List<String> TABLES =
      List.of(
          "(k INTEGER PRIMARY KEY, u, body TEXT)",
          "(k INT PRIMARY KEY DESC, u, body TEXT)",
          "(u, body TEXT, k INT NOT NULL, PRIMARY KEY(k DESC)) WITHOUT ROWID",
          "(id INTEGER PRIMARY KEY AUTOINCREMENT, k INT UNIQUE, u, body TEXT)");

  private final Random random;
  private final LiveFile file;
  private final SqlClient client;
  private final PageWriter writer;
  private final int tableKind;
  private final int keyCount;
  private final int maxBodySize;
  private final Set<Long> exemptKeys = new TreeSet<>();
  private final Map<Long, Operation> operations = new HashMap<>();
  private final Map<Long, Integer> resolutionCounts = new ConcurrentHashMap<>();
  private final Set<Long> repeatableKeys = new TreeSet<>();
  private Map<Long, Row> storedRows = Map.of();
  private boolean canRepeatAnyKey;

  private record Row(long rowid, Value u, Value body) {}

  private enum Kind {
    UPSERT,
    UPDATE_BODY,
    DELETE,
    CANCEL
  }

  private record Operation(Kind kind, Value u, Value body) {}

  StreamFuzzer(Path directory, long seed, Executor executor) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    int pageSize = 512 << (random.nextInt(3) > 0 ? 0 : random.nextInt(8));
    file =
        new LiveFile(
            directory,
            pageSize,
            random.nextInt(4) == 0 ? random.nextInt(pageSize == 512 ? 33 : 256) : 0);
    tableKind = random.nextInt(TABLES.size());
    maxBodySize = random.nextBoolean() ? 3 * pageSize : 1 + chooseSize(random, pageSize);
    keyCount = 5 + random.nextInt(Math.min(5000, 1_000_000 / maxBodySize));
    file.database.executeScript(
        "CREATE TABLE other(body); CREATE TABLE t"
            + TABLES.get(tableKind)
            + (random.nextBoolean() ? "; CREATE INDEX t_body ON t(body); " : "; ")
            + formatIndex());
    client = SqlClient.connectInProcess(file.path);
    client.runScript("PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF; PRAGMA cache_size = 5");
    WalSettings settings =
        new WalSettings(
            pageSize * chooseElement(random, List.of(32, 100, 1000)),
            pageSize * chooseElement(random, List.of(8, 100, 100, 3000)),
            chooseElement(random, List.of(5L, 50L, 1_000_000L)),
            (path, opened) -> opened);
    writer =
        new PageWriter(
            file.path, new CountingClock(), executor, settings, 1 + chooseSize(random, 300));
  }

  /** Runs and checks one transaction, and returns what happened in it. */
  Set<String> runTransaction() {
    Set<String> events = new TreeSet<>();
    runClientActions();
    client.tryScript("PRAGMA wal_checkpoint(TRUNCATE)");
    operations.clear();
    resolutionCounts.clear();
    repeatableKeys.clear();
    canRepeatAnyKey = false;
    storedRows = readRows(file.database);
    try (StreamTransaction transaction = writer.beginStreamTransaction(() -> {})) {
      do {
        addOperations(transaction);
        if (random.nextBoolean()) {
          transaction.flushTable("t");
        } else if (random.nextBoolean()) {
          transaction.awaitRows();
        }
        runClientActions();
      } while (random.nextBoolean());
      commitWithExemptions(transaction, events);

      Map<Long, Row> expected = computeExpectedRows();
      assertThat(transaction.getRowCountChange("t")).isEqualTo(expected.size() - storedRows.size());
      file.checkLiveAndRecovered(database -> checkRows(readRows(database), expected));
      if (transaction.getRestartCount() > 0) {
        events.add("restart");
      } else if (!canRepeatAnyKey) {
        resolutionCounts.keySet().removeAll(repeatableKeys);
        resolutionCounts.values().removeIf(count -> count == 1);
        assertThat(resolutionCounts).as("repeated keys").isEmpty();
      }
    }
    return events;
  }

  private void commitWithExemptions(StreamTransaction transaction, Set<String> events) {
    for (int attemptCount = 0; ; attemptCount++) {
      assertThat(attemptCount).isLessThan(10);
      try {
        PageCommit commit = transaction.commit(() -> rebaseRows(transaction));
        events.add(commit.protocol() + (commit.rebaseCount() > 0 ? " rebased" : ""));
        return;
      } catch (DuplicateKeysException e) {
        assertThat(e.getKeysByIndexName()).containsOnlyKeys(INDEX_NAME);
        for (List<Value> key : e.getKeysByIndexName().get(INDEX_NAME)) {
          long value = ((Value.IntegerValue) key.get(0)).value();
          assertThat(exemptKeys.add(value)).isTrue();
          repeatableKeys.add(value);
        }
        storeExemptions();
        boolean namesKeys = random.nextInt(4) > 0;
        transaction.acceptExemptions(namesKeys ? e.getKeysByIndexName() : Map.of());
        events.add(namesKeys ? "exempted keys" : "changed schema");
        if (attemptCount < 3) {
          runClientActions();
        }
      }
    }
  }

  private void storeExemptions() {
    client.runScript(
        "BEGIN; PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = '"
            + formatIndex().replace("'", "''")
            + "' WHERE name = '"
            + INDEX_NAME
            + "'; PRAGMA schema_version = "
            + (file.database.readSchemaCookie() + 1)
            + "; PRAGMA writable_schema = RESET; REINDEX "
            + INDEX_NAME
            + "; COMMIT");
  }

  private String formatIndex() {
    String keys = exemptKeys.stream().map(String::valueOf).collect(Collectors.joining(","));
    String exemption =
        " AND "
            + EnforcingIndexSql.EXEMPTION_COMMENT
            + " instr(',"
            + keys
            + ",', ',' || k || ',') = 0";
    return "CREATE UNIQUE INDEX "
        + INDEX_NAME
        + " ON t(u) WHERE "
        + EnforcingIndexSql.MARKER
        + " AND (u NOTNULL)"
        + (exemptKeys.isEmpty() ? "" : exemption);
  }

  private void rebaseRows(StreamTransaction transaction) {
    storedRows = readRows(file.database);
    if (random.nextInt(8) == 0) {
      addOperations(transaction);
    }
  }

  /** Fills up to three sinks at once, of which the one that is closed last wins. */
  private void addOperations(StreamTransaction transaction) {
    List<Runnable> closers = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      List<Operation> added = new ArrayList<>();
      Map<Long, Operation> addedByKey = new HashMap<>();
      RowSink sink =
          transaction.openSink(
              "t",
              List.of("k"),
              List.of("u", "body"),
              (bytes, row) -> resolveRow(added, bytes, row));
      List<Kind> kinds =
          chooseElement(
              random, List.of(List.of(Kind.UPSERT), List.of(Kind.DELETE), List.of(Kind.values())));
      boolean isAscending = random.nextBoolean();
      long key = random.nextBoolean() ? 0 : random.nextInt(keyCount);
      for (int rowCount = chooseSize(random, 2 * keyCount); rowCount > 0; rowCount--) {
        key = isAscending ? (key + 1) % keyCount : random.nextInt(keyCount);
        added.add(
            new Operation(chooseElement(random, kinds), createUniqueValue(key), createBody()));
        addedByKey.put(key, added.get(added.size() - 1));
        ByteWriter bytes = new ByteWriter();
        bytes.writeVarint(key);
        bytes.writeVarint(added.size() - 1);
        sink.addRow(key, bytes);
      }
      closers.add(
          () -> {
            sink.close();
            addedByKey.keySet().stream()
                .filter(operations::containsKey)
                .forEach(repeatableKeys::add);
            operations.putAll(addedByKey);
          });
    }
    Collections.shuffle(closers, random);
    closers.forEach(Runnable::run);
  }

  private void resolveRow(List<Operation> added, ByteReader bytes, RowEditor row) {
    resolutionCounts.merge(bytes.readVarint(), 1, Integer::sum);
    Operation operation = added.get((int) bytes.readVarint());
    if (operation.kind == Kind.UPSERT) {
      row.insertRow();
      row.setValue(0, operation.u);
    }
    if (operation.kind == Kind.DELETE) {
      row.deleteRow();
    } else if (operation.kind != Kind.CANCEL) {
      row.setValue(1, operation.body);
    }
  }

  /** About one value in 50 can equal that of another key. */
  private Value createUniqueValue(long key) {
    int choice = random.nextInt(100);
    return choice < 10
        ? Value.NULL
        : choice == 10
            ? Value.ofReal(random.nextInt(keyCount))
            : Value.ofInteger(choice == 11 ? random.nextInt(keyCount) : key);
  }

  private Value createBody() {
    return Value.ofText("b".repeat(chooseSize(random, maxBodySize)) + random.nextInt(10));
  }

  private void runClientActions() {
    for (int count = random.nextInt(4); count > 0; count--) {
      Map<Long, Row> oldRows = readRows(file.database);
      String result = client.tryScript("BEGIN IMMEDIATE; " + createStatement() + "; COMMIT");
      assertThat(result).matches(SqlClient.OK + "|.*database is locked.*");
      Map<Long, Row> newRows = readRows(file.database);
      for (long key = 0; key < keyCount; key++) {
        Row row = newRows.get(key);
        if (row == null ? oldRows.containsKey(key) : !row.equals(oldRows.get(key))) {
          repeatableKeys.add(key);
          // A client's new rowid moves the planned row that had it.
          canRepeatAnyKey |= tableKind % 2 == 1 && row != null && !hasRowid(oldRows, key, row);
        }
      }
    }
  }

  private static boolean hasRowid(Map<Long, Row> rows, long key, Row row) {
    return rows.containsKey(key) && rows.get(key).rowid == row.rowid;
  }

  private String createStatement() {
    int start = random.nextInt(keyCount);
    int end = Math.min(keyCount - 1, start + chooseSize(random, chooseSize(random, keyCount)));
    String range = " WHERE k BETWEEN " + start + " AND " + end;
    String body = "hex(zeroblob(" + chooseSize(random, maxBodySize / 2) + ")) || 'c'";
    int choice = random.nextInt(tableKind % 2 == 1 ? 11 : 9);
    // These can store an equal row in other pages, or give its rowid to a row without a key.
    canRepeatAnyKey |= choice == 2 || choice == 3 || (choice == 5 && tableKind == 2) || choice >= 9;
    return switch (choice) {
      case 0 -> "DELETE FROM t" + range + "; INSERT INTO other VALUES (" + body + ")";
      case 1 ->
          "UPDATE t SET body = substr(body, 1, length(body) - 1) || iif(body GLOB '*z', 'y', 'z')"
              + range;
      case 2 -> "UPDATE t SET body = " + body + range;
      case 3 -> "UPDATE OR REPLACE t SET k = " + random.nextInt(keyCount) + " WHERE k = " + start;
      case 4 -> "INSERT INTO other VALUES (zeroblob(" + chooseSize(random, 20 * maxBodySize) + "))";
      case 5 -> random.nextInt(4) == 0 ? "REINDEX t" : "DELETE FROM other WHERE rowid % 2";
      case 9 -> "INSERT INTO t(body) VALUES (" + body + ")";
      case 10 -> "UPDATE OR IGNORE t SET rowid = rowid + " + random.nextInt(99) + range;
      default ->
          "WITH numbers(n) AS (SELECT "
              + start
              + " UNION ALL SELECT n + 1 FROM numbers WHERE n < "
              + end
              + ") INSERT OR IGNORE INTO t(k, u, body) SELECT n, n, "
              + body
              + " FROM numbers";
    };
  }

  /** A row without a key is listed under its negated rowid. */
  private Map<Long, Row> readRows(Database database) {
    Map<Long, Row> rows = new HashMap<>();
    String rowid = tableKind == 2 ? "k" : "rowid";
    database.forEachRow(
        "SELECT ifnull(k, -" + rowid + "), " + rowid + ", u, body FROM t",
        row -> rows.put(row.getLong(0), new Row(row.getLong(1), row.getValue(2), row.getValue(3))));
    return rows;
  }

  /** A new row has the rowid -1. */
  private Map<Long, Row> computeExpectedRows() {
    Map<Long, Row> rows = new HashMap<>(storedRows);
    operations.forEach(
        (key, operation) -> {
          Row row = rows.get(key);
          if (operation.kind == Kind.DELETE) {
            rows.remove(key);
          } else if (operation.kind == Kind.UPSERT) {
            rows.put(key, new Row(row == null ? -1 : row.rowid, operation.u, operation.body));
          } else if (operation.kind == Kind.UPDATE_BODY && row != null) {
            rows.put(key, new Row(row.rowid, row.u, operation.body));
          }
        });
    return rows;
  }

  private void checkRows(Map<Long, Row> actual, Map<Long, Row> expected) {
    long maxRowid = storedRows.values().stream().mapToLong(Row::rowid).max().orElse(0);
    actual.replaceAll(
        (key, row) ->
            !storedRows.containsKey(key) && (tableKind % 2 == 0 || row.rowid > maxRowid)
                ? new Row(-1, row.u, row.body)
                : row);
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    actual.forEach((key, row) -> assertThat(row).as("key=" + key).isEqualTo(expected.get(key)));
  }

  @Override
  public void close() throws IOException {
    writer.close();
    client.close();
    file.close();
  }
}
