package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.util.Text;
import io.syncline.storage.capture.KeyCheckOrder.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Generates the objects that keep an upsert from updating the wrong row. An INSERT has a <i>skipped
 * match</i> if SQLite would stop at a constraint whose {@link EnforcingIndex} omits the match, and
 * a later check finds another row.
 *
 * <p>Such an INSERT fails, except under OR IGNORE and OR REPLACE, which must work. Those record its
 * key and time, and its DO UPDATE fails. That UPDATE has the same time, which is constant within a
 * statement, and its triggers inherit OR ABORT.
 */
final class UpsertGuard {
  private static final String TIME_COLUMN = "_syncline_time";

  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final List<UniqueIndex> indexesAfterKey;
  private final UniqueConflictList conflicts;
  private final String stateTable;
  private final String probeTable;

  /** The indexes after which SQLite checks another index or the key. */
  private final List<UniqueIndex> guardedIndexes;

  /** Takes {@code indexes} in the order in which SQLite checks them. */
  UpsertGuard(
      CapturedTable table,
      List<UniqueIndex> indexes,
      Map<Position, List<UniqueIndex>> indexesByPosition,
      UniqueConflictList conflicts) {
    this.table = table;
    this.indexes = indexes;
    this.conflicts = conflicts;
    indexesAfterKey =
        Stream.of(Position.AFTER_ROWID, Position.AFTER_KEY_INDEX)
            .flatMap(position -> indexesByPosition.getOrDefault(position, List.of()).stream())
            .toList();
    guardedIndexes =
        indexes.stream()
            .filter(index -> index.number() < indexes.size() || !indexesAfterKey.contains(index))
            .toList();
    stateTable = table.getObjectName("skipped_match");
    // SQLite reports a probe as TABLE.COLUMN, so the two names form the message.
    probeTable =
        quoteIdentifier(
            table.getObjectName("upsert")
                + " UNIQUE constraint failed: the upsert matches two rows of "
                + table.table().getName()
                + ", and one is a merged duplicate or has a masked index");
  }

  List<String> createTables() {
    if (guardedIndexes.isEmpty()) {
      return List.of();
    }
    return List.of(
        Text.format("CREATE TABLE %s(%s,%s)", stateTable, TIME_COLUMN, table.listHelperKeyNames()),
        Text.format(
            "CREATE TABLE %1$s(%2$s UNIQUE); INSERT INTO %1$s VALUES(1)",
            probeTable, quoteIdentifier(" Use UPDATE, or DELETE one of them first")));
  }

  /** Returns, in firing order, the BEFORE triggers that follow those of the conflict list. */
  List<String> createInsertTriggers() {
    if (guardedIndexes.isEmpty()) {
      return List.of();
    }
    String resetTrigger =
        conflicts.createBeforeTrigger(
            "skipped_match_reset",
            true,
            "EXISTS(SELECT 1 FROM " + stateTable + ")",
            List.of("DELETE FROM " + stateTable + " WHERE 1"));
    return Stream.concat(
            Stream.of(resetTrigger), guardedIndexes.stream().map(this::createSkippedMatchTrigger))
        .toList();
  }

  /** Returns the BEFORE triggers that precede those of the conflict list. */
  List<String> createUpdateTriggers() {
    if (guardedIndexes.isEmpty()) {
      return List.of();
    }
    String condition =
        Text.format(
            "EXISTS(SELECT 1 FROM %s AS skipped CROSS JOIN %s AS listed WHERE %s=julianday() AND (%s OR %s))",
            stateTable,
            conflicts.getName(),
            TIME_COLUMN,
            table.matchHelperKey("OLD", "skipped"),
            table.matchHelperKey("OLD", "listed"));
    return List.of(
        table.createTrigger(
            "skipped_match_update",
            "BEFORE UPDATE",
            condition,
            List.of("INSERT OR IGNORE INTO " + probeTable + " VALUES(1)")));
  }

  private String createSkippedMatchTrigger(UniqueIndex index) {
    return conflicts.createBeforeTrigger(
        "skipped_match_" + index.number(),
        true,
        Text.format(
            "%s AND NOT %s AND %s",
            conflicts.createListTest("1"),
            conflicts.createListTest(
                conflicts.matchEnforcedRow(indexes.subList(0, index.number()))),
            createSkippedMatchTest(index)),
        List.of(
            index.insertProbe("abort", "1"),
            Text.format(
                "INSERT INTO %s VALUES(julianday(),%s)",
                stateTable, String.join(",", table.getKeyValues("NEW")))));
  }

  /** Assumes that no enforcing index up to {@code index} finds a listed row. */
  private String createSkippedMatchTest(UniqueIndex index) {
    String hasConflict = conflicts.createConflictTest(List.of(index));
    String hasLaterMatch = createLaterMatchTest(index);
    String isKeyFree = conflicts.createFreeKeyTest(true);
    if (table.rowidKind() == CapturedTable.RowidKind.KEY) {
      isKeyFree = "(" + isKeyFree + " OR " + new AssignedKeys(table).getAssignmentTest() + ")";
    }
    if (indexesAfterKey.contains(index)) {
      return String.join(" AND ", hasConflict, hasLaterMatch, isKeyFree);
    }
    String isKeyExempt =
        index.hasEnforcingIndex()
            ? conflicts.createExemptionTest(
                quoteString(index.getEnforcingIndexName()), List.of(table.getKeyValues("NEW")))
            : "1";
    return Text.format(
        "CASE WHEN %1$s THEN %2$s AND %3$s ELSE %4$s AND (%2$s OR NOT %5$s) END",
        conflicts.createKeyRowMatchTest(index), hasLaterMatch, isKeyExempt, hasConflict, isKeyFree);
  }

  /** Returns the condition that a later index finds a row that does not match {@code index}. */
  private String createLaterMatchTest(UniqueIndex index) {
    List<UniqueIndex> laterIndexes = indexes.subList(index.number(), indexes.size());
    return laterIndexes.isEmpty()
        ? "0"
        : conflicts.createListTest(
            conflicts.matchEnforcedRow(laterIndexes)
                + " AND NOT "
                + conflicts.matchRowListedUnder(index));
  }
}
