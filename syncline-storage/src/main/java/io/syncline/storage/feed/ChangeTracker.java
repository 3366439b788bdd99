package io.syncline.storage.feed;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.row.RowClockStore;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link FeedLog} for the listeners of an application, with a position that is only in
 * memory. It omits local writes. Thread-safe; each method uses the caller's connection.
 */
public final class ChangeTracker {
  private final Consumer<ChangedKeys> listener;
  private volatile @Nullable State state;

  /**
   * What the listeners know of.
   *
   * @param position 0 while the log omits some tables
   * @param clockToken without a position, the change token of the row clocks
   */
  private record State(long position, String clockToken, int schemaVersion) {}

  /** {@code listener} must not block. */
  public ChangeTracker(Consumer<ChangedKeys> listener) {
    this.listener = listener;
  }

  /** Tracks the commits after this call, unless it is tracking already. It writes nothing. */
  public synchronized void startTracking(SiteContext site) {
    if (state == null) {
      state = site.database().callInSnapshot(() -> readState(site));
    }
  }

  public synchronized void stopTracking() {
    state = null;
  }

  public boolean isTracking() {
    return state != null;
  }

  /**
   * While it is tracking, makes the log record all tables, and reports the changes since the last
   * report.
   *
   * @param transactionRunner runs or skips the one write that a file ever needs for that
   */
  public void reportChanges(SiteContext site, Consumer<Runnable> transactionRunner) {
    if (isTracking()) {
      if (!FeedStore.hasListeners(site.database())) {
        transactionRunner.accept(new FeedStore(site)::enableListeners);
      }
      reportChanges(site, /* isFileReplaced= */ false);
    }
  }

  /** Reports the changes since the last report, or every table if {@code isFileReplaced}. */
  public synchronized void reportChanges(SiteContext site, boolean isFileReplaced) {
    State previous = state;
    if (previous == null) {
      return;
    }
    ChangedKeys changes = new ChangedKeys();
    state =
        site.database()
            .callInSnapshot(
                () -> {
                  State current = readState(site);
                  if (isFileReplaced || !isLogComplete(site.database(), previous, current)) {
                    site.history()
                        .getCatalog()
                        .getLiveTables()
                        .forEach(table -> changes.addTable(table.getName()));
                  } else if (previous.position != 0 && previous.position < current.position) {
                    addLoggedKeys(site, previous.position, changes);
                  }
                  return current;
                });
    if (!changes.getTableNames().isEmpty()) {
      listener.accept(changes);
    }
  }

  private State readState(SiteContext site) {
    Database database = site.database();
    boolean needsToken = state == null || Objects.requireNonNull(state).position == 0;
    long position = FeedStore.hasListeners(database) ? new FeedLog(database).getLastPosition() : 0;
    return new State(
        position,
        needsToken || position == 0 ? new RowClockStore(database).readChangeToken() : "",
        site.history().getVersion());
  }

  /** A migration can also change generated columns and views, which the log omits. */
  private static boolean isLogComplete(Database database, State previous, State current) {
    return previous.schemaVersion == current.schemaVersion
        && (previous.position == 0
            ? previous.clockToken.equals(current.clockToken)
            : previous.position <= current.position
                && previous.position >= new FeedLog(database).getFirstPosition());
  }

  private static void addLoggedKeys(SiteContext site, long position, ChangedKeys changes) {
    Catalog catalog = site.history().getCatalog();
    FeedLog log = new FeedLog(site.database());
    log.forEachBlock(
        position,
        /* hasKeys= */ false,
        (tableId, keys, reason) -> changes.addTable(catalog.getTable(tableId).getName()));
    Set<Table> tables = new HashSet<>();
    log.forEachBlock(
        position,
        /* hasKeys= */ true,
        (tableId, keys, reason) -> {
          Table table = catalog.getTable(tableId);
          if (changes.isListed(table.getName())) {
            KeyBlock.forEachKey(
                keys,
                (key, sequence) -> {
                  if (sequence == 0) {
                    tables.add(table);
                    changes.addKey(table.getName(), KeyBlock.toValues(table, key));
                  }
                });
          }
        });
    tables.stream()
        .filter(table -> table.hasAmbiguousKey() || !hasDeclaredKeyOrder(site.database(), table))
        .forEach(table -> changes.addTable(table.getName()));
  }

  /** The catalog keeps the original order of key columns across rebuilds. */
  private static boolean hasDeclaredKeyOrder(Database database, Table table) {
    List<String> declaredNames =
        table.getKeyColumns().size() == 1
            ? List.of()
            : database.queryList(
                "SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY pk",
                row -> row.getString(0),
                table.getName());
    return declaredNames.isEmpty()
        || declaredNames.equals(table.getKeyColumns().stream().map(Column::name).toList());
  }
}
