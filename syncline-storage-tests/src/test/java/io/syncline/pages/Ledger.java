package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.value.Value;
import io.syncline.pages.RowOperations.Kind;
import io.syncline.pages.RowOperations.Operation;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageCommit.Protocol;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A workload whose contents prove that merges and saves are whole. Each merge replaces all entries
 * with those of its generation, and each save adds a receipt and marks one entry.
 */
final class Ledger {
  static final int PAGE_SIZE = 1024;
  static final int FRAME_SIZE = PAGE_SIZE + 24;
  static final int GAP_FRAME_COUNT = 24;
  static final int ENTRY_COUNT = 150;

  static final String SCHEMA =
      """
      CREATE TABLE entry(id INTEGER PRIMARY KEY, body TEXT, save_count INT DEFAULT 0);
      CREATE INDEX entry_body ON entry(length(body));
      CREATE TABLE progress(id INTEGER PRIMARY KEY, generation INT);
      CREATE TABLE receipt(id INTEGER PRIMARY KEY, body);
      CREATE TABLE scratch(body)""";

  /** Entry 1 exists in every generation. */
  static final String SAVE =
      """
      BEGIN IMMEDIATE; INSERT INTO receipt(body) VALUES (zeroblob(700));
      UPDATE entry SET save_count = save_count + 1 WHERE id = 1; COMMIT""";

  private Ledger() {}

  /** Returns a writer that commits a generation with {@code protocol}. */
  static PageWriter createWriter(Path file, Protocol protocol, ObservedFile.Observer observer) {
    WalSettings settings =
        new WalSettings(
            PAGE_SIZE * (protocol == Protocol.STAGED ? 64 : 1024),
            PAGE_SIZE * GAP_FRAME_COUNT,
            10,
            (path, opened) -> new ObservedFile(path, opened, observer));
    return new PageWriter(file, new CountingClock(), Runnable::run, settings, 1000);
  }

  static void createTables(Database database) {
    database.executeScript(SCHEMA);
    database.runInTransaction(
        () -> {
          for (RowOperations changes : createChanges(0)) {
            changes.operations.forEach(row -> changes.applyWithSql(database, row, Map.of()));
          }
        });
  }

  static PageTransaction planGeneration(PageWriter writer, long generation) {
    PageTransaction transaction = writer.beginTransaction(() -> {});
    transaction.expectClientCommits();
    createChanges(generation).forEach(transaction::putRows);
    return transaction;
  }

  static PageCommit mergeGeneration(PageWriter writer, long generation) {
    try (PageTransaction transaction = planGeneration(writer, generation)) {
      return transaction.commit(() -> {});
    }
  }

  /**
   * Checks that the database holds one whole generation and whole saves, and returns the former.
   */
  static long checkGeneration(Database database) {
    long generation = database.queryLong("SELECT generation FROM progress");
    List<String> expected =
        IntStream.rangeClosed(1, ENTRY_COUNT)
            .filter(id -> isPresent(id, generation))
            .mapToObj(id -> id + " " + createBody(id, generation))
            .toList();
    assertThat(
            database.queryList(
                "SELECT id || ' ' || body FROM entry ORDER BY id", row -> row.getString(0)))
        .isEqualTo(expected);
    assertThat(database.queryLong("SELECT sum(save_count) FROM entry"))
        .isEqualTo(countSaves(database));
    return generation;
  }

  static long countSaves(Database database) {
    return database.queryLong("SELECT count(*) FROM receipt");
  }

  static List<RowOperations> createChanges(long generation) {
    RowOperations entries = new RowOperations("entry", List.of("id"), List.of("body"));
    for (int id = 1; id <= ENTRY_COUNT; id++) {
      entries.operations.add(
          new Operation(
              isPresent(id, generation) ? Kind.UPSERT : Kind.DELETE,
              List.of(Value.ofInteger(id)),
              Map.of("body", Value.ofText(createBody(id, generation)))));
    }
    return List.of(
        entries, RowOperations.ofUpsert("progress", 1, "generation", Value.ofInteger(generation)));
  }

  private static boolean isPresent(int id, long generation) {
    return id == 1 || (id / 10 + generation) % 4 != 0;
  }

  private static String createBody(int id, long generation) {
    return generation
        + "x".repeat((int) ((id * 37L + generation * 501) % (id % 5 == 0 ? 2500 : 600)));
  }
}
