package io.syncline.sim.bench.workload;

import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * Tells by primary-key queries whose edits a replica shows. An author's last edit inserts a row
 * that no other site touches, and a site's transactions become visible in commit order.
 */
public final class Visibility implements AutoCloseable {
  private final TableSpec table;
  private final Database database;
  private final Deque<Author> pendingAuthors;

  public Visibility(Workload workload, Path file, Collection<Author> authors) {
    table = workload.tables().get(0);
    database = Database.open(file, Clock.SYSTEM);
    pendingAuthors = new ArrayDeque<>(authors);
  }

  /** Returns whether the last edit of every author is visible. */
  public boolean isComplete() {
    while (!pendingAuthors.isEmpty() && isLastEditVisible(pendingAuthors.getFirst())) {
      pendingAuthors.removeFirst();
    }
    return pendingAuthors.isEmpty();
  }

  public boolean isLastEditVisible(Author author) {
    Value id = table.createKey(author.getInsertedRowIndex(author.editCount() - 1)).get(0);
    return database.queryLong("SELECT count(*) FROM " + table.name() + " WHERE id = ?", id) == 1;
  }

  @Override
  public void close() {
    database.close();
  }
}
