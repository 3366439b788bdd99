package io.syncline.pages.btree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The pages of complete {@link TreePlan}s, which stay planned or are reverted as a whole. */
public final class ReleasedPlan {
  @SuppressWarnings("UnnecessaryLambda") // Its identity tells released pages from others.
  static final Runnable DISCARD_LISTENER = () -> {};

  private final PageOwners owners;
  private final List<Tree> readTrees;
  private final Rewrite rewrite = new Rewrite(DISCARD_LISTENER);

  /** Takes over the pages of {@code plans}. {@code readTrees} are all that their planning read. */
  public ReleasedPlan(PageOwners owners, List<TreePlan<?>> plans, List<Tree> readTrees) {
    this.owners = owners;
    this.readTrees = readTrees;
    List<Runnable> listeners = new ArrayList<>();
    plans.forEach(plan -> listeners.add(plan.discardListener));
    owners.transferPages(listeners, rewrite);
    plans.forEach(plan -> owners.heapBudget.releaseTree(plan.getTree()));
  }

  /** Returns false, after reverting the pages, if they depend on {@code changedPages}. */
  public boolean validatePages(BitSet changedPages) {
    for (Tree tree : readTrees) {
      if (tree.hasReadAny(changedPages)) {
        revertPages();
      }
    }
    return !rewrite.isDiscarded;
  }

  public void revertPages() {
    owners.discardRewrite(rewrite);
  }
}
