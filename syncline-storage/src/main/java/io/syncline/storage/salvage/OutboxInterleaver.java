package io.syncline.storage.salvage;

import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Merges the outbox of the attached database {@code source} into that of {@code main} in the order
 * of time. Timestamps increase along an outbox, so appending an older edit would redate it. Each
 * file's records and clock events keep their order, and those that both files have appear once.
 */
final class OutboxInterleaver {
  private static final String SOURCE_PREFIX = "source._syncline_";
  private static final String TARGET_PREFIX = "temp._syncline_target_";
  private static final List<String> TABLE_NAMES =
      List.of("outbox", "commit_point", "clock_event", "restamped_range");

  private final Database database;
  private long lastSequence;

  /** Equal for the copies of one item in both files. */
  private record ItemKey(long wallMillis, long contentHash) {}

  /** Consecutive records with one wall time, or a clock event, which has an empty range. */
  private static final class Item {
    final String tablePrefix;
    final long afterSequence;
    final long wallMillis;
    long lastSequence;

    /** The estimated true time, by which the items of the two files are ordered. */
    long orderMillis;

    long contentHash;
    long eventId;

    Item(String tablePrefix, long afterSequence, long wallMillis) {
      this.tablePrefix = tablePrefix;
      this.afterSequence = afterSequence;
      this.wallMillis = wallMillis;
      lastSequence = afterSequence;
      orderMillis = wallMillis;
    }

    ItemKey getKey() {
      return new ItemKey(wallMillis, contentHash);
    }
  }

  OutboxInterleaver(Database database) {
    this.database = database;
  }

  /** Needs a transaction, and both outboxes reconciled. */
  void interleaveRecords() {
    database.execute(
        """
        INSERT INTO main._syncline_restamped_range
        SELECT NULL, first_sequence, last_sequence, first_wall_millis, last_wall_millis, error_millis
        FROM source._syncline_restamped_range WHERE (first_sequence, first_wall_millis) NOT IN (
          SELECT first_sequence, first_wall_millis FROM main._syncline_restamped_range)""");
    copyTargetTables();
    database.executeScript(
        """
        CREATE INDEX temp._syncline_target_record ON _syncline_target_outbox(sequence);
        CREATE INDEX temp._syncline_target_point ON _syncline_target_commit_point(sequence);
        DELETE FROM main._syncline_outbox;
        DELETE FROM main._syncline_commit_point;
        DELETE FROM main._syncline_clock_event""");
    List<Item> items = mergeItems(readTargetItems(), readSourceItems());
    lastSequence = computeStartSequence(items);
    database.execute(
        "INSERT INTO main._syncline_outbox(sequence, operation) VALUES (?, 0)", lastSequence);
    for (Item item : items) {
      if (item.eventId != 0) {
        appendEvent(item);
      } else {
        appendRecords(item);
      }
    }
    dropTargetCopies();
  }

  /** Merges only the clock events. Needs a transaction, and every source record in the target. */
  void interleaveEvents() {
    copyTargetTables();
    database.execute("DELETE FROM main._syncline_clock_event");
    List<Item> targetItems = readTargetItems();
    lastSequence = computeStartSequence(targetItems);
    for (Item item : mergeItems(targetItems, readSourceItems())) {
      if (item.eventId != 0) {
        appendEvent(item);
      } else if (item.tablePrefix.equals(TARGET_PREFIX)) {
        lastSequence = item.lastSequence;
      }
    }
    dropTargetCopies();
  }

  private void copyTargetTables() {
    for (String name : TABLE_NAMES) {
      database.executeScript(
          Text.format(
              "CREATE TABLE %s%2$s AS SELECT * FROM main._syncline_%2$s", TARGET_PREFIX, name));
    }
  }

  private void dropTargetCopies() {
    TABLE_NAMES.forEach(name -> database.executeScript("DROP TABLE " + TARGET_PREFIX + name));
  }

  /** No item is later than its successor, so a fast clock does not put the source's edits first. */
  private List<Item> readTargetItems() {
    List<Item> items = readItems(TARGET_PREFIX);
    correctEventTimes(items);
    for (int index = items.size() - 2; index >= 0; index--) {
      Item item = items.get(index);
      item.orderMillis = Math.min(item.orderMillis, items.get(index + 1).orderMillis);
    }
    return items;
  }

  /**
   * Removes a fast clock's error from the {@code orderMillis} of the target's events. A check has
   * measured its error, and a reading has that of its predecessor. Neither is later than a passed
   * check of the source that follows it by the uptime.
   */
  private void correctEventTimes(List<Item> targetItems) {
    long previousErrorMillis = 0;
    long previousOrderMillis = 0;
    for (Item item : targetItems) {
      if (item.eventId != 0) {
        item.orderMillis =
            database.queryLong(
                """
                SELECT min(wall_millis, iif(kind = 'READING', ?, wall_millis - offset_millis), coalesce((
                  SELECT min(later.wall_millis) FROM source._syncline_clock_event AS later
                  WHERE later.kind = 'ACCEPTANCE' AND later.origin_id = event.origin_id
                    AND later.uptime_millis > event.uptime_millis), wall_millis))
                FROM _syncline_target_clock_event AS event WHERE id = ?""",
                Math.max(previousOrderMillis, item.wallMillis - previousErrorMillis),
                item.eventId);
      }
      previousErrorMillis = item.wallMillis - item.orderMillis;
      previousOrderMillis = item.orderMillis;
    }
  }

  /** No item is earlier than what its site had sealed or received, even under a slow clock. */
  private List<Item> readSourceItems() {
    List<Item> items = readItems(SOURCE_PREFIX);
    for (Item item : items) {
      long seenClock =
          database.queryLong(
              "SELECT clock FROM source._syncline_commit_point WHERE sequence <= ? ORDER BY sequence DESC",
              item.afterSequence);
      item.orderMillis = Math.max(item.orderMillis, Timestamp.toEpochMillis(seenClock));
    }
    return items;
  }

  private List<Item> readItems(String tablePrefix) {
    List<Item> items = new ArrayList<>();
    database.forEachRow(
        Text.format(
            "SELECT sequence, iif(%s, %s, 0), operation, %s FROM %soutbox ORDER BY sequence",
            OutboxRecordKind.IS_START_SQL,
            OutboxSql.WALL_MILLIS,
            OutboxSql.listSlots(OutboxRecordKind.SLOT_COUNT),
            tablePrefix),
        row -> {
          OutboxRecordKind kind = OutboxRecordKind.fromOperation(row.getLong(2));
          if (kind.isStart()
              && (items.isEmpty() || items.get(items.size() - 1).wallMillis != row.getLong(1))) {
            items.add(new Item(tablePrefix, row.getLong(0) - 1, row.getLong(1)));
          }
          if (!items.isEmpty()) {
            Item item = items.get(items.size() - 1);
            item.lastSequence = row.getLong(0);
            for (int index = 0;
                kind != OutboxRecordKind.CONTINUATION && index <= OutboxRecordKind.SLOT_COUNT;
                index++) {
              item.contentHash = 31 * item.contentHash + row.getValue(2 + index).hashCode();
            }
          }
        });
    for (Item item : items) {
      item.orderMillis -=
          database.queryLong(
              """
              SELECT error_millis FROM main._syncline_restamped_range
              WHERE ? BETWEEN first_sequence AND last_sequence AND ? BETWEEN first_wall_millis AND last_wall_millis""",
              item.afterSequence + 1,
              item.wallMillis);
    }
    database.forEachRow(
        "SELECT sequence, wall_millis, uptime_millis, id FROM "
            + tablePrefix
            + "clock_event ORDER BY id",
        row -> {
          Item event = new Item(tablePrefix, row.getLong(0), row.getLong(1));
          event.contentHash = row.getLong(2);
          event.eventId = row.getLong(3);
          items.add(event);
        });
    items.sort(
        Comparator.comparingLong((Item item) -> item.afterSequence)
            .thenComparingLong(item -> item.lastSequence));
    return items;
  }

  /** An item that both lists have orders the items around it, whatever their wall times. */
  private static List<Item> mergeItems(List<Item> targetItems, List<Item> sourceItems) {
    Set<ItemKey> sharedKeys = new HashSet<>(targetItems.stream().map(Item::getKey).toList());
    sharedKeys.retainAll(new HashSet<>(sourceItems.stream().map(Item::getKey).toList()));
    Set<ItemKey> mergedKeys = new HashSet<>();
    Deque<Item> remaining = new ArrayDeque<>(sourceItems);
    List<Item> merged = new ArrayList<>();
    for (Item item : targetItems) {
      boolean isShared = sharedKeys.contains(item.getKey());
      while (!remaining.isEmpty()
          && (isShared
              ? !mergedKeys.contains(item.getKey())
              : !sharedKeys.contains(remaining.element().getKey())
                  && remaining.element().orderMillis < item.orderMillis)) {
        mergedKeys.add(remaining.element().getKey());
        merged.add(remaining.remove());
      }
      merged.add(item);
    }
    merged.addAll(remaining);
    merged.removeIf(
        item -> item.tablePrefix.equals(SOURCE_PREFIX) && sharedKeys.contains(item.getKey()));
    return merged;
  }

  /** The target's first records keep their sequences, by which depots know their restampings. */
  private static long computeStartSequence(List<Item> items) {
    long recordCount = 0;
    for (Item item : items) {
      if (item.eventId == 0 && item.tablePrefix.equals(TARGET_PREFIX)) {
        return Math.max(0, item.afterSequence - recordCount);
      }
      recordCount += item.lastSequence - item.afterSequence;
    }
    return 0;
  }

  private void appendEvent(Item event) {
    database.execute(
        Text.format(
            "INSERT INTO main._syncline_clock_event SELECT NULL, ?, %s FROM %sclock_event WHERE id = ?",
            OutboxTransfer.EVENT_COLUMNS, event.tablePrefix),
        lastSequence,
        event.eventId);
  }

  private void appendRecords(Item item) {
    long offset = lastSequence - item.afterSequence;
    for (String sql :
        List.of(
            Text.format(
                "INSERT INTO main._syncline_outbox SELECT sequence + ?3, %s FROM %soutbox WHERE sequence > ?1 AND sequence <= ?2",
                OutboxTransfer.RECORD_COLUMNS, item.tablePrefix),
            Text.format(
                """
                REPLACE INTO main._syncline_commit_point SELECT max(sequence, ?1) + ?3, clock, schema_version
                FROM %1$scommit_point WHERE sequence <= ?2 AND sequence >= (
                  SELECT max(sequence) FROM %1$scommit_point WHERE sequence <= ?1) ORDER BY sequence""",
                item.tablePrefix),
            """
            INSERT INTO main._syncline_restamped_range
            SELECT NULL, first_sequence + ?3, last_sequence + ?3, first_wall_millis, last_wall_millis, error_millis
            FROM _syncline_target_restamped_range WHERE ?3 <> 0 AND first_sequence > ?1 AND first_sequence <= ?2""")) {
      database.execute(sql, item.afterSequence, item.lastSequence, offset);
    }
    lastSequence = item.lastSequence + offset;
  }
}
