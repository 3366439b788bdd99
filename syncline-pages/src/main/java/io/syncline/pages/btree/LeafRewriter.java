package io.syncline.pages.btree;

import io.syncline.pages.btree.TreeCursor.Separator;
import io.syncline.pages.file.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves edits against the leaves, and against the entries in an index's interior pages. */
final class LeafRewriter<E extends TreeEdit> extends LevelRewriter {
  private final List<E> edits;
  private final EditResolver<E> resolver;
  private final LeafPacker<E> packer;
  private final LeafPatch patch;
  private final IntList overflowPages = new IntList();

  /** The range of {@link #edits} that the current rewrite covers. */
  private int editStart;

  private int editEnd;

  /** The index after the edits of the page that was added last. */
  private int pageEditEnd;

  private @Nullable Separator upperSeparator;

  LeafRewriter(
      Tree tree,
      PageOwners owners,
      Runnable discardListener,
      List<E> edits,
      EditResolver<E> resolver,
      boolean isExclusive) {
    super(tree, owners, discardListener, /* isLeaf= */ true, isExclusive);
    this.edits = edits;
    this.resolver = resolver;
    patch = new LeafPatch(tree.format);
    packer = new LeafPacker<>(tree, owners, discardListener, edits, resolver);
  }

  /** Plans the unplanned edits from {@code start} to {@code end}. */
  void planEdits(int start, int end) {
    int index = start;
    while (index < end) {
      Rewrite rewrite = edits.get(index).findLeafRewrite();
      if (rewrite != null) {
        index += rewrite.hasEditsAt(edits, index) ? rewrite.editCount : 1;
        continue;
      }
      TreeNode leaf = cursor.seekLeaf(edits.get(index));
      editStart = index;
      selectEdits(leaf, Side.FIRST);
      TreePage page = tryStartRewrite(leaf);
      if (page != null) {
        rewriteLeaf(leaf, page);
      }
      index = Math.max(index + 1, editEnd);
    }
  }

  private void rewriteLeaf(TreeNode leaf, TreePage page) {
    if (editEnd - editStart > LeafPatch.MAX_CHANGE_COUNT
        || leaf.parent == null
        || !page.isCompact()) {
      mergeEdits(page, editStart, upperSeparator == null);
    } else {
      collectPatch(page);
      if (patch.getCellCount() > 0
          && patch.getSpace() <= tree.format.getCapacity(true)
          && !shouldBalance(patch.getSpace())
          && !isUpperSeparatorEdited()) {
        output.writePatchedLeaf(patch, page);
        output.getRewrite().setNodes(leaf);
        linkInputs(output.finishRewrite());
        return;
      }
      patch.addCellsTo(page, cells);
    }
    finishOrAbandonRewrite();
  }

  private void collectPatch(TreePage page) {
    patch.startPatch(page);
    int cellIndex = 0;
    for (int editIndex = editStart; editIndex < editEnd; editIndex++) {
      E edit = edits.get(editIndex);
      cellIndex = cursor.searchCells(edit, page, cellIndex);
      int cellOffset = cellIndex < page.cellCount ? page.getCellOffset(cellIndex) : 0;
      if (cellOffset != 0 && cursor.compareKey(edit, page, cellOffset) == 0) {
        patch.addChange(page, cellIndex++, true, resolveStoredEntry(edit, page, cellOffset));
      } else {
        isAppend |= cellOffset == 0 && upperSeparator == null;
        patch.addChange(page, cellIndex, false, packer.resolveAbsentEntry(edit, output));
      }
    }
  }

  @Override
  void addPageCells(TreeNode node, TreePage page, Side side) {
    int start = selectEdits(node, side);
    mergeEdits(page, start, side != Side.LEFT && upperSeparator == null);
  }

  /** Adds the edits of {@code node} to the rewrite's range, and returns the index of the first. */
  private int selectEdits(TreeNode node, Side side) {
    Separator separator = cursor.findUpperSeparator(node);
    if (side != Side.RIGHT) {
      editStart = findEditStart(editStart, cursor.findLowerSeparator(node));
    }
    int start = side == Side.RIGHT ? editEnd : editStart;
    pageEditEnd = findEditEnd(start, separator);
    if (side != Side.LEFT) {
      editEnd = pageEditEnd;
      upperSeparator = separator;
    }
    return start;
  }

  /** Appends the cells of {@code page}, merged with its edits from {@code start} on. */
  private void mergeEdits(TreePage page, int start, boolean isLastLeaf) {
    int cellIndex = 0;
    int editIndex = start;
    while (editIndex < pageEditEnd) {
      E edit = edits.get(editIndex);
      int nextCellIndex = cursor.searchCells(edit, page, cellIndex);
      cells.addLeafCells(page, cellIndex, nextCellIndex);
      cellIndex = nextCellIndex;
      int insertEnd = pageEditEnd;
      if (cellIndex < page.cellCount) {
        insertEnd = searchEdits(editIndex, pageEditEnd, page, page.getCellOffset(cellIndex), 0);
      } else {
        isAppend |= isLastLeaf;
      }
      if (insertEnd == editIndex) {
        cells.addCell(resolveStoredEntry(edit, page, page.getCellOffset(cellIndex++)));
        editIndex++;
      } else {
        hasPackedLeaves |= packer.addAbsentEntries(editIndex, insertEnd, cells, output);
        editIndex = insertEnd;
      }
    }
    cells.addLeafCells(page, cellIndex, page.cellCount);
  }

  @Override
  void addSeparator(Separator separator, Side side) {
    int editIndex = side == Side.RIGHT ? editEnd : pageEditEnd;
    if (isEditOf(editIndex, separator)) {
      cells.addCell(
          resolveStoredEntry(edits.get(editIndex), separator.page(), separator.cellOffset()));
      editEnd = Math.max(editEnd, editIndex + 1);
    } else if (!tree.format.isTable) {
      cells.addStoredCell(separator.page(), separator.cellOffset(), 0);
    }
  }

  @Override
  boolean isUpperSeparatorEdited() {
    return upperSeparator != null && isEditOf(editEnd, upperSeparator);
  }

  @Override
  void linkInputs(Rewrite rewrite) {
    rewrite.setEdits(edits, editStart, editEnd);
  }

  private boolean isEditOf(int editIndex, Separator separator) {
    return !tree.format.isTable
        && editIndex < edits.size()
        && cursor.compareKey(edits.get(editIndex), separator) == 0;
  }

  /** Returns the cell that replaces a stored one, or null if it is deleted. */
  private byte @Nullable [] resolveStoredEntry(E edit, TreePage page, int cellOffset) {
    owners.discardRewrite(edit.rewrite);
    edit.rewrite = output.getRewrite();
    int cellSize = page.getCellSize(cellOffset);
    int payloadSize = page.getPayloadSize(cellOffset);
    byte[] source = page.bytes;
    int offset = page.getPayloadOffset(cellOffset);
    overflowPages.clearValues();
    if (payloadSize > tree.format.maxLocalSize) {
      source = page.readPayload(cellOffset, overflowPages);
      offset = 0;
    }
    // btreeOverwriteContent can change an entry by writing only an overflow page.
    for (int index = 0; index < overflowPages.getSize(); index++) {
      output.claimPage(overflowPages.getValue(index));
    }
    byte[] payload = resolver.resolveStoredEntry(edit, source, offset, payloadSize);
    if (payload == null) {
      hasRemovedCells = true;
      for (int index = 0; index < overflowPages.getSize(); index++) {
        output.addSparePage(overflowPages.getValue(index));
      }
      return null;
    } else if (payload == source) {
      return Arrays.copyOfRange(page.bytes, cellOffset, cellOffset + cellSize);
    }
    byte[] cell = output.createCell(edit, payload, source, overflowPages);
    hasRemovedCells |= cell.length < cellSize;
    return cell;
  }

  /** Returns the first edit after {@code lowerSeparator}, which is at most {@code index}. */
  private int findEditStart(int index, @Nullable Separator lowerSeparator) {
    if (lowerSeparator == null) {
      return 0;
    } else if (index == 0 || cursor.compareKey(edits.get(index - 1), lowerSeparator) <= 0) {
      return index;
    }
    return searchEdits(0, index, lowerSeparator.page(), lowerSeparator.cellOffset(), 1);
  }

  /** Returns the first edit from {@code start} on that is not in the leaf before the separator. */
  private int findEditEnd(int start, @Nullable Separator separator) {
    int minOrder = tree.format.isTable ? 1 : 0;
    return separator == null
        ? edits.size()
        : searchEdits(start, edits.size(), separator.page(), separator.cellOffset(), minOrder);
  }

  /** Returns the first edit that compares at least {@code minOrder} to a cell, by galloping. */
  private int searchEdits(int start, int end, TreePage page, int cellOffset, int minOrder) {
    int low = start;
    int high = end;
    while (low < high) {
      int probe = Math.min(low + (low - start) / 2, (low + high) >>> 1);
      if (cursor.compareKey(edits.get(probe), page, cellOffset) < minOrder) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low;
  }
}
