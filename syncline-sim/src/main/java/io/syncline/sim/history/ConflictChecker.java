package io.syncline.sim.history;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.sim.history.HistoryLog.Counter;
import io.syncline.sim.model.ConflictModel;
import io.syncline.sim.model.ConflictModel.Expectation;
import io.syncline.sim.model.ConflictModel.RowEdit;
import io.syncline.sim.model.DerivedColumn;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records what each author could read, and compares each site's final conflicts with that. */
final class ConflictChecker {
  private final PublishedSchema schema;
  private final ConflictModel<TrackedEdit> model = new ConflictModel<>();
  private final List<RowEdit<TrackedEdit>> rowEdits = new ArrayList<>();
  private final Map<ModeledSite, List<TrackedEdit>> unsealedEdits = new HashMap<>();
  private final Map<Edit, TrackedEdit> sealedEdits = new HashMap<>();
  private final Set<Integer> clonedSiteIds = new HashSet<>();
  private final Set<ModeledSite> recordedSites = new HashSet<>();

  /** Rows in the first recorded outbox of a cloned site. Two copies can seal those edits. */
  private final Set<RowId> copiedRowIds = new HashSet<>();

  private final Set<ModeledSite> snapshotSites = new HashSet<>();

  /** Rows that were edited after a collection. No delivery times prove what those edits saw. */
  private final Set<RowId> collectedRowIds = new HashSet<>();

  /** Rows that were edited while their table did not show the effect of restamping yet. */
  private final Set<RowId> provisionalRowIds = new HashSet<>();

  /** Identifies an edit, whose timestamp can change until it is sealed. */
  private static final class TrackedEdit {
    final ModeledSite site;
    final int version;
    Edit edit;

    TrackedEdit(ModeledSite site, Edit edit) {
      this.site = site;
      this.edit = edit;
      version = site.getVersion();
    }
  }

  ConflictChecker(PublishedSchema schema) {
    this.schema = schema;
  }

  /** Records the new edits in {@code outbox}. Nothing was merged since they were made. */
  void recordEdits(ModeledSite site, List<Edit> outbox, boolean hadClockError) {
    if (recordedSites.add(site) && clonedSiteIds.contains(site.getReplica().getSiteId())) {
      outbox.forEach(edit -> copiedRowIds.add(edit.rowId()));
    }
    List<TrackedEdit> unsealed = updateTimestamps(site, outbox);
    AppliedBatches applied = new AppliedBatches(site.getReplica().getDatabase());

    Set<TrackedEdit> received = new HashSet<>(unsealed);
    site.getReceivedBatches().stream()
        .filter(
            batch ->
                applied.isChainApplied(
                    batch.batch().header().siteId(), batch.batch().toChainHead()))
        .flatMap(batch -> batch.edits().stream())
        .flatMap(edit -> Stream.ofNullable(sealedEdits.get(edit)))
        .forEach(received::add);
    for (Edit edit : outbox.subList(unsealed.size(), outbox.size())) {
      TrackedEdit tracked = new TrackedEdit(site, edit);
      Set<Integer> columnIds =
          edit.values().keySet().stream().map(this::findFirstId).collect(Collectors.toSet());
      RowEdit<TrackedEdit> rowEdit =
          new RowEdit<>(
              tracked,
              site,
              edit.rowId(),
              edit.kind() == Edit.Kind.DELETE ? null : columnIds,
              findShownEdits(edit.rowId(), received),
              Set.copyOf(received)::contains);
      model.addEdit(rowEdit);
      rowEdits.add(rowEdit);
      unsealed.add(tracked);
      received.add(tracked);
      if (hadClockError) {
        provisionalRowIds.add(edit.rowId());
      }
    }
  }

  void recordSeal(ModeledSite site, List<Edit> outbox) {
    updateTimestamps(site, outbox).forEach(tracked -> sealedEdits.put(tracked.edit, tracked));
    unsealedEdits.remove(site);

    if (GarbageCollectionHorizon.readHorizon(site.getReplica().getDatabase()).clock() > 0) {
      outbox.forEach(edit -> collectedRowIds.add(edit.rowId()));
    }
  }

  void recordClone(ModeledSite site) {
    clonedSiteIds.add(site.getReplica().getSiteId());
  }

  void recordSnapshot(ModeledSite site) {
    snapshotSites.add(site);
  }

  /** Call once every site has applied every edit. */
  void checkConflicts(HistoryLog log) {
    Set<RowId> exemptRowIds = new HashSet<>(provisionalRowIds);
    exemptRowIds.addAll(copiedRowIds);
    // A timestamp that two copies of a site have used identifies no edit.
    sealedEdits.keySet().stream().collect(Collectors.groupingBy(Edit::time)).values().stream()
        .filter(edits -> edits.size() > 1)
        .flatMap(List::stream)
        .forEach(edit -> exemptRowIds.add(edit.rowId()));
    for (RowEdit<TrackedEdit> rowEdit : rowEdits) {
      TrackedEdit tracked = rowEdit.id();
      for (TableDefinition table : schema.getVersion(tracked.version).tables()) {
        for (ColumnDefinition column : table.valueColumns()) {
          if (!exemptRowIds.contains(tracked.edit.rowId())
              && tracked.edit.values().containsKey(column.id())
              && hasOneSuccessor(column.id(), tracked.site.getVersion())) {
            checkWrite(rowEdit, table, column, log);
          }
        }
      }
    }
  }

  private void checkWrite(
      RowEdit<TrackedEdit> rowEdit,
      TableDefinition table,
      ColumnDefinition column,
      HistoryLog log) {
    TrackedEdit tracked = rowEdit.id();
    int columnId = findFirstId(column.id());
    boolean isShown =
        tracked.equals(findShownEdits(tracked.edit.rowId(), sealedEdits.values()).get(columnId));
    Expectation expectation =
        model.judgeWrite(
            rowEdit, columnId, isShown, other -> other.edit.time().isAfter(tracked.edit.time()));
    String kind = findListedKind(tracked, table.name(), column.name());
    if (!expectation.allowsKind(
        kind,
        !isShown
            && (snapshotSites.contains(tracked.site)
                || collectedRowIds.contains(tracked.edit.rowId())))) {
      throw new PropertyViolationException(
          Text.format(
              "column %s of %s has conflict kind=%s, expected %s",
              column.name(), tracked.edit, kind, expectation));
    }
    log.addCountIf(Counter.LISTED_CONFLICTS, expectation == Expectation.LISTED);
  }

  private @Nullable String findListedKind(
      TrackedEdit tracked, String tableName, String columnName) {
    Table table =
        schema.getMigration(tracked.version).getCatalog().findLiveTable(tableName).orElseThrow();
    Column column =
        table.getCellColumns().stream()
            .filter(cell -> cell.name().equals(columnName))
            .findFirst()
            .orElseThrow();
    return tracked
        .site
        .getReplica()
        .getDatabase()
        .queryFirst(
            // A tracked entry without a winner only replaces a collected clock, and is not listed.
            "SELECT kind FROM _syncline_conflict WHERE (table_id, column_id, clock) = (?, ?, ?) AND (kind != 'tracked' OR winner_clock NOT NULL)",
            row -> row.getString(0),
            table.getId(),
            column.id(),
            tracked.edit.time().clock())
        .orElse(null);
  }

  private List<TrackedEdit> updateTimestamps(ModeledSite site, List<Edit> outbox) {
    List<TrackedEdit> unsealed = unsealedEdits.computeIfAbsent(site, unused -> new ArrayList<>());
    for (int index = 0; index < unsealed.size(); index++) {
      unsealed.get(index).edit = outbox.get(index);
    }
    return unsealed;
  }

  /**
   * Runs the edits of {@code rowId} in timestamp order, and returns the last one of each column.
   */
  private Map<Integer, TrackedEdit> findShownEdits(RowId rowId, Collection<TrackedEdit> edits) {
    Map<Integer, TrackedEdit> shownEdits = new HashMap<>();
    boolean isVisible =
        schema.getAdoptedEdits().stream().anyMatch(edit -> edit.rowId().equals(rowId));
    for (TrackedEdit tracked :
        edits.stream()
            .filter(other -> other.edit.rowId().equals(rowId))
            .sorted(Comparator.comparing(other -> other.edit.time()))
            .toList()) {
      if (tracked.edit.kind() == Edit.Kind.DELETE) {
        shownEdits.clear();
        isVisible = false;
      }
      isVisible |= tracked.edit.kind() == Edit.Kind.INSERT;
      tracked
          .edit
          .values()
          .keySet()
          .forEach(columnId -> shownEdits.put(findFirstId(columnId), tracked));
    }
    return isVisible ? shownEdits : Map.of();
  }

  /** Returns the oldest id that transforms have turned into {@code columnId}. */
  private int findFirstId(int columnId) {
    return schema
        .getVersion(schema.getLatestVersion())
        .streamContinuedIds(columnId)
        .reduce(columnId, Math::min);
  }

  /**
   * Returns false for a column that is dropped, split or combined with another at {@code version}.
   */
  private boolean hasOneSuccessor(int columnId, int version) {
    int firstId = findFirstId(columnId);
    Map<Integer, DerivedColumn> derivedColumns = schema.getVersion(version).derivedColumns();
    List<Set<Integer>> steps =
        derivedColumns.values().stream()
            .map(DerivedColumn::replacedIds)
            .filter(ids -> ids.stream().anyMatch(id -> findFirstId(id) == firstId))
            .toList();
    return steps.stream().filter(ids -> ids.size() == 1).distinct().count() == steps.size()
        && schema.getVersion(version).tables().stream()
            .flatMap(table -> table.valueColumns().stream())
            .anyMatch(column -> findFirstId(column.id()) == firstId);
  }
}
