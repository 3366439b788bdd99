package io.syncline.storage.capture;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;

/**
 * Generates the objects that flag, in the outbox, a conflicting write under REPLACE. If its AFTER
 * triggers are skipped, its records otherwise equal those of an ignored write. Only the pending
 * count of {@code syncline_status} reads the flag; the reconciler reads the table.
 *
 * <p>A constraint violation would reveal the inherited conflict clause, but ends the statement
 * under OR ABORT. So this uses the order of an UPDATE: SQLite follows the index that selects the
 * rows, except under REPLACE, which follows their rowids. A version that did otherwise would only
 * change that count.
 */
final class ReplaceDetector {
  private static final String TABLE = Capture.NAME_PREFIX + "clause";

  private ReplaceDetector() {}

  static String createObjects() {

    return SqlText.joinLines(
        Text.format(
            """
            CREATE TABLE %1$s(id INTEGER PRIMARY KEY, position UNIQUE, rank, request, UNIQUE(rank, id));
            INSERT INTO %1$s VALUES(1, 2, 0, 0), (2, 1, 0, 0);
            CREATE TRIGGER %1$s_detect AFTER UPDATE OF request ON %1$s BEGIN
            UPDATE %1$s SET rank = (SELECT other.rank + 1 FROM %1$s AS other WHERE other.id = 2 AND %1$s.id)
            WHERE unlikely(position > 0);
            INSERT INTO %2$s(operation, %3$s) SELECT 0, %4$s FROM %1$s WHERE id = 1 AND rank = 1; END""",
            TABLE, OutboxSql.TABLE, OutboxSql.FLAG_SLOT, OutboxSql.REPLACE_FLAG));
  }

  /**
   * Returns the statement that runs the detection if the previous statement changed a row. It is
   * needless directly after an edit, which is pending already.
   *
   * @param defaultAction the conflict action of a statement without a clause
   * @param recordCount the number of outbox rows that the write has appended so far
   */
  static String detectReplace(String defaultAction, int recordCount) {
    return Text.format(
        "UPDATE OR %s %s SET request=0,rank=0 WHERE id=2 AND changes()"
            + " AND NOT EXISTS(SELECT 1 FROM %s WHERE sequence=%s-%d AND %s>=%d)",
        defaultAction,
        TABLE,
        OutboxSql.TABLE,
        OutboxSql.LAST_SEQUENCE,
        recordCount,
        OutboxRecordKind.KIND_SQL,
        OutboxRecordKind.INSERT_END.code);
  }
}
