package io.syncline.storage.feed;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxKeys;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads one feed, from one cursor to the next. */
public final class FeedReader {
  private final SiteContext site;
  private final Database database;
  private final FeedStore store;
  private final FeedLog log;
  private final String name;
  private final Runnable schemaCheck;

  /** The consumer's cursor; null until the first read if it starts at the acknowledged one. */
  private @Nullable String cursorText;

  /**
   * The state of the previous read, which a later cursor than {@link #cursorText} need not have.
   */
  private @Nullable State lastState;

  /** The end of a read, after which the consumer has exactly the tables of one moment. */
  public record Commit(String cursor, int schemaVersion) {}

  private record State(long position, long outboxSequence, int schemaVersion) {}

  /** {@code cursor} is the consumer's, if it also stands for {@code state}. */
  private record Result(
      FeedStore.Feed feed,
      State state,
      @Nullable FeedCursor cursor,
      @Nullable ReloadReason reason) {}

  /**
   * Starts after {@code cursorText}, or if that is null after the acknowledged cursor.
   *
   * @param schemaCheck runs in each read transaction, and throws if capture can miss a write
   */
  public FeedReader(
      SiteContext site, String name, @Nullable String cursorText, Runnable schemaCheck) {
    this.site = site;
    this.name = name;
    this.cursorText = cursorText;
    this.schemaCheck = schemaCheck;
    database = site.database();
    store = new FeedStore(site);
    log = new FeedLog(database);
    database.callInSnapshot(() -> findCursor(store.getFeed(name)));
  }

  /** Returns whether anything has changed since the last read. It costs a few lookups. */
  public boolean hasNewCommit() {
    return !database.callInSnapshot(this::readState).equals(lastState);
  }

  /**
   * Passes what has changed since the cursor to {@code consumer}, and then stores the next cursor.
   * If it fails, the consumer must discard what it has received, and the reader keeps its cursor.
   */
  public Commit readChanges(FeedConsumer consumer) {
    Result result = database.callInSnapshot(() -> readSnapshot(consumer));
    FeedCursor cursor = result.cursor != null ? result.cursor : storeCursor(result);
    cursorText = cursor.formatText();
    lastState = result.state;
    return new Commit(cursor.formatText(), cursor.schemaVersion());
  }

  /** A power loss that undoes a commit which the consumer has seen also undoes this later one. */
  private FeedCursor storeCursor(Result result) {
    database.setDurable(false);
    try {
      return database.callInTransaction(
          () -> {
            FeedStore.Feed feed = store.getFeed(name);
            if (feed.id() != result.feed.id()) {
              throw new SynclineException(
                  Text.format("feed %s was dropped during this read", name));
            } else if (result.reason != null) {
              store.recordReload(feed, result.reason);
            }
            State state = result.state;
            return new FeedCursors(database, feed)
                .addCursor(state.position, state.outboxSequence, state.schemaVersion);
          });
    } finally {
      database.setDurable(true);
    }
  }

  private State readState() {
    return new State(
        log.getLastPosition(),
        new Outbox(database, site.siteId(), site.clock()).getLastSequence(),
        site.history().getVersion());
  }

  private Optional<FeedCursor> findCursor(FeedStore.Feed feed) {
    FeedCursors cursors = new FeedCursors(database, feed);
    return cursorText == null ? cursors.findAcknowledged() : cursors.findCursor(cursorText);
  }

  private Result readSnapshot(FeedConsumer consumer) {
    FeedStore.Feed feed = store.getFeed(name);
    schemaCheck.run();
    State state = readState();
    Catalog catalog = site.history().getCatalog();
    Map<Integer, Table> tablesById = new TreeMap<>();
    feed.selectTables(catalog).forEach(table -> tablesById.put(table.getId(), table));
    FeedCursor cursor = findCursor(feed).orElse(null);
    boolean isNew = cursorText == null && feed.acknowledgedNumber() == 0;
    if (!isNew && (cursor == null || cursor.schemaVersion() != state.schemaVersion)) {
      consumer.retainTables(tablesById.values().stream().map(Table::getName).toList());
    }

    Map<Integer, ReloadReason> reasonsByTableId = new TreeMap<>();
    if (cursor == null || cursor.position() < log.getFirstPosition()) {
      ReloadReason reason =
          cursor != null
              ? ReloadReason.SIZE_LIMIT
              : isNew ? ReloadReason.NEW_FEED : ReloadReason.UNKNOWN_CURSOR;
      tablesById.keySet().forEach(tableId -> reasonsByTableId.put(tableId, reason));
    } else {
      log.forEachBlock(
          cursor.position(),
          /* hasKeys= */ false,
          (tableId, keys, reason) -> reasonsByTableId.put(tableId, reason));
      reasonsByTableId.keySet().retainAll(tablesById.keySet());
    }
    ChangedRows rows = new ChangedRows(database, consumer);
    reasonsByTableId.forEach(
        (tableId, reason) -> rows.reloadTable(catalog.getTable(tableId), reason));
    tablesById.keySet().removeAll(reasonsByTableId.keySet());
    if (cursor != null && !tablesById.isEmpty()) {
      addChangedKeys(cursor, catalog, tablesById, rows);
      rows.flushKeys();
    }
    // Local writes of other tables need no cursor, because they hold back no part of the log.
    boolean keepsCursor =
        cursor != null
            && !rows.hasKeys()
            && cursor.position() == state.position
            && cursor.schemaVersion() == state.schemaVersion;
    return new Result(
        feed,
        state,
        keepsCursor ? cursor : null,
        reasonsByTableId.values().stream().findFirst().orElse(null));
  }

  /** A local write is in the outbox until its seal, and then in the log with its sequence. */
  private void addChangedKeys(
      FeedCursor cursor, Catalog catalog, Map<Integer, Table> tablesById, ChangedRows rows) {
    log.forEachBlock(
        cursor.position(),
        /* hasKeys= */ true,
        (tableId, keys, reason) -> {
          Table table = tablesById.get(tableId);
          if (table != null) {
            KeyBlock.forEachKey(
                keys,
                (key, sequence) -> {
                  if (sequence == 0 || sequence > cursor.outboxSequence()) {
                    rows.addKey(table, key);
                  }
                });
          }
        });
    OutboxKeys.forEachKey(
        database,
        catalog,
        lastState != null ? lastState.outboxSequence : cursor.outboxSequence(),
        Long.MAX_VALUE,
        (table, key, sequence) -> {
          if (tablesById.containsKey(table.getId())) {
            rows.addKey(table, key);
          }
        });
  }
}
