package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;

/** Deletes all entries of a B-tree, writing only its root. */
public final class TreeEraser {
  private TreeEraser() {}

  /** Reads one level at a time, in parallel. A cycle fails when a page is freed twice. */
  public static void eraseTree(Tree tree, TaskPool tasks) {
    int[] pageNumbers = {tree.rootPageNumber};
    while (pageNumbers.length > 0) {
      int[] level = pageNumbers;
      IntList children = new IntList();
      tasks.runRanges(
          level.length,
          (start, end) -> {
            int[] rangeChildren = freeReferencedPages(tree, level, start, end);
            synchronized (children) {
              children.addValues(rangeChildren);
            }
          });
      pageNumbers = children.toArray();
    }
    byte[] root = new byte[tree.format.pageSize];
    tree.format.writeHeader(root, true, 0, tree.format.usableSize);
    tree.store.writePage(tree.rootPageNumber, root);
  }

  /**
   * Frees the children and overflow pages of a range of {@code level}, and returns the children.
   */
  private static int[] freeReferencedPages(Tree tree, int[] level, int start, int end) {
    TreePage page = new TreePage(tree.store, tree.format);
    IntList children = new IntList();
    IntList freedPages = new IntList();
    for (int index = start; index < end; index++) {
      page.loadPage(level[index]);
      for (int childIndex = 0; !page.isLeaf && childIndex <= page.cellCount; childIndex++) {
        children.addValue(page.getChild(childIndex));
      }
      int payloadCount = page.isLeaf || !tree.format.isTable ? page.cellCount : 0;
      for (int cellIndex = 0; cellIndex < payloadCount; cellIndex++) {
        int cellOffset = page.getCellOffset(cellIndex);
        if (page.getPayloadSize(cellOffset) > tree.format.maxLocalSize) {
          page.readPayload(cellOffset, freedPages);
        }
      }
    }
    freedPages.addValues(children.toArray());
    for (int pageNumber : freedPages.toArray()) {
      tree.store.freePage(pageNumber);
    }
    return children.toArray();
  }
}
