package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static io.syncline.pages.RandomValues.chooseSize;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.value.Value;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.RowOperations.Operation;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.PlanTooLargeException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Merges random operations into one random database beside stock clients. The oracle is SQL,
 * applied to a copy of the database as the last client commit left it.
 */
final class MergeFuzzer implements AutoCloseable {
  private final Random random;
  private final LiveFile file;
  private final List<RandomTable> tables = new ArrayList<>();
  private final RandomClients clients;
  private final List<PageWriter> writers;
  private final Database scratch = Database.createInMemory();
  private Database oracle = Database.createInMemory();
  private int remainingClientActionCount;
  private int clientActionInterval = 1;

  MergeFuzzer(Path directory, long seed, Executor executor, boolean usesProcesses)
      throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    int pageSize = 512 << (random.nextBoolean() ? 0 : random.nextInt(8));
    file = new LiveFile(directory, pageSize, random.nextInt(4) == 0 ? random.nextInt(33) : 0);
    file.database.executeScript("CREATE TABLE counter(id INTEGER PRIMARY KEY AUTOINCREMENT)");
    for (int index = random.nextInt(3); index >= 0; index--) {
      RandomTable table = new RandomTable("t" + index, random, pageSize);
      table.createTable(file.database);
      tables.add(table);
    }
    clients = new RandomClients(file.path, tables, random, usesProcesses);
    writers = List.of(createWriter(executor, pageSize), createWriter(executor, pageSize));
  }

  /** Runs and checks one merge, and returns its protocol or the reason for its abort. */
  String runMerge() {
    for (int count = random.nextInt(3); count > 0; count--) {
      clients.runAction();
    }
    if (random.nextInt(3) == 0) {
      file.database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    }
    Map<RandomTable, Map<Integer, Operation>> operations = new HashMap<>();
    String outcome;
    try (PageTransaction transaction = chooseElement(random, writers).beginTransaction(() -> {})) {
      transaction.setMaxRetainedRowCount(chooseSize(random, 2000));
      checkReader(transaction);
      allowClientActions(chooseSize(random, 12));
      do {
        putRandomRows(transaction, operations);
        if (chooseBoolean(2)) {
          transaction.awaitRows();
          runClientAction(1);
        }
      } while (!chooseBoolean(3));
      PageCommit commit = transaction.commit(() -> rebaseOracle(transaction, operations));
      outcome = commit.protocol() + (commit.rebaseCount() > 0 ? " rebased" : "");
    } catch (PageWriteAbortedException e) {
      // SQLite before 3.50.2 commits invalid checksums after it rolls back a savepoint.
      if (!(e instanceof PlanTooLargeException)
          && !e.getMessage().matches("a client (changed the schema|.* invalid checksum)")) {
        throw e;
      }
      outcome = e.getMessage().replaceAll(":.*", "");
      operations.clear();
      file.database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
      copyToOracle();
    }
    allowClientActions(0);
    checkContents(operations);
    return outcome;
  }

  private PageWriter createWriter(Executor executor, int pageSize) {
    WalSettings settings =
        new WalSettings(
            pageSize * chooseElement(random, List.of(32, 32, 100, 1000)),
            pageSize * (1 + chooseSize(random, 300)),
            chooseElement(random, List.of(5L, 50L, 1_000_000L)),
            (path, opened) ->
                new ObservedFile(
                    path,
                    opened,
                    (step, position) -> {
                      if (step == Step.WRITE_INDEX) {
                        allowClientActions(0);
                      } else if (step == Step.READ || step == Step.SYNC) {
                        runClientAction(step == Step.READ ? clientActionInterval : 2);
                      }
                    }));
    return new PageWriter(
        file.path, new CountingClock(), executor, settings, 5 + chooseSize(random, 3000));
  }

  private synchronized boolean chooseBoolean(int interval) {
    return random.nextInt(interval) == 0;
  }

  private synchronized void allowClientActions(int count) {
    remainingClientActionCount = count;
    clientActionInterval = 1 + chooseSize(random, 200);
  }

  private synchronized void runClientAction(int interval) {
    if (remainingClientActionCount > 0 && chooseBoolean(interval)) {
      remainingClientActionCount--;
      clients.runAction();
    }
  }

  private void putRandomRows(
      PageTransaction transaction, Map<RandomTable, Map<Integer, Operation>> operations) {
    RowOperations changes;
    synchronized (this) {
      RandomTable table = chooseElement(random, tables);
      Map<Integer, Operation> added = table.createOperations(scratch);
      operations.computeIfAbsent(table, unused -> new TreeMap<>()).putAll(added);
      changes = table.createEmptyOperations();
      changes.operations.addAll(added.values());
    }
    if (chooseBoolean(4)) {
      transaction.putLastRows(changes);
    } else {
      transaction.putRows(changes);
    }
  }

  private void rebaseOracle(
      PageTransaction transaction, Map<RandomTable, Map<Integer, Operation>> operations) {
    copyToOracle();
    if (chooseBoolean(6)) {
      putRandomRows(transaction, operations);
    }
  }

  private void copyToOracle() {
    oracle.close();
    oracle = Database.createInMemory();
    try {
      assertThat(oracle.getConnection().getDatabase().restore("main", file.path.toString(), null))
          .isZero();
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void checkReader(PageTransaction transaction) {
    RandomTable table = chooseElement(random, tables);
    RowReader reader =
        transaction.openReader(
            table.name, table.createEmptyOperations().getKeyColumnNames(), List.of("b", "a"));
    String sql =
        "SELECT b, a FROM "
            + table.name
            + " WHERE "
            + String.join(" = ? AND ", table.keyNames)
            + " = ?";
    for (Operation operation : table.createOperations(scratch).values()) {
      List<Value> expected =
          file.database
              .queryFirst(sql, RandomTable::readValues, operation.key().toArray())
              .orElse(null);
      assertThat(reader.findValues(operation.key())).isEqualTo(expected);
      assertThat(reader.containsRow(operation.key())).isEqualTo(expected != null);
    }
  }

  private void checkContents(Map<RandomTable, Map<Integer, Operation>> operations) {
    Map<RandomTable, Long> maxRowids = new HashMap<>();
    oracle.executeScript("BEGIN");
    for (RandomTable table : tables) {
      long rowid =
          table.hasHiddenRowid ? oracle.queryLong("SELECT max(rowid) FROM " + table.name) : 0;
      maxRowids.put(table, rowid);
      RowOperations changes = table.createEmptyOperations();
      for (Operation operation : operations.getOrDefault(table, Map.of()).values()) {
        changes.applyWithSql(
            oracle,
            operation,
            table.hasHiddenRowid ? Map.of("rowid", Value.ofInteger(++rowid)) : Map.of());
      }
    }
    List<List<Value>> expected = readContents(oracle, maxRowids);
    file.checkLiveAndRecovered(
        database -> {
          List<List<Value>> actual = readContents(database, maxRowids);
          for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
            if (!actual.get(index).equals(expected.get(index))) {
              assertThat(actual.get(index)).isEqualTo(expected.get(index));
            }
          }
          assertThat(actual.size()).isEqualTo(expected.size());
        });
  }

  private List<List<Value>> readContents(Database database, Map<RandomTable, Long> maxRowids) {
    List<List<Value>> rows =
        database.queryList("SELECT * FROM sqlite_sequence ORDER BY name", RandomTable::readValues);
    tables.forEach(table -> rows.addAll(table.readRows(database, maxRowids.get(table))));
    return rows;
  }

  String describeSchema() {
    return String.join(
        "\n", file.database.queryList("SELECT sql FROM sqlite_schema", row -> row.getString(0)));
  }

  @Override
  public void close() throws IOException {
    writers.forEach(PageWriter::close);
    clients.close();
    oracle.close();
    scratch.close();
    file.close();
  }
}
