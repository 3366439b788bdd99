package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a B-tree bottom-up from any sequence of leaf cells and existing subtrees in key order. It
 * holds about two pages of each level. A subtree is kept whole, unless the cells before it are too
 * few for a page of their own. Not thread-safe.
 */
final class TreeWriter {
  private final PlannedPages pages;
  private final PagePool pool;
  private final TreeFormat format;
  private final byte[] output;

  /** Level 0 has leaf cells, and level n subtrees of height n - 1. Higher levels come first. */
  private final List<PendingCells> levels = new ArrayList<>();

  private PendingCells leafCells;

  TreeWriter(PlannedPages pages, PagePool pool, TreeFormat format) {
    this.pages = pages;
    this.pool = pool;
    this.format = format;
    output = new byte[format.pageSize];
    leafCells = getLevel(0);
  }

  /** Appends a leaf cell. The last of an index must be empty, unless a subtree ends the tree. */
  void addLeafCell(byte[] source, int offset, int size) {
    leafCells.addCell(0, source, offset, size);
    if (leafCells.exceedsTwoPages()) {
      writeFullPages(0);
    }
  }

  /** Appends the cells of {@code leaf} from {@code start} to {@code end}, exclusive. */
  void addLeafCells(TreePage leaf, int start, int end) {
    for (int index = start; index < end; index++) {
      int offset = leaf.getCellOffset(index);
      addLeafCell(leaf.bytes, offset, leaf.getCellSize(offset));
    }
  }

  /** Appends a subtree, whose leaves have height 0, with the bound of {@link PendingCells}. */
  void addSubtree(int pageNumber, int height, byte[] bound, int offset, int size) {
    for (int level = 0; level <= height; level++) {
      PendingCells cells = getLevel(level);
      if (cells.count > 0 && isUnderfull(cells)) {
        addChildren(pageNumber, height, bound, offset, size);
        return;
      } else if (cells.count > 0) {
        writeAllPages(level);
      }
    }
    PendingCells parent = getLevel(height + 1);
    parent.addCell(pageNumber, bound, offset, size);
    if (parent.exceedsTwoPages()) {
      writeFullPages(height + 1);
    }
  }

  private boolean isUnderfull(PendingCells cells) {
    return !cells.canFormPage() || cells.getSpace(cells.count) < format.getMinSpace(cells.isLeaf);
  }

  private void addChildren(int pageNumber, int height, byte[] bound, int offset, int size) {
    PendingCells children = readCells(pageNumber, height, bound, offset, size);
    addCells(children, height);
  }

  /** Returns the cells of a subtree's top page, which it releases. */
  private PendingCells readCells(int pageNumber, int height, byte[] bound, int offset, int size) {
    TreePage page = new TreePage(pages, format);
    page.loadPage(pageNumber);
    if (page.isLeaf != (height == 0)) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "leaves differ in depth");
    }
    pool.releasePage(pageNumber);
    PendingCells cells = new PendingCells(format, page.isLeaf);
    for (int index = 0; index < page.cellCount; index++) {
      int cellOffset = page.getCellOffset(index);
      int child = page.isLeaf ? 0 : page.getChild(index);
      cells.addCell(child, page.bytes, cellOffset, page.getCellSize(cellOffset));
    }
    if (format.movesSeparators(page.isLeaf)) {
      cells.addCell(page.isLeaf ? 0 : page.getChild(page.cellCount), bound, offset, size);
    }
    return cells;
  }

  private void addCells(PendingCells cells, int level) {
    for (int index = 0; index < cells.count; index++) {
      if (level == 0) {
        addLeafCell(cells.bytes, cells.getOffset(index), cells.getSize(index));
      } else {
        addSubtree(
            cells.getChild(index),
            level - 1,
            cells.bytes,
            cells.getOffset(index),
            cells.getSize(index));
      }
    }
  }

  /** Appends everything that was added to {@code other}, which must not be used afterwards. */
  void addContents(TreeWriter other) {
    for (int level = other.levels.size() - 1; level >= 0; level--) {
      addCells(other.levels.get(level), level);
    }
  }

  /** Writes the remaining pages, of which the top one becomes {@code rootPageNumber}. */
  void finishTree(int rootPageNumber) {
    for (int level = 0; ; level++) {
      PendingCells cells = getLevel(level);
      if (cells.count > 0 && !cells.canFormPage() && hasCellsAbove(level)) {
        cells = reopenLastSubtree(level);
      }
      if (hasCellsAbove(level) || !cells.fitsOnePage()) {
        writeAllPages(level);
      } else if (level > 0 && cells.count == 1) {
        // The only subtree's top page moves to the root, because that needs a cell.
        reopenLastSubtree(level - 1);
        level -= 2;
      } else {
        cells.formatPage(cells.count, output);
        pages.writePage(rootPageNumber, output);
        return;
      }
    }
  }

  private boolean hasCellsAbove(int level) {
    for (int upperLevel = level + 1; upperLevel < levels.size(); upperLevel++) {
      if (levels.get(upperLevel).count > 0) {
        return true;
      }
    }
    return false;
  }

  /** Prepends to {@code level} the cells of the page before them, and returns the level. */
  private PendingCells reopenLastSubtree(int level) {
    PendingCells parent = getLevel(level + 1);
    if (parent.count == 0) {
      parent = reopenLastSubtree(level + 1);
    }
    int last = parent.count - 1;
    PendingCells cells =
        readCells(
            parent.getChild(last),
            level,
            parent.bytes,
            parent.getOffset(last),
            parent.getSize(last));
    parent.count--;
    PendingCells later = levels.set(level, cells);
    for (int index = 0; index < later.count; index++) {
      cells.addCell(
          later.getChild(index), later.bytes, later.getOffset(index), later.getSize(index));
    }
    leafCells = levels.get(0);
    return cells;
  }

  private void writeFullPages(int level) {
    PendingCells cells = getLevel(level);
    while (cells.exceedsTwoPages()) {
      writePage(level, cells.countFullPageCells());
    }
  }

  private void writeAllPages(int level) {
    PendingCells cells = getLevel(level);
    while (cells.count > 0) {
      writePage(level, cells.countEvenPageCells());
    }
  }

  private void writePage(int level, int cellCount) {
    PendingCells cells = getLevel(level);
    int pageNumber = pool.takePage();
    cells.formatPage(cellCount, output);
    pages.writePage(pageNumber, output);
    cells.addPageTo(getLevel(level + 1), pageNumber, cellCount);
    cells.removeFirstCells(cellCount);
    writeFullPages(level + 1);
  }

  private PendingCells getLevel(int level) {
    while (level >= levels.size()) {
      levels.add(new PendingCells(format, levels.isEmpty()));
    }
    return levels.get(level);
  }
}
