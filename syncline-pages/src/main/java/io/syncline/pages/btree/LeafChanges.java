package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import java.util.Arrays;

/**
 * A few changes of one leaf. If the leaf has no freeblocks and stays within its page, they patch
 * it, which copies the other cells in bulk and parses none of them. Not thread-safe.
 */
final class LeafChanges {
  private static final int MAX_CHANGE_COUNT = 16;

  /** The new cells, each of which ends at the offset of the next. */
  final byte[] newCells;

  private final TreeFormat format;

  /** Each change removes the cell at its index, or inserts a cell before it, or both. */
  private final int[] cellIndexes = new int[MAX_CHANGE_COUNT + 1];

  private final boolean[] isRemoval = new boolean[MAX_CHANGE_COUNT + 1];
  private final int[] newCellOffsets = new int[MAX_CHANGE_COUNT + 2];

  /** The removed cells, each as its offset in the high half and its size in the low one. */
  private final long[] holes = new long[MAX_CHANGE_COUNT + 1];

  private int changeCount;
  private int holeCount;
  private int addedSpace;

  LeafChanges(TreeFormat format) {
    this.format = format;
    newCells = new byte[2 * format.pageSize];
  }

  void clearChanges() {
    changeCount = 0;
    holeCount = 0;
    addedSpace = 0;
  }

  boolean isEmpty() {
    return changeCount == 0;
  }

  /** Returns whether the changes are too many for a patch. No further one may then be added. */
  boolean isFull() {
    return changeCount > MAX_CHANGE_COUNT || getNewCellOffset() > format.pageSize;
  }

  /** Returns where the caller writes the next change's cell in {@link #newCells}. */
  int getNewCellOffset() {
    return newCellOffsets[changeCount];
  }

  /** A {@code newCellSize} of 0 inserts no cell. */
  void addChange(TreePage leaf, int cellIndex, boolean removesCell, int newCellSize) {
    cellIndexes[changeCount] = cellIndex;
    isRemoval[changeCount] = removesCell;
    newCellOffsets[changeCount + 1] = newCellOffsets[changeCount] + newCellSize;
    changeCount++;
    if (removesCell) {
      int offset = leaf.getCellOffset(cellIndex);
      int space = TreeFormat.getCellSpace(leaf.getCellSize(offset), true);
      int index = holeCount++;
      long hole = ((long) offset << Integer.SIZE) | (space - TreeFormat.CELL_POINTER_SIZE);
      for (; index > 0 && holes[index - 1] > hole; index--) {
        holes[index] = holes[index - 1];
      }
      holes[index] = hole;
      addedSpace -= space;
    }
    addedSpace += newCellSize == 0 ? 0 : TreeFormat.getCellSpace(newCellSize, true);
  }

  /**
   * Passes the changed leaf to {@code writer}, from the cell at {@code start} to the last change,
   * and clears the changes. Returns the index of the leaf's next cell.
   */
  int moveCells(TreePage leaf, int start, TreeWriter writer) {
    int next = start;
    for (int index = 0; index < changeCount; index++) {
      writer.addLeafCells(leaf, next, cellIndexes[index]);
      next = cellIndexes[index] + (isRemoval[index] ? 1 : 0);
      int size = newCellOffsets[index + 1] - newCellOffsets[index];
      if (size > 0) {
        writer.addLeafCell(newCells, newCellOffsets[index], size);
      }
    }
    clearChanges();
    return next;
  }

  /** Returns whether the changed leaf fits its page, and has not become underfull. */
  boolean canPatch(TreePage leaf) {
    int space =
        format.usableSize
            - leaf.getContentStart()
            + leaf.cellCount * TreeFormat.CELL_POINTER_SIZE
            + addedSpace;
    return leaf.isCompact()
        && space <= format.getCapacity(true)
        && (addedSpace >= 0 || space >= format.getMinSpace(true));
  }

  /** Fills {@code target} with the changed leaf. Requires {@link #canPatch}. */
  void formatPatch(TreePage leaf, byte[] target) {
    int contentOffset = copyContentWithoutHoles(leaf, target);
    int pointerOffset = TreeFormat.getHeaderSize(true);
    int start = 0;
    for (int index = 0; index < changeCount; index++) {
      pointerOffset = copyPointers(leaf, start, cellIndexes[index], target, pointerOffset);
      start = cellIndexes[index] + (isRemoval[index] ? 1 : 0);
      int size = newCellOffsets[index + 1] - newCellOffsets[index];
      if (size > 0) {
        contentOffset -= Math.max(TreeFormat.MIN_CELL_SIZE, size);
        if (size < TreeFormat.MIN_CELL_SIZE) {
          Arrays.fill(target, contentOffset, contentOffset + TreeFormat.MIN_CELL_SIZE, (byte) 0);
        }
        System.arraycopy(newCells, newCellOffsets[index], target, contentOffset, size);
        BigEndian.writeShort(target, pointerOffset, contentOffset);
        pointerOffset += TreeFormat.CELL_POINTER_SIZE;
      }
    }
    pointerOffset = copyPointers(leaf, start, leaf.cellCount, target, pointerOffset);
    int cellCount = (pointerOffset - TreeFormat.getHeaderSize(true)) / TreeFormat.CELL_POINTER_SIZE;
    format.writeHeader(target, true, cellCount, contentOffset);
  }

  /** Returns the offset of the copied content. */
  private int copyContentWithoutHoles(TreePage leaf, byte[] target) {
    int sourceEnd = format.usableSize;
    int targetOffset = format.usableSize;
    for (int index = holeCount - 1; index >= -1; index--) {
      int holeOffset = index < 0 ? leaf.getContentStart() : (int) (holes[index] >>> Integer.SIZE);
      int sourceOffset = index < 0 ? holeOffset : holeOffset + (int) holes[index];
      targetOffset -= sourceEnd - sourceOffset;
      System.arraycopy(leaf.bytes, sourceOffset, target, targetOffset, sourceEnd - sourceOffset);
      sourceEnd = holeOffset;
    }
    return targetOffset;
  }

  /** Returns the offset after the copied pointers. */
  private int copyPointers(TreePage leaf, int start, int end, byte[] target, int targetOffset) {
    int size = (end - start) * TreeFormat.CELL_POINTER_SIZE;
    int sourceOffset = TreeFormat.getHeaderSize(true) + start * TreeFormat.CELL_POINTER_SIZE;
    System.arraycopy(leaf.bytes, sourceOffset, target, targetOffset, size);
    // A cell that has moved over one hole is still before the next.
    for (int index = 0; index < holeCount; index++) {
      int holeOffset = (int) (holes[index] >>> Integer.SIZE);
      int holeSize = (int) holes[index];
      for (int offset = targetOffset; offset < targetOffset + size; offset += 2) {
        int pointer = BigEndian.readUnsignedShort(target, offset);
        BigEndian.writeShort(target, offset, pointer + (holeSize & ((pointer - holeOffset) >> 31)));
      }
    }
    return targetOffset + size;
  }
}
