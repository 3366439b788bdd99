package io.syncline.sim.bench.workload;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;

/**
 * A local FTS5 index of the work orders' notes, with the triggers that SQLite's manual recommends.
 */
public final class FullTextIndex {
  private static final String CREATE_SQL =
      """
      CREATE VIRTUAL TABLE local_search USING fts5(notes, content=work_order, content_rowid=id);
      INSERT INTO local_search(local_search) VALUES ('rebuild');
      CREATE TRIGGER local_search_insert AFTER INSERT ON work_order BEGIN
        INSERT INTO local_search(rowid, notes) VALUES (NEW.id, NEW.notes);
      END;
      CREATE TRIGGER local_search_delete AFTER DELETE ON work_order BEGIN
        INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', OLD.id, OLD.notes);
      END;
      CREATE TRIGGER local_search_update AFTER UPDATE OF notes ON work_order BEGIN
        INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', OLD.id, OLD.notes);
        INSERT INTO local_search(rowid, notes) VALUES (NEW.id, NEW.notes);
      END""";

  private FullTextIndex() {}

  public static void createIndex(Path file) {
    runScript(file, CREATE_SQL);
  }

  /** Throws if the index differs from its table. */
  public static void checkIndex(Path file) {
    runScript(file, "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
  }

  private static void runScript(Path file, String script) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      database.runInTransaction(() -> database.executeScript(script));
    }
  }
}
