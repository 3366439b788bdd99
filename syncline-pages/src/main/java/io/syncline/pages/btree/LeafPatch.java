package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few changes of one leaf without freeblocks. Most rewrites are such a patch, which copies the
 * other cells in bulk and parses none of them. Not thread-safe.
 */
final class LeafPatch {
  static final int MAX_CHANGE_COUNT = 16;

  private final TreeFormat format;

  /** Each change removes the cell at its index, or inserts a cell before it, or both. */
  private final int[] cellIndexes = new int[MAX_CHANGE_COUNT];

  private final boolean[] isRemoval = new boolean[MAX_CHANGE_COUNT];
  private final byte[] @Nullable [] newCells = new byte[MAX_CHANGE_COUNT][];

  /** The removed cells, each as its offset in the high half and its size in the low one. */
  private final long[] holes = new long[MAX_CHANGE_COUNT];

  private int changeCount;
  private int holeCount;
  private int cellCount;
  private int space;

  LeafPatch(TreeFormat format) {
    this.format = format;
  }

  void startPatch(TreePage page) {
    changeCount = 0;
    holeCount = 0;
    cellCount = page.cellCount;
    space = format.usableSize - page.getContentStart() + cellCount * TreeFormat.CELL_POINTER_SIZE;
  }

  /** Returns the bytes that the cells of the patched page take. */
  int getSpace() {
    return space;
  }

  int getCellCount() {
    return cellCount;
  }

  void addChange(TreePage page, int cellIndex, boolean removesCell, byte @Nullable [] newCell) {
    cellIndexes[changeCount] = cellIndex;
    isRemoval[changeCount] = removesCell;
    newCells[changeCount++] = newCell;
    if (removesCell) {
      int offset = page.getCellOffset(cellIndex);
      int cellSpace = TreeFormat.getCellSpace(page.getCellSize(offset), true);
      holes[holeCount++] = ((long) offset << 32) | (cellSpace - TreeFormat.CELL_POINTER_SIZE);
      space -= cellSpace;
      cellCount--;
    }
    if (newCell != null) {
      space += TreeFormat.getCellSpace(newCell.length, true);
      cellCount++;
    }
  }

  /** Appends the cells of the patched page to {@code cells}. */
  void addCellsTo(TreePage page, CellList cells) {
    int start = 0;
    for (int index = 0; index < changeCount; index++) {
      cells.addLeafCells(page, start, cellIndexes[index]);
      start = cellIndexes[index] + (isRemoval[index] ? 1 : 0);
      cells.addCell(newCells[index]);
    }
    cells.addLeafCells(page, start, page.cellCount);
  }

  /** Fills {@code target} with the patched page, whose cells must fit. */
  void formatPage(TreePage page, byte[] target) {
    int contentOffset = copyContentWithoutHoles(page, target);
    int pointerOffset = TreeFormat.getHeaderSize(true);
    int start = 0;
    for (int index = 0; index < changeCount; index++) {
      pointerOffset = copyPointers(page, start, cellIndexes[index], target, pointerOffset);
      start = cellIndexes[index] + (isRemoval[index] ? 1 : 0);
      byte[] cell = newCells[index];
      if (cell != null) {
        contentOffset -= Math.max(TreeFormat.MIN_CELL_SIZE, cell.length);
        BigEndian.writeInt(target, contentOffset, 0);
        System.arraycopy(cell, 0, target, contentOffset, cell.length);
        BigEndian.writeShort(target, pointerOffset, contentOffset);
        pointerOffset += TreeFormat.CELL_POINTER_SIZE;
      }
    }
    copyPointers(page, start, page.cellCount, target, pointerOffset);
    format.writeHeader(target, true, cellCount, contentOffset);
  }

  /** Returns the offset of the copied content. */
  private int copyContentWithoutHoles(TreePage page, byte[] target) {
    if (holeCount > 1) {
      Arrays.sort(holes, 0, holeCount);
    }
    int sourceEnd = format.usableSize;
    int targetOffset = format.usableSize;
    for (int index = holeCount - 1; index >= -1; index--) {
      int holeOffset = index < 0 ? page.getContentStart() : (int) (holes[index] >>> 32);
      int sourceOffset = index < 0 ? holeOffset : holeOffset + (int) holes[index];
      targetOffset -= sourceEnd - sourceOffset;
      System.arraycopy(page.bytes, sourceOffset, target, targetOffset, sourceEnd - sourceOffset);
      sourceEnd = holeOffset;
    }
    return targetOffset;
  }

  /** Returns the offset after the copied pointers. */
  private int copyPointers(TreePage page, int start, int end, byte[] target, int targetOffset) {
    int size = (end - start) * TreeFormat.CELL_POINTER_SIZE;
    int sourceOffset = TreeFormat.getHeaderSize(true) + start * TreeFormat.CELL_POINTER_SIZE;
    System.arraycopy(page.bytes, sourceOffset, target, targetOffset, size);
    // A cell that has moved over one hole is still before the next.
    for (int index = 0; index < holeCount; index++) {
      int holeOffset = (int) (holes[index] >>> 32);
      int holeSize = (int) holes[index];
      for (int offset = targetOffset; offset < targetOffset + size; offset += 2) {
        int pointer = BigEndian.readUnsignedShort(target, offset);
        BigEndian.writeShort(target, offset, pointer + (holeSize & ((pointer - holeOffset) >> 31)));
      }
    }
    return targetOffset + size;
  }
}
