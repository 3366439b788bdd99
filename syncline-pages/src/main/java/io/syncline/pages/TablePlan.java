package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.PageOwners;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.ReleasedPlan;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.btree.TreePlan;
import io.syncline.pages.file.PageStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The planned changes of one table and its indexes. Used by one thread at a time. */
final class TablePlan {
  final TableLayout layout;
  private final TaskPool tasks;
  private final List<IndexPlan> indexPlans;
  private final TreePlan<RowEdit> rowPlan;
  private final @Nullable RowidLocator locator;

  TablePlan(TableLayout layout, PageStore store, PageOwners owners, TaskPool tasks) {
    this.layout = layout;
    this.tasks = tasks;
    List<IndexPlan> plans =
        layout.indexes.stream().map(index -> new IndexPlan(index, store, owners, tasks)).toList();
    indexPlans = plans;
    Tree tree = new Tree(store, layout.rootPageNumber, layout.tableOrder);
    rowPlan = new TreePlan<>(tree, owners, tasks, () -> new RowEditResolver(layout, plans));
    IndexLayout rowidIndex = layout.findRowidIndex();
    locator =
        rowidIndex == null
            ? null
            : new RowidLocator(
                layout,
                rowidIndex,
                new Tree(store, rowidIndex.rootPageNumber(), rowidIndex.keyOrder()),
                rowPlan,
                tasks);
  }

  void addRows(RowChanges changes) {
    RowSource source = new RowSource(changes, layout);
    if (locator != null) {
      locator.addRows(source);
      return;
    }
    RecordBuilder builder = new RecordBuilder();
    int rowCount = changes.getRowCount();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      TreeKey key =
          layout.keyIndex == null
              ? new TreeKey(changes.getIntegerKey(rowIndex))
              : layout.encodeKey(changes.getKey(rowIndex), builder);
      rowPlan.addEdit(new RowEdit(key, source, rowIndex, false));
    }
  }

  /** Cancels all planned rows of a table that has no index. */
  void cancelRows() {
    rowPlan.getEdits().forEach(rowPlan::cancelEdit);
  }

  /** Must run for all tables before any plans again, because a page can move between tables. */
  void validatePlan(BitSet changedPages) {
    rowPlan.validateRewrites(changedPages);
    indexPlans.forEach(index -> index.validatePlan(changedPages));
    if (locator != null) {
      locator.validateRows(changedPages);
    }
  }

  void planRows() {
    if (locator != null) {
      locator.relocateStaleRows();
    }
    rowPlan.planEdits(this::removeReplacedRow);
    List<IndexPlan> stalePlans = indexPlans.stream().filter(IndexPlan::needsPlanning).toList();
    tasks.runRanges(stalePlans.size(), 1, (start, end) -> stalePlans.get(start).planEdits());
  }

  /**
   * Stores, by index name, the keys that an enforcing index must exempt. The key's index needs no
   * check, because each key was looked up.
   */
  void checkUniqueness(Map<String, List<List<Value>>> duplicateKeys) {
    for (IndexPlan index : indexPlans) {
      if (layout.keyIndex == null || !index.layout.name().equals(layout.keyIndex.name())) {
        Set<IndexEdit> duplicates = index.checkUniqueness();
        if (!duplicates.isEmpty()) {
          duplicateKeys.put(
              index.layout.name(),
              rowPlan.getEdits().stream()
                  .filter(row -> row.hasAnyIndexEdit(duplicates))
                  .map(RowEdit::getStoredKey)
                  .toList());
        }
      }
    }
  }

  /** Returns the greatest inserted rowid by table name, if the table has AUTOINCREMENT. */
  Map<String, Long> findSequenceCounter() {
    List<RowEdit> edits = rowPlan.getEdits();
    for (int index = edits.size() - 1; layout.isAutoincrement && index >= 0; index--) {
      if (edits.get(index).isInserted) {
        return Map.of(layout.name, edits.get(index).getRowid());
      }
    }
    return Map.of();
  }

  /** Ends the use of this object, whose pages stay planned. */
  ReleasedPlan releasePlan(PageOwners owners) {
    List<TreePlan<?>> plans = new ArrayList<>(List.of(rowPlan));
    indexPlans.forEach(index -> plans.add(index.plan));
    List<Tree> trees = new ArrayList<>();
    plans.forEach(plan -> trees.add(plan.getTree()));
    if (locator != null) {
      trees.add(locator.indexTree);
    }
    return new ReleasedPlan(owners, plans, trees);
  }

  private void removeReplacedRow(RowEdit edit) {
    IndexLayout rowidIndex = layout.findRowidIndex();
    if (rowidIndex != null) {
      throw IndexPlan.createMismatchError(rowidIndex); // Two keys have the same rowid.
    }
    edit.cancelIndexEdits();
  }
}
