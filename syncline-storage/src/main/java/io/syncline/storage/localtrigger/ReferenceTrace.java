package io.syncline.storage.localtrigger;

import io.syncline.pages.sqlite.Database;
import java.util.function.BiConsumer;

/**
 * What the firings of one transaction do to the values of local foreign keys, in a trial run
 * without actions. Net changes lack their author's order, so this is the evidence of which children
 * an action may reach. It needs no knowledge of how a trigger computes a value.
 *
 * <p>The events are in a temporary file of another connection, so they survive the rollback of the
 * trial run, and the heap does not limit their number.
 */
final class ReferenceTrace implements AutoCloseable {
  /** What a firing does to one value of a foreign key. */
  enum Event {
    PARENT_RELEASES,
    PARENT_TAKES,
    CHILD_LEAVES,
    CHILD_TAKES,
    /** The firing assigns the value that the child already has. */
    CHILD_RETAKES
  }

  private final Database database = Database.createInMemory();

  ReferenceTrace() {
    database.executeScript(
        """
        CREATE TEMP TABLE event(reference, value, kind, child, table_name, row_key,
          PRIMARY KEY(reference, value, kind, child, table_name, row_key)) WITHOUT ROWID;
        CREATE TEMP TABLE node(table_name, row_key, id, PRIMARY KEY(table_name, row_key)) WITHOUT ROWID;
        CREATE TEMP VIEW transfer AS
          SELECT release.reference, release.value, release.table_name, release.row_key,
            (release.table_name, release.row_key) <> (holder.table_name, holder.row_key) AS has_other_holder
          FROM event AS release CROSS JOIN event AS holder USING (reference, value)
          WHERE release.kind = 'PARENT_RELEASES' AND holder.kind = 'PARENT_TAKES';
        BEGIN""");
  }

  /** {@code child} identifies the child row, and is empty for an event of a parent. */
  void addEvent(int referenceIndex, String value, Event event, String child, TriggerFiring firing) {
    database.execute(
        "INSERT OR IGNORE INTO event VALUES (?, ?, ?, ?, lower(?), ?)",
        referenceIndex,
        value,
        event.name(),
        child,
        firing.tableName(),
        firing.rowKey());
  }

  /**
   * Returns whether the firing of another change than that of {@code firing} takes {@code child}
   * from the parent with {@code value}: to another value, or to the next parent with that value.
   */
  boolean isChildLeaving(int referenceIndex, String value, String child, TriggerFiring firing) {
    return database.queryLong(
            """
            SELECT 1 FROM event
            WHERE reference = ?1 AND value = ?2 AND kind IN ('CHILD_LEAVES', 'CHILD_RETAKES') AND child = ?3
              AND (table_name, row_key) <> (lower(?4), ?5)
              AND (kind = 'CHILD_LEAVES' OR EXISTS (SELECT 1 FROM transfer WHERE reference = ?1 AND value = ?2 AND has_other_holder))""",
            referenceIndex,
            value,
            child,
            firing.tableName(),
            firing.rowKey())
        != 0;
  }

  /** Sets the node of the change whose firings have {@code tableName} and {@code rowKey}. */
  void addNode(String tableName, String rowKey, long node) {
    database.execute("REPLACE INTO node VALUES (lower(?), ?, ?)", tableName, rowKey, node);
  }

  /**
   * Passes the node of each change that releases a value which a parent takes again, with the node
   * of each change that gives a child that value. A value that several changes release has no
   * edges, whose number could be quadratic.
   */
  void forEachEdge(BiConsumer<Long, Long> consumer) {
    database.forEachRow(
        """
        SELECT source.id, target.id
        FROM (SELECT * FROM event WHERE kind = 'PARENT_RELEASES' GROUP BY reference, value HAVING count(*) = 1) AS release
        CROSS JOIN event AS child ON (child.reference, child.value, child.kind) = (release.reference, release.value, 'CHILD_TAKES')
        CROSS JOIN node AS source ON (source.table_name, source.row_key) = (release.table_name, release.row_key)
        CROSS JOIN node AS target ON (target.table_name, target.row_key) = (child.table_name, child.row_key)
        WHERE source.id <> target.id
          AND EXISTS (SELECT 1 FROM transfer WHERE reference = release.reference AND value = release.value)""",
        row -> consumer.accept(row.getLong(0), row.getLong(1)));
  }

  @Override
  public void close() {
    database.close();
  }
}
