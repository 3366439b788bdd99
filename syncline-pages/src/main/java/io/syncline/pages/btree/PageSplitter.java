package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;

/** Divides cells among the fewest pages that hold them. */
final class PageSplitter {
  private PageSplitter() {}

  /**
   * Returns the index after each page's last cell. Where separators move to the parent, the cell at
   * that index is the separator.
   *
   * @param isAppend whether to leave all free space in the last page instead of spreading it
   */
  static int[] splitCells(TreeFormat format, CellList cells, int start, int end, boolean isAppend) {
    int capacity = format.getCapacity(cells.isLeaf);
    int separatorCount = format.movesSeparators(cells.isLeaf) ? 1 : 0;
    IntList greedyEnds = new IntList();
    long remainingSpace = 0;
    int pageSpace = 0;
    for (int index = start; index < end; index++) {
      int space = cells.getSpace(index);
      if (pageSpace + space > capacity) {
        greedyEnds.addValue(index);
        pageSpace = 0;
        space = separatorCount == 0 ? space : 0;
      }
      pageSpace += space;
      remainingSpace += space;
    }
    greedyEnds.addValue(end);

    // Moving cells only to the right, while they fit, cannot need another page.
    int[] ends = greedyEnds.toArray();
    for (int pageIndex = ends.length - 1; pageIndex > 0; pageIndex--) {
      long targetSpace = isAppend ? 0 : remainingSpace / (pageIndex + 1);
      int leftStart = pageIndex == 1 ? start : ends[pageIndex - 2] + separatorCount;
      pageSpace = 0;
      for (int index = ends[pageIndex - 1] + separatorCount; index < ends[pageIndex]; index++) {
        pageSpace += cells.getSpace(index);
      }
      while (ends[pageIndex - 1] - leftStart > 1) {
        int space = cells.getSpace(ends[pageIndex - 1] + separatorCount - 1);
        if (pageSpace > 0
            && (pageSpace + space > capacity || pageSpace + space / 2 > targetSpace)) {
          break;
        }
        pageSpace += space;
        ends[pageIndex - 1]--;
      }
      remainingSpace -= pageSpace;
    }
    return ends;
  }
}
