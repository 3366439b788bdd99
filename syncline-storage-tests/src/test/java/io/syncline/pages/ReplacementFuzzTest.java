package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replaces random tables while clients change both databases. The property {@code
 * snapshots.replacementCount} selects a longer run.
 */
class ReplacementFuzzTest {
  @TempDir Path directory;
  private int remainingActionCount;

  @Test
  void takesSourceRowsAndKeepsOtherTables() throws IOException {
    int checkedCount = 0;
    for (int seed = 0;
        checkedCount < Integer.getInteger("snapshots.replacementCount", 25);
        seed++) {
      try {
        runSeed(new Random(seed * 0x9E3779B97F4A7C15L));
        checkedCount++;
      } catch (PageWriteAbortedException e) {
        assertThat(e.getMessage())
            .as("seed=" + seed)
            .containsAnyOf("changed the schema", "invalid checksum");
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
  }

  private void runSeed(Random random) throws IOException {
    int pageSize = 512 << random.nextInt(4);
    RandomTable replaced = new RandomTable("replaced", random, pageSize);
    RandomTable kept = new RandomTable("kept", random, pageSize);
    remainingActionCount = 0;
    try (LiveFile target = new LiveFile(directory, pageSize, 0);
        LiveFile source =
            new LiveFile(Files.createDirectories(directory.resolve("source")), pageSize, 0);
        RandomClients clients =
            new RandomClients(
                target.path, List.of(replaced, kept), random, random.nextInt(8) == 0);
        PageWriter writer = createWriter(target, clients, random, pageSize);
        PageWriter reader = new PageWriter(source.path, new CountingClock(), Runnable::run)) {
      kept.createTable(target.database);
      replaced.createTable(target.database);
      target
          .database
          .queryList(
              "SELECT sql FROM sqlite_schema WHERE tbl_name = 'replaced' AND sql IS NOT NULL",
              row -> row.getString(0))
          .forEach(source.database::executeScript);
      changeRows(source, replaced, random.nextInt(30));
      List<List<Value>> keptRows = new ArrayList<>(readRows(target.database, kept));
      try (ReplacementTransaction.Start start =
              new ReplacementTransaction.Start(writer, target.path);
          ReplacementTransaction transaction = start.openSource(reader)) {
        remainingActionCount = 12;
        transaction.watchTables(List.of("kept"));
        transaction.replaceTables(List.of("replaced"));
        transaction.startCopy();
        transaction.commit(
            changedTables -> {
              if (changedTables.contains("kept")) {
                keptRows.clear();
                keptRows.addAll(readRows(target.database, kept));
              }
              changeRows(source, replaced, random.nextInt(3));
              transaction.followSource();
            });
      }
      target.checkLiveAndRecovered(
          database -> {
            assertThat(readRows(database, replaced)).isEqualTo(readRows(source.database, replaced));
            assertThat(readRows(database, kept)).isEqualTo(keptRows);
          });
    }
  }

  private static void changeRows(LiveFile file, RandomTable table, int statementCount) {
    for (int index = 0; index < statementCount; index++) {
      file.database.executeScript(table.createClientStatement());
    }
  }

  private static List<List<Value>> readRows(Database database, RandomTable table) {
    return database.queryList(
        "SELECT "
            + (table.hasHiddenRowid ? "rowid, " : "")
            + "* FROM "
            + table.name
            + " NOT INDEXED",
        RandomTable::readValues);
  }

  private PageWriter createWriter(
      LiveFile file, RandomClients clients, Random random, int pageSize) {
    int actionInterval = 1 + RandomValues.chooseSize(random, 100);
    ObservedFile.Observer observer =
        (step, position) -> {
          if (step == ObservedFile.Step.READ
              && random.nextInt(actionInterval) == 0
              && remainingActionCount-- > 0) {
            clients.runAction();
          }
        };
    int bufferSize = pageSize * (32 + RandomValues.chooseSize(random, 300));
    int gapSize = pageSize * (1 + RandomValues.chooseSize(random, 1000));
    return new PageWriter(
        file.path,
        new CountingClock(),
        Runnable::run,
        new WalSettings(
            bufferSize, gapSize, 10, (path, opened) -> new ObservedFile(path, opened, observer)),
        1 + random.nextInt(50));
  }
}
