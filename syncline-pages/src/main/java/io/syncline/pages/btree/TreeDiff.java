package io.syncline.pages.btree;

import io.syncline.core.codec.ByteWriter;
import io.syncline.pages.btree.PlannedTree.ChangeVisitor;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What clients have changed in one B-tree between two snapshots. After the first comparison, which
 * reads the interior pages, it reads only the changed pages. Not thread-safe.
 */
final class TreeDiff {
  private static final int BUFFER_SIZE = 1 << 18;

  // A sorted cell is its page's number, its offset, and whether a client wrote an overflow page of
  // it, followed by its bytes.
  private static final int CELL_OFFSET_OFFSET = 4;
  private static final int FLAG_OFFSET = 8;

  /**
   * The pages of the previous snapshot that are written or have left the tree, with the overflow
   * pages of their cells.
   */
  final BitSet oldPages = new BitSet();

  /** The same for the present snapshot's pages that are written or have joined the tree. */
  final BitSet newPages = new BitSet();

  private final PlannedTree tree;
  private final EditSet oldCells;
  private final EditSet newCells;
  private @Nullable Structure structure;

  /** The tree's pages without its overflow pages, and the children of the interior ones. */
  private record Structure(BitSet pages, Map<Integer, int[]> childrenByPage) {}

  TreeDiff(PlannedTree tree) {
    this.tree = tree;
    oldCells = tree.createEditSet(tree.pages.space);
    newCells = tree.createEditSet(tree.pages.space);
  }

  PlannedTree getTree() {
    return tree;
  }

  /** {@code affectedPages} are the {@code clientPages} and those whose overflow pages they are. */
  void compareSnapshots(BitSet clientPages, BitSet affectedPages) {
    PageSource previous = tree.pages.getPreviousSnapshot();
    Structure old = structure != null ? structure : readStructure(previous, Map.of());
    structure = old;
    if (!old.pages.intersects(affectedPages)) {
      return;
    }
    Structure present = old;
    if (hasChangedInterior(old, clientPages)) {
      Map<Integer, int[]> knownChildren = new HashMap<>(old.childrenByPage);
      knownChildren.keySet().removeIf(clientPages::get);
      present = readStructure(tree.pages.store, knownChildren);
    }
    structure = present;

    BitSet unchangedPages = (BitSet) old.pages.clone();
    unchangedPages.and(present.pages);
    unchangedPages.andNot(affectedPages);
    oldPages.or(old.pages);
    oldPages.andNot(unchangedPages);
    newPages.or(present.pages);
    newPages.andNot(unchangedPages);
    collectCells(previous, oldPages, clientPages, oldCells);
    collectCells(tree.pages.store, newPages, clientPages, newCells);
  }

  private boolean hasChangedInterior(Structure old, BitSet clientPages) {
    return clientPages.get(tree.rootPageNumber)
        || old.childrenByPage.keySet().stream().anyMatch(clientPages::get);
  }

  private Structure readStructure(PageSource source, Map<Integer, int[]> knownChildren) {
    Structure result = new Structure(new BitSet(), new HashMap<>());
    TreePage page = new TreePage(source, tree.format);
    for (int[] level = {tree.rootPageNumber}; level.length > 0; ) {
      page.loadPage(level[0]);
      boolean isLeafLevel = page.isLeaf;
      IntList nextLevel = new IntList();
      for (int pageNumber : level) {
        if (pageNumber < 2 || pageNumber > source.getPageCount() || result.pages.get(pageNumber)) {
          throw PageWriteAbortedException.ofCorruptPage(
              pageNumber, "it is missing or referenced twice");
        }
        result.pages.set(pageNumber);
        if (!isLeafLevel) {
          int[] known = knownChildren.get(pageNumber);
          int[] children = known != null ? known : readChildren(pageNumber, page);
          result.childrenByPage.put(pageNumber, children);
          nextLevel.addValues(children);
        }
      }
      level = nextLevel.toArray();
    }
    return result;
  }

  private static int[] readChildren(int pageNumber, TreePage page) {
    page.loadPage(pageNumber);
    if (page.isLeaf) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "leaves differ in depth");
    }
    int[] children = new int[page.cellCount + 1];
    Arrays.setAll(children, page::getChild);
    return children;
  }

  /** Sorts the cells of {@code pages} into {@code cells}, and adds their overflow pages. */
  private void collectCells(PageSource source, BitSet pages, BitSet clientPages, EditSet cells) {
    TreeReader reader = tree.openReader(source);
    TreePage page = reader.createPage();
    SearchKey key = new SearchKey();
    ByteWriter cell = new ByteWriter();
    try (EditSet.Writer writer = cells.openWriter(BUFFER_SIZE)) {
      for (int pageNumber : pages.stream().toArray()) {
        page.loadPage(pageNumber);
        for (int index = 0;
            index < page.cellCount && (page.isLeaf || !tree.format.isTable);
            index++) {
          int offset = page.getCellOffset(index);
          if (tree.format.isTable) {
            key.setRowid(page.getRowid(offset));
            page.listOverflowPages(offset, reader.overflowPages);
          } else {
            loadKey(reader.readPayload(page, offset), key);
          }
          if (source == tree.pages.store) {
            tree.pages.overflowOwners.putValues(reader.overflowPages, pageNumber);
          }
          cell.clear();
          cell.writeFixed(pageNumber, Integer.BYTES);
          cell.writeFixed(offset, Integer.BYTES);
          cell.writeByte(addPages(reader.overflowPages, pages, clientPages) ? 1 : 0);
          cell.writeBytes(page.bytes, offset, page.getCellSize(offset));
          writer.addEdit(key, cell.getBuffer(), cell.getSize());
        }
      }
    }
  }

  /** The rows of a WITHOUT ROWID table can be much larger than their keys. */
  private void loadKey(byte[] payload, SearchKey key) {
    KeyOrder keyOrder = tree.keyOrder;
    KeyOrder uniqueOrder = tree.uniqueOrder;
    if (keyOrder == null || uniqueOrder == null || payload.length <= tree.format.maxLocalSize) {
      key.setRecord(payload, payload.length);
      return;
    }
    RecordReader fields = new RecordReader(keyOrder.fields.length);
    fields.parseRecord(payload, 0, payload.length);
    RecordBuilder builder = new RecordBuilder();
    builder.copyFields(fields, 0, uniqueOrder.fields.length);
    byte[] record = builder.buildRecord();
    key.setRecord(record, record.length);
  }

  /** Returns whether one of the {@code added} pages is among {@code clientPages}. */
  private static boolean addPages(IntList added, BitSet pages, BitSet clientPages) {
    boolean isWritten = false;
    for (int index = 0; index < added.getSize(); index++) {
      pages.set(added.getValue(index));
      isWritten |= clientPages.get(added.getValue(index));
    }
    return isWritten;
  }

  /** An equal payload in other or rewritten overflow pages counts as a change. */
  void visitChanges(ChangeVisitor visitor) {
    if (oldPages.isEmpty()) {
      return;
    }
    TreePage oldPage = tree.openReader(tree.pages.getPreviousSnapshot()).createPage();
    TreePage newPage = tree.openReader(tree.pages.store).createPage();
    EditCursor oldCell = oldCells.openCursor();
    EditCursor newCell = newCells.openCursor();
    boolean hasOld = oldCell.advance();
    boolean hasNew = newCell.advance();
    while (hasOld || hasNew) {
      int order = hasOld && hasNew ? oldCell.compareTo(newCell) : hasOld ? -1 : 1;
      if (order != 0 || !areIdentical(oldCell, newCell)) {
        visitor.visitChange(
            (order < 0 ? oldCell : newCell).key.rowid,
            order <= 0 ? readPayload(oldCell, oldPage) : null,
            order >= 0 ? readPayload(newCell, newPage) : null);
      }
      hasOld = order <= 0 ? oldCell.advance() : hasOld;
      hasNew = order >= 0 ? newCell.advance() : hasNew;
    }
  }

  private static boolean areIdentical(EditCursor oldCell, EditCursor newCell) {
    return newCell.getOperation()[FLAG_OFFSET] == 0
        && Arrays.equals(
            oldCell.getOperation(),
            FLAG_OFFSET,
            oldCell.getOperationSize(),
            newCell.getOperation(),
            FLAG_OFFSET,
            newCell.getOperationSize());
  }

  private static byte[] readPayload(EditCursor cell, TreePage page) {
    int pageNumber = BigEndian.readInt(cell.getOperation(), 0);
    if (cell.getEditCount() > 1) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "two cells have the same key");
    } else if (page.pageNumber != pageNumber) {
      page.loadPage(pageNumber);
    }
    return page.readPayload(BigEndian.readInt(cell.getOperation(), CELL_OFFSET_OFFSET), null);
  }

  void clearChanges() {
    oldPages.clear();
    newPages.clear();
    oldCells.close();
    newCells.close();
  }
}
