package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseSize;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.value.Value;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies and clears random tables beside clients. {@code pages.copyCount} selects a longer run. */
class TableCopyFuzzTest {
  @TempDir Path directory;
  private int remainingActionCount;
  private int checkedCount;

  @Test
  void reportsEveryRowThatDiffersFromCopy() throws IOException {
    for (int seed = 0; checkedCount < Integer.getInteger("pages.copyCount", 25); seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      int pageSize = 512 << random.nextInt(4);
      RandomTable table = new RandomTable("original", random, pageSize);
      try (LiveFile file = new LiveFile(directory, pageSize, 0);
          RandomClients clients = new RandomClients(file.path, List.of(table), random, false);
          PageWriter writer = createWriter(file, clients, random, pageSize)) {
        table.createTable(file.database);
        writeEdgeValues(table, file.database);
        clients.runAction();
        copyAndClearTable(file, writer);
      } catch (PageWriteAbortedException e) {
        assertThat(e.getMessage()).as("seed=" + seed).contains("changed the schema");
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  private static void writeEdgeValues(RandomTable table, Database database) {
    RowOperations changes = table.createEmptyOperations();
    database.runInTransaction(
        () ->
            table
                .createOperations(database)
                .values()
                .forEach(operation -> changes.applyWithSql(database, operation, Map.of())));
  }

  private void copyAndClearTable(LiveFile file, PageWriter writer) {
    Database database = file.database;
    database
        .queryList(
            "SELECT sql FROM sqlite_schema WHERE tbl_name = 'original' AND sql IS NOT NULL",
            row -> row.getString(0).replace("original", "copy"))
        .forEach(database::executeScript);
    TableCopy copy =
        new TableCopy(
            "original",
            "copy",
            listColumns(database, checkedCount % 2 == 0 ? "xinfo" : "info").stream()
                .collect(toMap(name -> name, name -> name)),
            null);
    remainingActionCount = 0;
    try (BulkTransaction transaction = writer.beginBulkTransaction()) {
      remainingActionCount = 8;
      transaction.copyTables(List.of(copy));
      database.runInTransaction(() -> transaction.refreshCopies(database));
    }
    remainingActionCount = 0;
    file.checkLiveAndRecovered(
        checked -> assertThat(readRows(checked, "copy")).isEqualTo(readRows(checked, "original")));
    try (BulkTransaction transaction = writer.beginBulkTransaction()) {
      remainingActionCount = 3;
      transaction.clearTables(List.of("copy"));
    }
    file.checkLiveAndRecovered(
        checked -> assertThat(checked.queryLong("SELECT count(*) FROM copy")).isZero());
    checkedCount++;
  }

  private static List<List<Value>> readRows(Database database, String tableName) {
    boolean hasRowid = database.queryLong("SELECT wr FROM pragma_table_list(?)", tableName) == 0;
    List<List<Value>> rows =
        database.queryList(
            "SELECT " + (hasRowid ? "rowid, " : "") + "* FROM " + tableName,
            RandomTable::readValues);
    rows.sort(
        (left, right) -> Arrays.compare(left.toArray(Value[]::new), right.toArray(Value[]::new)));
    return rows;
  }

  private static List<String> listColumns(Database database, String pragmaSuffix) {
    return database.queryList(
        "SELECT name FROM pragma_table_" + pragmaSuffix + "('copy')", row -> row.getString(0));
  }

  private PageWriter createWriter(
      LiveFile file, RandomClients clients, Random random, int pageSize) {
    int actionInterval = 1 + chooseSize(random, 100);
    ObservedFile.Observer observer =
        (step, position) -> {
          // A client would wait for this thread if it met a half-written wal-index header.
          boolean isWriting = step != Step.READ && step != Step.SYNC;
          if (!isWriting && remainingActionCount > 0 && random.nextInt(actionInterval) == 0) {
            remainingActionCount--;
            clients.runAction();
          }
        };
    WalSettings settings =
        new WalSettings(
            pageSize * (32 + chooseSize(random, 1000)),
            pageSize * (1 + chooseSize(random, 1000)),
            10,
            (path, opened) -> new ObservedFile(path, opened, observer));
    return new PageWriter(
        file.path, new CountingClock(), Runnable::run, settings, 1 + chooseSize(random, 2000));
  }
}
