package io.syncline.pages.btree;

import io.syncline.core.util.Text;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageStore;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Plans replacing B-trees of the target with those of the source, page for page. Each tree keeps
 * its root page, so the schema does not change, and the old pages are overwritten, so the file
 * grows only by the difference. Both snapshots may advance between updates. Not thread-safe.
 */
public final class TreeReplacer {
  private final PageStore target;
  private final PageForest sourceTrees;
  private final PageForest oldTrees;
  private final PageMap targetsBySource = new PageMap();
  private final PageMap sourcesByTarget = new PageMap();

  /** The target's pages that hold a copy, and those that the plan frees. */
  private final BitSet mappedPages = new BitSet();

  private final BitSet freedPages = new BitSet();

  /** The pages of the old trees that hold no copy. */
  private BitSet sparePages = new BitSet();

  private int nextSparePage;

  /** Maps page numbers, with 0 for none. */
  private static final class PageMap {
    private int[] values = new int[0];

    int getValue(int pageNumber) {
      return pageNumber < values.length ? values[pageNumber] : 0;
    }

    void putValue(int pageNumber, int value) {
      if (pageNumber >= values.length) {
        values = Arrays.copyOf(values, pageNumber + pageNumber / 4 + 1);
      }
      values[pageNumber] = value;
    }
  }

  public TreeReplacer(PageStore source, PageStore target, TaskPool tasks) {
    if (source.getPageSize() != target.getPageSize()
        || source.getUsableSize() != target.getUsableSize()) {
      throw new PageWriteAbortedException(
          Text.format(
              "the source has usableSize=%d, and the target %d",
              source.getUsableSize(), target.getUsableSize()));
    }
    this.target = target;
    sourceTrees = new PageForest(source, tasks);
    oldTrees = new PageForest(target, tasks);
  }

  /** Adds a pair of trees, which the next update copies. Idempotent. */
  public void addTree(int sourceRoot, int targetRoot) {
    sourceTrees.addTree(sourceRoot);
    oldTrees.addTree(targetRoot);
    addMapping(sourceRoot, targetRoot);
  }

  /**
   * Makes the plan fit both present snapshots.
   *
   * @param changedSourcePages the pages written in the source since the previous update
   * @param changedTargetPages the pages that clients have written or taken since then, or whose
   *     planned image is lost
   */
  public void updatePlan(BitSet changedSourcePages, BitSet changedTargetPages) {
    oldTrees.invalidatePages(changedTargetPages);
    BitSet invalidPages = oldTrees.updateTrees();
    invalidPages.or(changedTargetPages);
    BitSet staleSourcePages = (BitSet) changedSourcePages.clone();
    invalidPages.stream()
        .forEach(
            pageNumber -> {
              staleSourcePages.set(sourcesByTarget.getValue(pageNumber));
              revertPage(pageNumber);
              if (!oldTrees.getPages().get(pageNumber)) {
                removeMapping(pageNumber); // The page is free now, or belongs to a tree that stays.
              }
            });
    findSparePages();
    sourceTrees.invalidatePages(staleSourcePages);
    sourceTrees.updateTrees(this::copyPage).stream()
        .map(targetsBySource::getValue)
        .filter(pageNumber -> pageNumber != 0)
        .forEach(
            pageNumber -> {
              revertPage(pageNumber);
              removeMapping(pageNumber);
            });
    findSparePages();
    sparePages.andNot(freedPages);
    sparePages.stream().forEach(target::freePage);
    freedPages.or(sparePages);
  }

  private void findSparePages() {
    sparePages = (BitSet) oldTrees.getPages().clone();
    sparePages.andNot(mappedPages);
    nextSparePage = sparePages.nextSetBit(0);
  }

  private void copyPage(int sourceNumber, byte[] page, IntList pointerOffsets) {
    int targetNumber;
    synchronized (this) {
      targetNumber = mapPage(sourceNumber);
      for (int index = 0; index < pointerOffsets.getSize(); index++) {
        int offset = pointerOffsets.getValue(index);
        BigEndian.writeInt(page, offset, mapPage(BigEndian.readInt(page, offset)));
      }
    }
    target.writePage(targetNumber, page);
  }

  private int mapPage(int sourceNumber) {
    if (targetsBySource.getValue(sourceNumber) == 0) {
      addMapping(sourceNumber, nextSparePage > 0 ? takeSparePage() : target.allocatePage());
    }
    return targetsBySource.getValue(sourceNumber);
  }

  private int takeSparePage() {
    int pageNumber = nextSparePage;
    nextSparePage = sparePages.nextSetBit(pageNumber + 1);
    if (freedPages.get(pageNumber)) {
      revertPage(pageNumber);
    }
    return pageNumber;
  }

  private void revertPage(int targetNumber) {
    target.revertPage(targetNumber);
    freedPages.clear(targetNumber);
  }

  private void addMapping(int sourceNumber, int targetNumber) {
    targetsBySource.putValue(sourceNumber, targetNumber);
    sourcesByTarget.putValue(targetNumber, sourceNumber);
    mappedPages.set(targetNumber);
  }

  private void removeMapping(int targetNumber) {
    targetsBySource.putValue(sourcesByTarget.getValue(targetNumber), 0);
    sourcesByTarget.putValue(targetNumber, 0);
    mappedPages.clear(targetNumber);
  }
}
