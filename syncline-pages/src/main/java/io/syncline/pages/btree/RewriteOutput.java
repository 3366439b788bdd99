package io.syncline.pages.btree;

import io.syncline.pages.btree.Rewrite.Divider;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageStore;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Claims, allocates, writes and frees the pages of one rewrite at a time. Not thread-safe. */
final class RewriteOutput {
  private static final byte[] NO_PAYLOAD = new byte[0];
  private static final IntList NO_PAGES = new IntList();

  private final HeapBudget.Counter heapCounter;
  private final PageStore store;
  private final TreeFormat format;
  private final PageOwners owners;
  private final Runnable discardListener;
  private final byte[] page;
  private final IntList ownedPages = new IntList();

  /** Owned pages without content. Those that are not reused are freed. */
  private final IntList sparePages = new IntList();

  private int reusedCount;
  private Rewrite rewrite;

  RewriteOutput(Tree tree, PageOwners owners, Runnable discardListener) {
    heapCounter = owners.heapBudget.createCounter(tree);
    store = tree.store;
    format = tree.format;
    this.owners = owners;
    this.discardListener = discardListener;
    page = new byte[format.pageSize];
    rewrite = new Rewrite(discardListener);
  }

  Rewrite getRewrite() {
    return rewrite;
  }

  /** Claims {@code pageNumber} and returns null, or returns the rewrite that owns it. */
  @Nullable Rewrite tryClaimPage(int pageNumber) {
    Rewrite owner = owners.claimIfUnowned(pageNumber, rewrite);
    if (owner == null) {
      ownedPages.addValue(pageNumber);
    } else if (owner == rewrite || owner.discardListener != discardListener) {
      throw createSharedPageError(pageNumber);
    }
    return owner;
  }

  /** Claims a page that only a corrupt file lets another rewrite own. */
  void claimPage(int pageNumber) {
    if (tryClaimPage(pageNumber) != null) {
      throw createSharedPageError(pageNumber);
    }
  }

  void addSparePage(int pageNumber) {
    sparePages.addValue(pageNumber);
  }

  int takePage() {
    if (reusedCount < sparePages.getSize()) {
      return sparePages.getValue(reusedCount++);
    }

    int pageNumber = store.allocatePage();
    claimPage(pageNumber);
    return pageNumber;
  }

  byte[] createCell(TreeKey key, byte[] payload) {
    return createCell(key, payload, NO_PAYLOAD, NO_PAGES);
  }

  /**
   * Returns a leaf cell and writes its overflow pages. It reuses the claimed {@code oldPages} of
   * {@code oldPayload}, and does not write those that stay the same.
   */
  byte[] createCell(TreeKey key, byte[] payload, byte[] oldPayload, IntList oldPages) {
    int localSize = format.getLocalSize(payload.length);
    byte[] cell = new byte[format.getCellSize(key.sortPrefix, payload.length)];
    int offset = Varints.writeValue(cell, 0, payload.length);
    if (format.isTable) {
      offset = Varints.writeValue(cell, offset, key.sortPrefix);
    }
    System.arraycopy(payload, 0, cell, offset, localSize);
    int pageCount = 0;
    if (localSize < payload.length) {
      pageCount = format.getOverflowPageCount(payload.length);
      BigEndian.writeInt(cell, offset + localSize, writeOverflow(payload, oldPayload, oldPages));
    }
    for (int index = pageCount; index < oldPages.getSize(); index++) {
      addSparePage(oldPages.getValue(index));
    }
    return cell;
  }

  /** Writes {@code cells} to as many pages as they need, and returns all but the last. */
  List<Divider> writePages(CellList cells, int lastPageNumber, boolean isAppend) {
    List<Divider> dividers = new ArrayList<>();
    int separatorCount = format.movesSeparators(cells.isLeaf) ? 1 : 0;
    int start = 0;
    while (start < cells.getCount()) {
      int end = start;
      while (end < cells.getCount() && !cells.isPackedLeaf(end)) {
        end++;
      }
      if (end == start) {
        dividers.add(cells.getPackedLeaf(start++));
        continue;
      }
      end -= end < cells.getCount() ? separatorCount : 0;
      for (int pageEnd : PageSplitter.splitCells(format, cells, start, end, isAppend)) {
        int pageNumber = pageEnd == cells.getCount() ? lastPageNumber : takePage();
        writePage(cells, start, pageEnd, pageNumber);
        if (pageEnd < cells.getCount()) {
          dividers.add(
              new Divider(pageNumber, cells.createSeparator(pageEnd - 1 + separatorCount)));
        }
        start = pageEnd + separatorCount;
      }
    }
    return dividers;
  }

  /** Writes {@code cells}, which need several pages, and builds the levels up to the root. */
  void writeLevels(CellList cells, int rootPageNumber, boolean isAppend) {
    CellList level = cells;
    do {
      CellList parentLevel = new CellList(format, false);
      parentLevel.rightChild = takePage();
      writePages(level, parentLevel.rightChild, isAppend).forEach(parentLevel::addDivider);
      level = parentLevel;
    } while (level.getTotalSpace() > format.getCapacity(false));
    writePage(level, 0, level.getCount(), rootPageNumber);
  }

  void writePage(CellList cells, int start, int end, int pageNumber) {
    if (start == end && !(rewrite.isRoot && cells.isLeaf)) {
      throw new IllegalStateException("no cell is planned for pageNumber=" + pageNumber);
    }
    cells.formatPage(start, end, page);
    store.writePage(pageNumber, page);
  }

  void writePatchedLeaf(LeafPatch patch, TreePage oldPage) {
    patch.formatPage(oldPage, page);
    store.writePage(oldPage.pageNumber, page);
  }

  /** Frees the spare pages, returns the rewrite and starts the next one. */
  Rewrite finishRewrite() {
    for (int index = reusedCount; index < sparePages.getSize(); index++) {
      store.freePage(sparePages.getValue(index));
    }
    Rewrite finished = rewrite;
    finished.setOwnedPages(ownedPages);
    heapCounter.addRewrite(finished);
    ownedPages.clearValues();
    sparePages.clearValues();
    reusedCount = 0;
    rewrite = new Rewrite(discardListener);
    return finished;
  }

  void abandonRewrite() {
    owners.discardRewrite(finishRewrite());
  }

  private int writeOverflow(byte[] payload, byte[] oldPayload, IntList oldPages) {
    int[] chain = new int[format.getOverflowPageCount(payload.length) + 1];
    for (int index = 0; index < chain.length - 1; index++) {
      chain[index] = index < oldPages.getSize() ? oldPages.getValue(index) : takePage();
    }
    int offset = format.getLocalSize(payload.length);
    int oldOffset = format.getLocalSize(oldPayload.length);
    boolean isAligned =
        oldPages.getSize() > 0 && payload.length - offset == oldPayload.length - oldOffset;
    for (int index = 0; index < chain.length - 1; index++) {
      int size = Math.min(format.getOverflowCapacity(), payload.length - offset);
      if (!isAligned
          || !Arrays.equals(
              payload, offset, offset + size, oldPayload, oldOffset, oldOffset + size)) {
        BigEndian.writeInt(page, 0, chain[index + 1]);
        System.arraycopy(payload, offset, page, TreeFormat.PAGE_NUMBER_SIZE, size);
        Arrays.fill(page, TreeFormat.PAGE_NUMBER_SIZE + size, format.usableSize, (byte) 0);
        store.writePage(chain[index], page);
      }
      offset += size;
      oldOffset += size;
    }
    return chain[0];
  }

  private static PageWriteAbortedException createSharedPageError(int pageNumber) {
    return PageWriteAbortedException.ofCorruptPage(pageNumber, "it is referenced twice");
  }
}
