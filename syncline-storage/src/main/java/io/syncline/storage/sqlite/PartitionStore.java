package io.syncline.storage.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The names of the partitions that a replica holds and may write: its subscription, or without one
 * all that the fleet has. Only the replicas of a partitioned fleet have the table.
 */
public final class PartitionStore {
  public static final String TABLE = "_syncline_partition";

  /**
   * SQLite 3.40 can raise only a constant message. So a refused statement first inserts the message
   * with the value into a table, from which this trigger raises it on a connection of Syncline.
   */
  public static final String CREATE_REFUSAL_TRIGGER =
      "CREATE TEMP TRIGGER _syncline_refuse_partition BEFORE INSERT ON main._syncline_refused_partition"
          + " BEGIN SELECT RAISE(ABORT, NEW.message); END";

  private static final String IS_SUBSCRIBED = "is_subscribed";
  private static final String COLUMN_NAME = "partition_column";

  private final Database database;

  public PartitionStore(Database database) {
    this.database = database;
  }

  /** Creates the tables and the view {@code syncline_subscription}, unless they exist. */
  public void createObjects() {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_partition(name TEXT PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE IF NOT EXISTS _syncline_refused_partition(message);
        CREATE VIEW IF NOT EXISTS syncline_subscription AS SELECT name FROM _syncline_partition""");
    new Metadata(database).addToCounter(IS_SUBSCRIBED, 0);
  }

  /** Makes a new fleet partitioned. Call it before the first migration is planned or applied. */
  public void enablePartitions(String columnName) {
    createObjects();
    new Metadata(database).setValue(COLUMN_NAME, columnName);
  }

  /**
   * Returns the argument of {@link #enablePartitions}. From version 1 on, the catalog has it too.
   */
  public Optional<String> findColumnName() {
    return database.queryFirst(
        "SELECT value FROM _syncline_meta WHERE name = ?", row -> row.getString(0), COLUMN_NAME);
  }

  /**
   * Returns the partitions that the rows of {@code source} are in; an incomplete set if they exceed
   * the limit.
   */
  public static Set<String> readUsedNames(Database source, Catalog catalog) {
    return readUsedNames(source, catalog.getLiveTables());
  }

  private static Set<String> readUsedNames(Database source, List<Table> tables) {
    Set<String> names = new TreeSet<>();
    for (Table table : tables) {
      Column column = table.getPartitionColumn();
      if (column != null) {
        source.forEachRow(
            Text.format(
                "SELECT DISTINCT %s COLLATE BINARY FROM %s LIMIT %d",
                SqlText.quoteIdentifier(column.name()),
                SqlText.quoteIdentifier(table.getName()),
                Partitions.MAX_PARTITION_COUNT + 1),
            row -> {
              Value value = row.getValue(0);
              if (!(value instanceof Value.TextValue || value instanceof Value.IntegerValue)) {
                throw new SynclineException(
                    Text.format(
                        "%s.%s has the value %s, which is neither text nor an integer",
                        table.getName(), column.name(), value));
              }
              names.add(Partitions.formatName(value));
            });
      }
    }
    return names;
  }

  /** Fails if a client that ran no triggers has stored a row of a partition that the site lacks. */
  public void checkRows(List<Table> tables) {
    for (Table table : tables) {
      Set<String> names = readUsedNames(database, List.of(table));
      listNames().forEach(names::remove);
      if (!names.isEmpty()) {
        throw new SynclineException(
            Text.format(
                "table %s has rows of the partitions %s, which this site does not hold; delete them without triggers, as they were written, and repair again",
                table.getName(), names));
      }
    }
  }

  public Subscription getSubscription() {
    return isSubscribed() ? Subscription.of(listNames()) : Subscription.ALL;
  }

  /** Changes no rows. {@link Subscription#ALL} keeps the stored names. */
  public void setSubscription(Subscription subscription) {
    storeNames(subscription.isAll() ? listNames() : subscription.getNames(), !subscription.isAll());
  }

  /**
   * Removes the names that {@code subscription} lacks, and no rows. A migration then does not await
   * the blocks of those partitions, which no depot sends.
   */
  public void retainPartitions(Subscription subscription) {
    if (!subscription.covers(getSubscription())) {
      setSubscription(subscription.intersectWith(getSubscription()));
    }
  }

  /** Takes the subscription of {@code source}, or adds its names if it has none. */
  public void copyFrom(Database source) {
    PartitionStore other = new PartitionStore(source);
    if (other.isPartitioned()) {
      Set<String> names = new TreeSet<>(other.listNames());
      names.addAll(other.isSubscribed() ? List.of() : listNames());
      storeNames(names, other.isSubscribed());
    }
  }

  public List<String> listNames() {
    return isPartitioned()
        ? database.queryList("SELECT name FROM _syncline_partition", row -> row.getString(0))
        : List.of();
  }

  /** Runs {@link #checkNames} and adds the new names. Does nothing at a subscribed site. */
  public void addNames(Collection<String> names) {
    if (!isSubscribed() && !Set.copyOf(listNames()).containsAll(names)) {
      database.runInTransaction(
          () -> {
            if (!isSubscribed()) {
              Set<String> allNames = new TreeSet<>(listNames());
              allNames.addAll(names);
              checkNames(allNames);
              storeNames(allNames, false);
            }
          });
    }
  }

  /** Fails unless one fleet can have all of {@code names}. */
  public static void checkNames(Set<String> names) {
    if (names.size() > Partitions.MAX_PARTITION_COUNT) {
      throw new SynclineException(
          Text.format(
              "a fleet is limited to %d partitions; choose a column with fewer values",
              Partitions.MAX_PARTITION_COUNT));
    }
    Map<Integer, String> namesById = new HashMap<>();
    for (String name : names) {
      Partitions.checkName(name);
      String otherName = namesById.put(Partitions.computeId(name), name);
      if (otherName != null) {
        throw new SynclineException(
            Text.format(
                "the partitions '%s' and '%s' have the same hash; give one of them another name",
                otherName, name));
      }
    }
  }

  private void storeNames(Collection<String> names, boolean isSubscribed) {
    database.runInTransaction(
        () -> {
          createObjects();
          database.execute("DELETE FROM _syncline_partition");
          for (String name : names) {
            database.execute("INSERT INTO _syncline_partition VALUES (?)", name);
          }
          new Metadata(database).setValue(IS_SUBSCRIBED, isSubscribed ? 1 : 0);
        });
  }

  private boolean isSubscribed() {
    return new Metadata(database).getLong(IS_SUBSCRIBED) != 0;
  }

  /** Returns whether {@link #createObjects} has run. */
  public boolean isPartitioned() {
    return database.queryLong("SELECT 1 FROM _syncline_meta WHERE name = ?", IS_SUBSCRIBED) != 0;
  }
}
