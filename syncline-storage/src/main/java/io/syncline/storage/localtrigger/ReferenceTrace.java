package io.syncline.storage.localtrigger;

import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the firings of one transaction do to the values of local foreign keys, in a trial run
 * without actions. Net changes lack their author's order, so this is the evidence of which children
 * an action may reach. It needs no knowledge of how a trigger computes a value.
 *
 * <p>A change <i>refills</i> a value if its firings give it to a parent and insert a child with it.
 * Such a change expects the action to have removed every child, and moves none.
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
    CHILD_RETAKES,
    /** The firing tries to insert a child, which a conflict with a stored child can prevent. */
    CHILD_INSERTION_STARTS
  }

  /** The action of one firing on the children of one parent. */
  private record Action(int referenceIndex, String value, TriggerFiring firing) {}

  /** Selects the children that other changes take from the parent of an {@link Action}. */
  private static final String LEAVING_CHILDREN_SQL =
      """
      SELECT 1 FROM departure
      WHERE reference = ?1 AND value = ?2 AND (table_name, row_key) <> (lower(?3), ?4)
        AND (kind = 'CHILD_LEAVES' OR EXISTS (SELECT 1 FROM transfer WHERE reference = ?1 AND value = ?2 AND has_other_holder))""";

  private final Database database = Database.createInMemory();
  private final Map<Integer, Boolean> hasDepartureByReference = new HashMap<>();
  private @Nullable Action lastAction;
  private boolean isLastActionRestricted;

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
        CREATE TEMP VIEW refill AS
          SELECT reference, value, table_name, row_key
          FROM event AS parent CROSS JOIN event AS insertion USING (reference, value, child, table_name, row_key)
          WHERE parent.kind = 'PARENT_TAKES' AND child = '' AND insertion.kind = 'CHILD_INSERTION_STARTS';
        CREATE TEMP VIEW departure AS
          SELECT * FROM event AS own WHERE kind IN ('CHILD_LEAVES', 'CHILD_RETAKES') AND NOT EXISTS (
            SELECT 1 FROM refill WHERE (reference, value, table_name, row_key) = (own.reference, own.value, own.table_name, own.row_key));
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
   * Returns false if {@code firing} refills {@code value}. The trace must be complete.
   */
  boolean isChildLeaving(int referenceIndex, String value, String child, TriggerFiring firing) {
    Action action = new Action(referenceIndex, value, firing);
    if (!action.equals(lastAction)) {
      isLastActionRestricted = isRestricted(action);
      lastAction = action;
    }
    return isLastActionRestricted
        && database.queryLong(
                LEAVING_CHILDREN_SQL + " AND child = ?5",
                referenceIndex,
                value,
                firing.tableName(),
                firing.rowKey(),
                child)
            != 0;
  }

  /** Returns false if {@link #isChildLeaving} is false for every child of the reference. */
  boolean hasDeparture(int referenceIndex) {
    return hasDepartureByReference.computeIfAbsent(
        referenceIndex,
        index -> database.queryLong("SELECT 1 FROM departure WHERE reference = ?", index) != 0);
  }

  private boolean isRestricted(Action action) {
    return database.queryLong(
            "SELECT iif(EXISTS (SELECT 1 FROM refill WHERE (reference, value, table_name, row_key) = (?1, ?2, lower(?3), ?4)), 0, EXISTS ("
                + LEAVING_CHILDREN_SQL
                + "))",
            action.referenceIndex(),
            action.value(),
            action.firing().tableName(),
            action.firing().rowKey())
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
   *
   * @param isRefill selects the releases by a change that inserts the parent again, or the others
   */
  void forEachEdge(boolean isRefill, BiConsumer<Long, Long> consumer) {
    database.forEachRow(
        """
        SELECT source.id, target.id
        FROM (SELECT * FROM event WHERE kind = 'PARENT_RELEASES' GROUP BY reference, value HAVING count(*) = 1) AS release
        CROSS JOIN event AS child ON (child.reference, child.value, child.kind) = (release.reference, release.value, 'CHILD_TAKES')
        CROSS JOIN node AS source ON (source.table_name, source.row_key) = (release.table_name, release.row_key)
        CROSS JOIN node AS target ON (target.table_name, target.row_key) = (child.table_name, child.row_key)
        WHERE source.id <> target.id
          AND EXISTS (SELECT 1 FROM transfer WHERE reference = release.reference AND value = release.value)
          AND ? = EXISTS (SELECT 1 FROM refill WHERE (reference, value, table_name, row_key) = (release.reference, release.value, release.table_name, release.row_key))""",
        row -> consumer.accept(row.getLong(0), row.getLong(1)),
        isRefill ? 1 : 0);
  }

  /**
   * Passes pairs of nodes that put each change that takes a child from a parent before the changes
   * that refill that parent. The first of those precedes the others, so the pair count is linear.
   */
  void forEachRefillEdge(BiConsumer<Long, Long> consumer) {
    database.forEachRow(
        """
        WITH first_refill AS MATERIALIZED (
          SELECT reference, value, min(id) AS id FROM refill CROSS JOIN node USING (table_name, row_key) GROUP BY reference, value),
        edge AS MATERIALIZED (
          SELECT DISTINCT reference, value, node.id AS source, first_refill.id AS target
          FROM first_refill CROSS JOIN departure USING (reference, value) CROSS JOIN node USING (table_name, row_key)
          WHERE kind = 'CHILD_LEAVES'
            AND NOT EXISTS (SELECT 1 FROM event AS retake
              WHERE (retake.reference, retake.value, retake.kind, retake.child, retake.table_name, retake.row_key)
                = (departure.reference, departure.value, 'CHILD_TAKES', '', departure.table_name, departure.row_key)))
        SELECT source, target FROM edge
        UNION ALL
        SELECT target, id FROM (SELECT DISTINCT reference, value, target FROM edge)
          CROSS JOIN refill USING (reference, value) CROSS JOIN node USING (table_name, row_key) WHERE id <> target""",
        row -> consumer.accept(row.getLong(0), row.getLong(1)));
  }

  @Override
  public void close() {
    database.close();
  }
}
