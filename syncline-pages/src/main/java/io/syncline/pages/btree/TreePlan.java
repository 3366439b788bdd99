package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The edits of one B-tree and the rewrites that apply them. {@link #addEdit} and {@link
 * #cancelEdit} are thread-safe, and take effect with the next {@link #planEdits}.
 */
public final class TreePlan<E extends TreeEdit> {
  /** Valid trees need a few passes, but a corrupt one could need them without end. */
  private static final int MAX_PASS_COUNT = 100;

  private final Tree tree;
  private final PageOwners owners;
  private final HeapBudget.Counter heapCounter;
  private final TaskPool tasks;
  private final Supplier<EditResolver<E>> resolverFactory;
  private List<E> addedEdits = new ArrayList<>();
  private final List<E> cancelledEdits = new ArrayList<>();
  private List<E> edits = List.of();
  private volatile boolean hasUnplannedEdits;

  @SuppressWarnings("UnnecessaryLambda") // Its identity tells this tree's rewrites from others.
  final Runnable discardListener = () -> hasUnplannedEdits = true;

  public TreePlan(
      Tree tree, PageOwners owners, TaskPool tasks, Supplier<EditResolver<E>> resolverFactory) {
    this.tree = tree;
    this.owners = owners;
    heapCounter = owners.heapBudget.createCounter(tree);
    this.tasks = tasks;
    this.resolverFactory = resolverFactory;
  }

  public Tree getTree() {
    return tree;
  }

  /** Returns the planned edits in key order. Callers must not modify the list. */
  public List<E> getEdits() {
    return edits;
  }

  /** Adds {@code edit}, which replaces an earlier one with an equal key. */
  public synchronized void addEdit(E edit) {
    heapCounter.addEdit(edit);
    addedEdits.add(edit);
  }

  public synchronized void cancelEdit(E edit) {
    edit.isCancelled = true;
    cancelledEdits.add(edit);
  }

  /** Follows {@link PageOwners#discardOwners}, after the store has moved to a new snapshot. */
  public void validateRewrites(BitSet changedPages) {
    if (tree.hasReadAny(changedPages)) {
      new RewriteValidator(tree, owners).validateRewrites(edits, changedPages);
    }
  }

  public synchronized boolean needsPlanning() {
    return hasUnplannedEdits || !addedEdits.isEmpty() || !cancelledEdits.isEmpty();
  }

  /** Plans all unplanned edits, and passes the replaced ones to {@code replacementListener}. */
  public void planEdits(Consumer<E> replacementListener) {
    updateEdits(replacementListener);
    if (!hasUnplannedEdits) {
      return;
    }
    // Parallel tasks skip the edits that need another task's page.
    if (edits.size() > tasks.getRangeSize()) {
      Queue<Rewrite> abandonedRewrites = new ConcurrentLinkedQueue<>();
      tasks.runRanges(
          edits.size(),
          (start, end) -> {
            LeafRewriter<E> rangeRewriter = createRewriter(false);
            rangeRewriter.planEdits(start, end);
            abandonedRewrites.addAll(rangeRewriter.abandonedRewrites);
          });
      abandonedRewrites.forEach(owners::discardRewrite);
    }
    LeafRewriter<E> rewriter = createRewriter(true);
    for (int passCount = 0; hasUnplannedEdits; passCount++) {
      checkPassCount(passCount);
      hasUnplannedEdits = false;
      rewriter.planEdits(0, edits.size());
    }
    List<Rewrite> leafRewrites = TreeEdit.listLeafRewrites(edits);
    List<Rewrite> level = new ArrayList<>(leafRewrites);
    while (!level.isEmpty()) {
      level = planParents(level);
    }
    int plannedCount = 0;
    for (Rewrite rewrite : leafRewrites) {
      plannedCount += rewrite.isDiscarded ? 0 : rewrite.editCount;
    }
    if (plannedCount != edits.size()) {
      throw createOrderError();
    }
    hasUnplannedEdits = false;
  }

  private synchronized void updateEdits(Consumer<E> replacementListener) {
    if (!cancelledEdits.isEmpty()) {
      cancelledEdits.forEach(edit -> owners.discardRewrite(edit.rewrite));
      cancelledEdits.clear();
      addedEdits.removeIf(edit -> edit.isCancelled);
      edits = new ArrayList<>(edits);
      edits.removeIf(edit -> edit.isCancelled);
    }
    if (!addedEdits.isEmpty()) {
      hasUnplannedEdits = true;
      Consumer<E> listener =
          replaced -> {
            owners.discardRewrite(replaced.rewrite);
            replacementListener.accept(replaced);
          };
      addedEdits = EditSorter.sortDistinct(addedEdits, tree::compareKeys, listener);
      edits =
          edits.isEmpty()
              ? addedEdits
              : SortedLists.mergeLists(edits, addedEdits, tree::compareKeys, listener);
      addedEdits = new ArrayList<>();
    }
  }

  /** Returns the rewrites of the level above {@code rewrites}, in key order. */
  private List<Rewrite> planParents(List<Rewrite> rewrites) {
    rewrites.removeIf(rewrite -> !rewrite.changesParent());
    List<Rewrite> parents = new ArrayList<>();
    if (rewrites.isEmpty()) {
      return parents;
    }
    InteriorRewriter rewriter = new InteriorRewriter(tree, owners, discardListener);
    boolean isComplete = false;
    for (int passCount = 0; !isComplete; passCount++) {
      checkPassCount(passCount);
      isComplete = true;
      parents.clear();
      for (Rewrite rewrite : rewrites) {
        if (rewrite.parent == null || rewrite.parent.isDiscarded) {
          isComplete = false;
          rewriter.rewritePages(Objects.requireNonNull(rewrite.getParentNode(0)));
        } else if (parents.isEmpty() || parents.get(parents.size() - 1) != rewrite.parent) {
          parents.add(rewrite.parent);
        }
      }
    }
    return parents;
  }

  private LeafRewriter<E> createRewriter(boolean isExclusive) {
    return new LeafRewriter<>(
        tree, owners, discardListener, edits, resolverFactory.get(), isExclusive);
  }

  private void checkPassCount(int passCount) {
    if (passCount == MAX_PASS_COUNT) {
      throw createOrderError();
    }
  }

  private PageWriteAbortedException createOrderError() {
    return PageWriteAbortedException.ofCorruptPage(
        tree.rootPageNumber, "the keys of its B-tree are out of order");
  }
}
