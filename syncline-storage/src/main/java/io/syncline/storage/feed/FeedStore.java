package io.syncline.storage.feed;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates, lists, acknowledges and drops the feeds of a site. */
public final class FeedStore {
  static final String FEED_TABLE = "_syncline_feed";
  static final String SELECTION_TABLE = "_syncline_feed_table";

  /** Set in {@code _syncline_meta} once an application has had a {@link ChangeTracker}. */
  private static final String HAS_LISTENERS = "has_change_listeners";

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  private final SiteContext site;
  private final Database database;
  private final FeedLog log;

  /**
   * One stored feed.
   *
   * @param id random, so that a later feed of the same name has none of its cursors
   * @param tableIds empty if it selects all tables
   * @param acknowledgedNumber that of the acknowledged cursor; 0 if there is none, and -1 if a
   *     recovery has deleted it
   * @param position the commit after which it needs the log
   */
  record Feed(long id, String name, Set<Integer> tableIds, long acknowledgedNumber, long position) {
    List<Table> selectTables(Catalog catalog) {
      return catalog.getLiveTables().stream()
          .filter(table -> tableIds.isEmpty() || tableIds.contains(table.getId()))
          .toList();
    }
  }

  public FeedStore(SiteContext site) {
    this.site = site;
    database = site.database();
    log = new FeedLog(database);
  }

  /** {@code _syncline_feed_table} has the live tables that any feed selects. */
  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_feed(feed_id INTEGER PRIMARY KEY, name TEXT, table_ids TEXT,
          acknowledged_number INTEGER, position INTEGER, reload_reason TEXT, reload_millis INTEGER);
        CREATE TABLE IF NOT EXISTS _syncline_feed_table(table_id INTEGER PRIMARY KEY, name TEXT)""");
  }

  /** Creates a feed of the replicated tables {@code tableNames}, or of all if it is empty. */
  public void createFeed(String name, List<String> tableNames) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new SynclineException(
          Text.format(
              "invalid feed name '%s': use up to 63 letters, digits, '_', '.' and '-', and start with a letter or digit",
              name));
    }
    database.runInTransaction(
        () -> {
          List<Feed> feeds = readFeeds(database);
          if (feeds.stream().anyMatch(feed -> feed.name.equalsIgnoreCase(name))) {
            throw new SynclineException(
                Text.format("feed %s already exists; drop it first to change its tables", name));
          }
          Catalog catalog = site.history().getCatalog();
          Set<Integer> tableIds = new TreeSet<>();
          tableNames.forEach(tableName -> tableIds.add(getTable(catalog, tableName).getId()));
          if (log.getLastPosition() == 0) {
            log.restartLog(site.clock().getEpochMillis());
          }
          database.execute(
              "INSERT INTO _syncline_feed VALUES (random(), ?, ?, 0, ?, NULL, 0)",
              name,
              formatIds(tableIds),
              log.getLastPosition());
          updateSelection(database, catalog);
          log.replaceView(/* hasFeed= */ true);
        });
  }

  private static Table getTable(Catalog catalog, String name) {
    return catalog
        .findLiveTable(name)
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format(
                        "schema version %d has no replicated table '%s'",
                        catalog.getVersion(), name)));
  }

  public void dropFeed(String name) {
    database.runInTransaction(
        () -> {
          Feed feed = getFeed(name);
          new FeedCursors(database, feed).deleteBefore(Long.MAX_VALUE, 0);
          database.execute("DELETE FROM _syncline_feed WHERE feed_id = ?", feed.id);
          updateSelection(database, site.history().getCatalog());
          if (readFeeds(database).isEmpty()) {
            if (!hasListeners(database)) {
              log.clear();
            }
            log.replaceView(/* hasFeed= */ false);
          }
        });
    deleteExpiredCommits(database);
  }

  /** Records durably that the consumer needs nothing up to {@code cursorText} again. */
  public void acknowledgeCursor(String name, String cursorText) {
    database.runInTransaction(
        () -> {
          Feed feed = getFeed(name);
          FeedCursors cursors = new FeedCursors(database, feed);
          FeedCursor cursor =
              cursors
                  .findCursor(cursorText)
                  .orElseThrow(
                      () ->
                          new SynclineException(
                              Text.format(
                                  "feed %s has no cursor %s: a later one was acknowledged, or the site was restored or lost power; read the feed for a new cursor",
                                  name, cursorText)));
          cursors.deleteBefore(cursor.number(), 0);
          database.execute(
              "UPDATE _syncline_feed SET acknowledged_number = ?, position = ? WHERE feed_id = ?",
              cursor.number(),
              cursor.position(),
              feed.id);
        });
    deleteExpiredCommits(database);
  }

  /** Returns the feeds in the order of their names. */
  public List<FeedStatus> listFeeds() {
    return database.callInSnapshot(
        () -> readFeeds(database).stream().map(this::readStatus).toList());
  }

  private FeedStatus readStatus(Feed feed) {
    long commitMillis = log.findNextCommitMillis(feed.position);
    return database
        .queryFirst(
            "SELECT reload_reason, reload_millis FROM _syncline_feed WHERE feed_id = ?",
            row ->
                new FeedStatus(
                    feed.name,
                    feed.tableIds.isEmpty()
                        ? null
                        : feed.selectTables(site.history().getCatalog()).stream()
                            .map(Table::getName)
                            .toList(),
                    new FeedCursors(database, feed)
                        .findAcknowledged()
                        .map(FeedCursor::formatText)
                        .orElse(null),
                    log.countKeysAfter(feed.position),
                    commitMillis == 0
                        ? 0
                        : Math.max(0, site.clock().getEpochMillis() - commitMillis),
                    row.isNull(0) ? null : ReloadReason.parseName(row.getString(0)),
                    row.getLong(1)),
            feed.id)
        .orElseThrow();
  }

  /** Fails if no feed has {@code name}. */
  Feed getFeed(String name) {
    return readFeeds(database).stream()
        .filter(feed -> feed.name.equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format(
                        "this site has no feed '%s'; 'syncline feed list' shows its feeds, and 'syncline feed create' adds one",
                        name)));
  }

  /** Makes the log record a few keys of every table from now on. Needs a transaction. */
  void enableListeners() {
    new Metadata(database).setValue(HAS_LISTENERS, true);
    if (log.getLastPosition() == 0) {
      log.restartLog(site.clock().getEpochMillis());
    }
    log.replaceView(/* hasFeed= */ true);
    log.replaceView(!readFeeds(database).isEmpty());
  }

  static boolean hasListeners(Database database) {
    return new Metadata(database).getLong(HAS_LISTENERS) != 0;
  }

  static void disableListeners(Database database) {
    database.execute("DELETE FROM _syncline_meta WHERE name = ?", HAS_LISTENERS);
  }

  void recordReload(Feed feed, ReloadReason reason) {
    database.execute(
        "UPDATE _syncline_feed SET reload_reason = ?, reload_millis = ? WHERE feed_id = ?",
        reason.getName(),
        site.clock().getEpochMillis(),
        feed.id);
  }

  /**
   * Deletes every cursor and commit, because a consumer can have seen states that the file lacks.
   */
  void restartFeeds() {
    boolean hasFeed = !readFeeds(database).isEmpty();
    if (hasFeed || hasListeners(database)) {
      log.restartLog(site.clock().getEpochMillis());
    } else {
      log.clear();
    }
    database.execute("DELETE FROM _syncline_feed_cursor");
    database.execute(
        "UPDATE _syncline_feed SET acknowledged_number = iif(acknowledged_number, -1, 0), position = ?",
        log.getLastPosition());
    updateSelection(database, site.history().getCatalog());
    log.replaceView(hasFeed);
  }

  /**
   * Makes each feed also select the tables of {@code catalog} that replace one of its dropped ones.
   */
  static void followMigration(Database database, Catalog catalog) {
    for (Feed feed : readFeeds(database)) {
      Set<Integer> tableIds = new TreeSet<>(feed.tableIds);
      catalog.getTables().stream()
          .filter(table -> table.isDropped() && feed.tableIds.contains(table.getId()))
          .flatMap(table -> catalog.findLiveTable(table.getName()).stream())
          .forEach(table -> tableIds.add(table.getId()));
      database.execute(
          "UPDATE _syncline_feed SET table_ids = ? WHERE feed_id = ?",
          formatIds(tableIds),
          feed.id);
    }
    updateSelection(database, catalog);
  }

  static void deleteExpiredCommits(Database database) {
    FeedLog log = new FeedLog(database);
    log.deleteCommits(
        () -> {
          long position =
              database.queryLong(
                  "SELECT coalesce(min(position), ?) FROM _syncline_feed", log.getLastPosition());
          return hasListeners(database) ? log.excludeRecentCommits(position) : position;
        });
  }

  static Set<Integer> readSelectedTableIds(Database database) {
    return Set.copyOf(
        database.queryList("SELECT table_id FROM _syncline_feed_table", row -> row.getInt(0)));
  }

  private static void updateSelection(Database database, Catalog catalog) {
    database.execute("DELETE FROM _syncline_feed_table");
    for (Feed feed : readFeeds(database)) {
      for (Table table : feed.selectTables(catalog)) {
        database.execute(
            "REPLACE INTO _syncline_feed_table VALUES (?, ?)", table.getId(), table.getName());
      }
    }
  }

  private static List<Feed> readFeeds(Database database) {
    return database.queryList(
        "SELECT feed_id, name, table_ids, acknowledged_number, position FROM _syncline_feed ORDER BY name",
        row ->
            new Feed(
                row.getLong(0),
                row.getString(1),
                Stream.of(row.getString(2).split(",", -1))
                    .filter(id -> !id.isEmpty())
                    .map(Integer::valueOf)
                    .collect(Collectors.toSet()),
                row.getLong(3),
                row.getLong(4)));
  }

  private static String formatIds(Set<Integer> tableIds) {
    return tableIds.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
