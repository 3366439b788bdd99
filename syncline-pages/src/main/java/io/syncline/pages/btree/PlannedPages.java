package io.syncline.pages.btree;

import io.syncline.pages.file.PageMap;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalTransaction;
import io.syncline.pages.sort.SortSpace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The planned version of the detached {@link PlannedTree}s of one transaction. Thread-safe, except
 * for the steps of a rebase.
 *
 * <p>Their pages are those that they have in the snapshot, less the store's freed pages, plus its
 * allocated ones. Each is either written by the plan or as in the snapshot. A rebase restores this
 * for a newer snapshot: {@link #startRebase}, then the owners of the trees apply the clients'
 * changes, then {@link #finishRebase}.
 */
public final class PlannedPages implements PageSource {
  /** After a collision, clients can allocate this many pages before the next. */
  private static final int RESERVED_PAGE_COUNT = 64;

  final WalTransaction store;
  final StreamTasks tasks;
  final SortSpace space;

  /**
   * By overflow page of the snapshot that the plan has read, the page with its cell. SQLite can
   * overwrite a payload of the same size without writing that page.
   */
  final PageMap overflowOwners = new PageMap();

  private final List<TreeDiff> diffs = new ArrayList<>();

  /** 1 for a page that is released and not written since. A second release reveals corruption. */
  private PageMap releasedPages = new PageMap();

  private PageSource previousSnapshot;

  /** During a rebase, the planned pages that the snapshot uses for other trees. */
  private BitSet lostPages = new BitSet();

  public PlannedPages(WalTransaction store, StreamTasks tasks, SortSpace space) {
    this.store = store;
    this.tasks = tasks;
    this.space = space;
    previousSnapshot = store.retainSnapshot();
  }

  @Override
  public int getPageCount() {
    return store.getPlannedPageCount();
  }

  @Override
  public void readPage(int pageNumber, byte[] page) {
    store.readPlannedPage(pageNumber, page);
  }

  void writePage(int pageNumber, byte[] page) {
    releasedPages.putValue(pageNumber, 0);
    store.writePage(pageNumber, page);
    store.checkFrames();
  }

  void checkReleasedOnce(int pageNumber) {
    if (pageNumber < 2
        || store.isPageFree(pageNumber)
        || releasedPages.putValue(pageNumber, 1) != 0) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "it is referenced twice, or free");
    }
  }

  boolean isLost(int pageNumber) {
    return lostPages.get(pageNumber);
  }

  PageSource getPreviousSnapshot() {
    return previousSnapshot;
  }

  synchronized TreeDiff detachTree(PlannedTree tree) {
    diffs.add(new TreeDiff(tree));
    return diffs.get(diffs.size() - 1);
  }

  /**
   * Finds what clients have changed in the detached trees, and hides it. Call it from a task.
   *
   * @param clientPages the pages written since the previous snapshot
   * @return false if the plan depends on one in a way that is not known, and must be discarded
   */
  public boolean startRebase(BitSet clientPages) {
    BitSet affectedPages = (BitSet) clientPages.clone();
    clientPages.stream().map(overflowOwners::getValue).forEach(affectedPages::set);
    tasks.runEach(diffs, diff -> diff.compareSnapshots(clientPages, affectedPages));

    BitSet oldPages = new BitSet();
    BitSet newPages = new BitSet();
    for (TreeDiff diff : diffs) {
      oldPages.or(diff.oldPages);
      newPages.or(diff.newPages);
    }
    BitSet unknownPages = (BitSet) clientPages.clone();
    unknownPages.andNot(oldPages);
    if (store.replacesAnyPage(unknownPages)) {
      return false;
    }

    BitSet leftPages = (BitSet) oldPages.clone();
    leftPages.andNot(newPages);
    newPages.andNot(oldPages);
    BitSet hiddenPages = (BitSet) clientPages.clone();
    hiddenPages.and(oldPages);
    hiddenPages.or(leftPages);
    store.removeReplacedPages(hiddenPages);
    store.transferPages(leftPages, newPages);
    lostPages = store.findCollisions();
    releasedPages = new PageMap();

    byte[] page = new byte[store.getPageSize()];
    hiddenPages.stream()
        .forEach(
            pageNumber -> {
              previousSnapshot.readPage(pageNumber, page);
              writePage(pageNumber, page);
            });
    return true;
  }

  /** Moves the planned pages that the snapshot uses for other trees. Call it from a task. */
  public void finishRebase() {
    BitSet collisions = store.findCollisions();
    if (!collisions.isEmpty()) {
      collisions.or(store.reserveNextPages(RESERVED_PAGE_COUNT));
      new PageRelocator(this, collisions)
          .relocatePages(diffs.stream().map(TreeDiff::getTree).toList());
    }
    lostPages = new BitSet();
    releasedPages = new PageMap();
    diffs.forEach(TreeDiff::clearChanges);
    previousSnapshot = store.retainSnapshot();
  }
}
