package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;

/** Writes the ascending rows of one range of a new table B-tree. Not thread-safe. */
final class RowAppender implements TreeScan.EntryVisitor {
  final PagePool pool;
  final TreeWriter writer;
  long firstRowid;
  long lastRowid;
  boolean hasRows;
  private final PlannedTree tree;
  private final byte[] cell;

  RowAppender(PlannedTree tree) {
    this.tree = tree;
    pool = new PagePool(tree.pages);
    writer = new TreeWriter(tree.pages, pool, tree.format);
    cell = new byte[tree.format.pageSize];
  }

  @Override
  public void visitEntry(long rowid, byte[] source, int offset, int size) {
    if (hasRows) {
      checkOrder(lastRowid, rowid);
    } else {
      firstRowid = rowid;
      hasRows = true;
    }
    lastRowid = rowid;
    writer.addLeafCell(cell, 0, tree.writeCell(rowid, source, offset, size, cell, 0, pool));
  }

  static void checkOrder(long previousRowid, long rowid) {
    if (rowid <= previousRowid) {
      throw new PageWriteAbortedException("corrupt table: rowid=" + rowid + " is out of order");
    }
  }
}
