package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.planner.plan.DistinctValueTables;
import io.syncline.planner.plan.MigrationScript;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Selects the rows that stay although the file's result no longer has them, because an offline site
 * on the new schema may reference them. Such a row has only the values that identify it, so none of
 * them can be out of date.
 */
final class LookupRows {
  private final Migration migration;
  private final RowReader live;
  private final RowReader published;
  private final RowReader expected;
  private final Set<Integer> tableIds = new HashSet<>();
  private final List<ForeignKey> foreignKeys = new ArrayList<>();

  /** Compares the {@code published} rows with the {@code expected} result of the file. */
  LookupRows(
      Migration migration,
      CorrectionRecipe recipe,
      RowReader published,
      RowReader expected,
      RowReader live) {
    this.migration = migration;
    this.live = live;
    this.published = published;
    this.expected = expected;
    IntFunction<LiveTable> tableFinder =
        id -> new LiveTable(published.getDatabase(), published.getCatalog().getTable(id));
    for (int tableId : recipe.lookupTableIds()) {
      try (LiveTable table = tableFinder.apply(tableId)) {
        if (!replacesTable(migration, table.getTable())
            && hasOnlyIdentifyingValues(recipe, table)) {
          tableIds.add(tableId);
        }
      }
    }
    if (!tableIds.isEmpty()) {
      foreignKeys.addAll(
          ForeignKey.readAll(published.getDatabase(), published.getCatalog(), tableFinder));
    }
  }

  /** Returns whether {@code table} has the rows of a table of the same name under new keys. */
  private static boolean replacesTable(Migration migration, Table table) {
    return migration.getCatalog().getTables().stream()
        .anyMatch(
            other ->
                other.getDroppedVersion() == migration.getVersion()
                    && SqlText.isSameName(other.getName(), table.getName()));
  }

  private boolean hasOnlyIdentifyingValues(CorrectionRecipe recipe, LiveTable table) {
    Set<String> uniqueNames = new HashSet<>();
    for (Column key : table.getTable().getKeyColumns()) {
      uniqueNames.add(foldCase(key.name()));
    }
    DuplicateQuery.readAll(published.getDatabase(), table)
        .forEach(query -> uniqueNames.addAll(query.columns().names()));
    return DistinctValueTables.hasOnlyIdentifyingValues(
        new MigrationScript(recipe.sql()),
        table.getTable().getName(),
        table.listStoredNames(),
        uniqueNames);
  }

  /** Returns whether {@link #isRetained} holds for each row of a table that no later file seeds. */
  boolean retainsAllRows(int tableId) {
    return tableIds.contains(tableId)
        && foreignKeys.stream().noneMatch(key -> key.child().getId() == tableId);
  }

  /** Returns whether the correction omits the DELETE of {@code row}. */
  boolean isRetained(RowId row) {
    return isGenerated(row)
        && !isSeededLater(migration, live.readClock(row))
        && foreignKeys.stream()
            .filter(key -> key.child().getId() == row.tableId())
            .flatMap(key -> key.findParent(published.readValues(row)).stream())
            .noneMatch(this::isDeletedParent);
  }

  /**
   * Returns whether a later file has inserted the row of {@code liveClock}, and no application has
   * written it. A DELETE by a correction of {@code migration} precedes that INSERT, so it harms no
   * reference, and lets that file insert its own values again.
   */
  static boolean isSeededLater(Migration migration, RowState liveClock) {
    Timestamp time = liveClock.isVisible() ? liveClock.insertTime() : null;
    return time != null
        && time.siteId() == Migration.RESIDUAL_SITE_ID
        && time.clock() > migration.getResidualEffects().clock()
        && CorrectionComputation.streamTimes(liveClock)
            .allMatch(write -> write.clock() == 0 || Migration.isReservedSiteId(write.siteId()));
  }

  private boolean isGenerated(RowId row) {
    Timestamp insertTime =
        tableIds.contains(row.tableId()) ? published.readClock(row).insertTime() : null;
    return insertTime != null && Migration.isReservedSiteId(insertTime.siteId());
  }

  /** A shadow has neither rows nor clocks of the tables that the file does not use. */
  private boolean isDeletedParent(RowId parent) {
    return !expected.containsRow(parent)
        && (published.containsRow(parent)
            ? !isGenerated(parent)
            : published.readClock(parent).deleteTime() != null);
  }
}
