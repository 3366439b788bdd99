package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.KeyLayout.MIN_LARGE_KEY;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Moves AUTOINCREMENT counters between statements. A trigger cannot lower one, because a statement
 * reads the counter before any trigger fires.
 */
public final class KeyCounters {
  /** The longest period of the zones that end at 2^53 and 2^63. */
  private static final long EXHAUSTION_MARGIN = 1L << 31;

  private static final long MIN_SKIPPED_KEY_COUNT = 1L << 33;

  /** Exceeds 15 random steps of an original that has a slot of its own. */
  private static final long MIN_RANDOM_ZONE_SKIPPED_KEY_COUNT = 1L << 41;

  private static final long SKIP_MARGIN = 1L << 42;

  /** Skipping from a smaller key leaves keys below 2^53. */
  static final long MAX_SKIPPED_KEY = MIN_LARGE_KEY - SKIP_MARGIN;

  private KeyCounters() {}

  /**
   * Advances every counter by a random step, so that a restored or copied file is unlikely to
   * assign the keys that its original assigned after the copy was taken.
   */
  public static void skipKeys(Database database, Catalog catalog) {
    database.runInTransaction(
        () -> {
          for (Table table : catalog.getLiveTables()) {
            findMaxKey(database, table).ifPresent(maxKey -> skipKeys(database, table, maxKey));
          }
        });
  }

  /** Advances the counters of {@code target} past those of {@code source}, which it replaces. */
  public static void copyCounters(
      Database source, Catalog sourceCatalog, Database target, Catalog targetCatalog) {
    for (Table sourceTable : sourceCatalog.getLiveTables()) {
      if (findMaxKey(source, sourceTable).isPresent()) {
        targetCatalog.getLiveTables().stream()
            .filter(table -> table.getId() == sourceTable.getId())
            .findFirst()
            .or(() -> targetCatalog.findLiveTable(sourceTable.getName()))
            .ifPresent(table -> raiseCounter(target, table, readCounter(source, sourceTable)));
      }
    }
  }

  /** A table without large keys can assign none, so it does not take a large {@code counter}. */
  private static void raiseCounter(Database database, Table table, long counter) {
    OptionalLong maxKey = findMaxKey(database, table);
    if (maxKey.isPresent()
        && counter >= KeyLayout.MIN_ASSIGNED_KEY
        && counter >= readCounter(database, table)
        && (counter < MIN_LARGE_KEY || maxKey.getAsLong() >= MIN_LARGE_KEY)) {
      skipKeys(database, table, Math.max(counter, maxKey.getAsLong()));
    }
  }

  private static long readCounter(Database database, Table table) {
    return database.queryLong(
        "SELECT coalesce(max(seq), 0) FROM main.sqlite_sequence WHERE name = ?", table.getName());
  }

  private static void skipKeys(Database database, Table table, long maxKey) {
    database.execute(
        "INSERT INTO sqlite_sequence SELECT ?1, 0 WHERE ?1 NOT IN (SELECT name FROM sqlite_sequence)",
        table.getName());
    database.execute(
        """
        UPDATE sqlite_sequence SET seq = max(seq, ?2) + ?3 + abs(random() % ?3)
        WHERE name = ?1 AND (max(seq, ?2) < ?4 OR max(seq, ?2) BETWEEN ?5 AND ?6)""",
        table.getName(),
        maxKey,
        Math.max(maxKey, readCounter(database, table)) < KeyLayout.RANDOM_ZONE_END
            ? MIN_RANDOM_ZONE_SKIPPED_KEY_COUNT
            : MIN_SKIPPED_KEY_COUNT,
        MAX_SKIPPED_KEY,
        MIN_LARGE_KEY,
        Long.MAX_VALUE - SKIP_MARGIN);
  }

  /** Lowers each counter that a deleted row has left at the limit of its table's keys. */
  public static void resetExhaustedCounters(Database database, Supplier<Catalog> catalog) {
    for (Map.Entry<String, Long> counter : listLargeCounters(database)) {
      catalog
          .get()
          .findLiveTable(counter.getKey())
          .ifPresent(table -> resetCounter(database, table, counter.getValue()));
    }
  }

  /** Continues after the site's latest run, so that the keys of deleted rows are not reused. */
  private static void resetCounter(Database database, Table table, long counter) {
    long maxKey = findMaxKey(database, table).orElse(Long.MAX_VALUE);
    long limit = (maxKey < MIN_LARGE_KEY ? MIN_LARGE_KEY : Long.MAX_VALUE) - EXHAUSTION_MARGIN;
    if (counter < limit || maxKey >= limit) {
      return;
    }
    String stateTable = AssignedKeys.getStateTableName(table.getId());
    database.runInTransaction(
        () -> {
          database.execute(
              Text.format(
                  """
                  UPDATE %s SET last_key = iif(run_end < ?1, run_end, 0),
                    run_end = iif(run_end < ?1, run_end, 0), max_first_key = 0, clock_key = 0""",
                  stateTable),
              limit);
          database.execute(
              Text.format(
                  "UPDATE sqlite_sequence SET seq = (SELECT last_key FROM %s) WHERE name = ?",
                  stateTable),
              table.getName());
        });
  }

  /** Returns empty if the table assigns no keys, or was altered outside a migration. */
  private static OptionalLong findMaxKey(Database database, Table table) {
    try {
      return OptionalLong.of(
          database.queryLong(
              Text.format(
                  "SELECT coalesce((SELECT max(t.%s) FROM %s AS t), 0), run_end FROM %s",
                  quoteIdentifier(table.getKeyColumns().get(0).name()),
                  quoteIdentifier(table.getName()),
                  AssignedKeys.getStateTableName(table.getId()))));
    } catch (StorageException e) {
      if (e.isStatementError()) {
        return OptionalLong.empty();
      }
      throw e;
    }
  }

  private static List<Map.Entry<String, Long>> listLargeCounters(Database database) {
    if (database.queryLong("SELECT count(*) FROM pragma_table_info('sqlite_sequence')") == 0) {
      return List.of();
    }
    return database.queryList(
        "SELECT name, seq FROM sqlite_sequence WHERE seq >= ?",
        row -> Map.entry(row.getString(0), row.getLong(1)),
        MIN_LARGE_KEY - EXHAUSTION_MARGIN);
  }
}
