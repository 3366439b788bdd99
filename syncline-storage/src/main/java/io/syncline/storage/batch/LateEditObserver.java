package io.syncline.storage.batch;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.IgnoredWrites;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.component.ObservedTable;
import io.syncline.storage.component.ResolvedRow;
import io.syncline.storage.component.RowObserver;
import io.syncline.storage.component.SiteContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Lists the merged or sealed writes that a migration has dropped, or that one of its transforms
 * ignores or fails on. Headquarters lists those of every author, and any other site its own.
 */
final class LateEditObserver implements MergeObserver {
  private final SiteContext site;
  private final Map<Integer, LateValueFilter> filtersByTableId = new ConcurrentHashMap<>();
  private final Map<Integer, List<Migration>> migrationsByTableId = new ConcurrentHashMap<>();

  LateEditObserver(SiteContext site) {
    this.site = site;
  }

  @Override
  public void prepareTable(Table table) {
    getFilter(table);
    if (table.getLineage().hasDerivedColumns()) {
      getLaterMigrations(table);
    }
  }

  private LateValueFilter getFilter(Table table) {
    return filtersByTableId.computeIfAbsent(
        table.getId(), id -> new LateValueFilter(List.of(table), site.history(), site.siteId()));
  }

  /** Returns the applied migrations after the one that has created {@code table}, in order. */
  private List<Migration> getLaterMigrations(Table table) {
    return migrationsByTableId.computeIfAbsent(
        table.getId(),
        id ->
            IntStream.rangeClosed(table.getCreatedVersion() + 1, site.history().getVersion())
                .mapToObj(version -> site.history().findMigration(version).orElseThrow())
                .toList());
  }

  @Override
  public void observeDroppedValues(Table table, List<RowState> rows, MergeOutput output) {
    DroppedValues.formatRows(
            table, getFilter(table).selectLateValues(table, rows), site.clock().getEpochMillis())
        .forEach(values -> output.addRow(LateEditComponent.DROPPED_TABLE, values));
  }

  @Override
  public RowObserver openTable(ObservedTable observed) {
    return observed.table().getLineage().hasDerivedColumns()
        ? new TransformObserver(observed)
        : row -> {};
  }

  private boolean isListedAuthor(int authorId) {
    return MissedEditStore.isListedAuthor(site.siteId(), authorId);
  }

  private final class TransformObserver implements RowObserver {
    private final Table table;
    private final Database reader;
    private final MergeOutput output;
    private final IgnoredWrites ignoredWrites;

    TransformObserver(ObservedTable observed) {
      table = observed.table();
      reader = observed.reader();
      output = observed.output();
      ignoredWrites = new IgnoredWrites(table, observed.evaluator());
    }

    @Override
    public void observeRow(ResolvedRow row) {
      ignoredWrites.examineChange(
          row.change(),
          row.previousClock(),
          row.clock(),
          LateEditObserver.this::isListedAuthor,
          this::recordWrite);
    }

    @Override
    public void observeFailedExpression(Column column, RowState row) {
      addMissedWrites(
          MissedEditStore.selectFailedWrites(site.siteId(), table, column, row),
          column.addedVersion());
    }

    /**
     * Lists {@code write} of {@code row} if it is late and a transform ignores it, or unlists it.
     *
     * @param isNew whether the row lacked the write before this merge
     */
    private void recordWrite(RowState row, Cell write, boolean isIgnored, boolean isNew) {
      int version = table.getColumn(write.columnId()).droppedVersion();
      List<Migration> migrations = getLaterMigrations(table);
      Migration migration = migrations.get(version - table.getCreatedVersion() - 1);
      Timestamp time = write.timestamp();
      if (!DiscardedWriteStore.isLate(migration, time)
          && !(isNew
              && DiscardedWriteStore.followsDryRun(reader, site.siteId(), migration, time))) {
        return;
      }
      if (isIgnored) {
        addMissedWrites(DiscardedWriteStore.selectWrite(row, write), version);
        return;
      }
      // A write has one entry, which a statement that ran at headquarters can have listed too. That
      // of a corrected file lists it by a notice, of which release 0.4.0 kept only the version.
      List<Migration> statementMigrations =
          migrations.stream()
              .filter(
                  other ->
                      DiscardedWriteStore.isLate(other, time)
                          && other.getResidualEffects().findTableUse(table.getId()).isPresent())
              .toList();
      if (statementMigrations.stream()
          .allMatch(other -> other.isCorrectedAt(site.clock().getEpochMillis()))) {
        new DroppedValues(reader)
            .unlistWrite(
                table,
                row,
                write,
                statementMigrations.isEmpty() ? Optional.empty() : Optional.of(version),
                output);
      }
    }

    private void addMissedWrites(RowState row, int version) {
      DroppedValues.formatMissedRows(table, row, version, site.clock().getEpochMillis(), 0)
          .forEach(values -> output.addRow(LateEditComponent.MISSED_TABLE, values));
    }
  }
}
