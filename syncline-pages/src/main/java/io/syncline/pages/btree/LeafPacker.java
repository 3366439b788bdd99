package io.syncline.pages.btree;

import io.syncline.pages.btree.Rewrite.Divider;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts consecutive entries that no stored entry separates. A long sequence becomes packed
 * leaves, which bounds memory and which later rewrites of the same leaf reuse. Not thread-safe.
 */
final class LeafPacker<E extends TreeEdit> {
  /** A sequence of packed leaves wastes about one page at its ends. */
  private static final int MIN_PACKED_PAGE_COUNT = 16;

  private final TreeFormat format;
  private final PageOwners owners;
  private final List<E> edits;
  private final EditResolver<E> resolver;
  private final RewriteOutput packedOutput;
  private final CellList packedCells;

  /** The resolved edit that did not fit into the last packed leaf. */
  private @Nullable E surplusEdit;

  private byte @Nullable [] surplusPayload;

  /** The index before which no further packed leaf can be filled. */
  private int unpackedEnd;

  LeafPacker(
      Tree tree,
      PageOwners owners,
      Runnable discardListener,
      List<E> edits,
      EditResolver<E> resolver) {
    format = tree.format;
    this.owners = owners;
    this.edits = edits;
    this.resolver = resolver;
    packedOutput = new RewriteOutput(tree, owners, discardListener);
    packedCells = new CellList(format, true);
  }

  /** Appends the edits from start to end to {@code cells}, and returns whether any are packed. */
  boolean addAbsentEntries(int start, int end, CellList cells, RewriteOutput output) {
    long capacity = format.getCapacity(true);
    int packedCount = 0;
    int lastPackedStart = start;
    long unpackedSpace = 0;
    int unpackedCount = 0;
    unpackedEnd = start;
    int index = start;
    while (index < end) {
      Rewrite packed = null;
      if (end - index > 1 && cells.canEndPage()) {
        long minSpace = capacity * (packedCount > 0 ? 2 : MIN_PACKED_PAGE_COUNT);
        packed = findReusableLeaf(index, end);
        if (packed == null
            && index >= unpackedEnd
            && unpackedSpace * (end - index) > minSpace * unpackedCount) {
          packed = tryPackLeaf(index, end);
        }
      }
      if (packed == null) {
        byte[] cell = resolveAbsentEntry(edits.get(index++), output);
        cells.addCell(cell);
        unpackedSpace += cell == null ? 0 : cell.length;
        unpackedCount++;
      } else {
        packed.parent = output.getRewrite();
        cells.addDivider(packed.dividers.get(0));
        packedCount++;
        lastPackedStart = index;
        index += packed.editCount;
      }
    }
    if (packedCount > 0 && cells.isPackedLeaf(cells.getCount() - 1)) {
      unpackLastLeaf(lastPackedStart, cells, output);
      packedCount--;
    }
    return packedCount > 0;
  }

  /** The last page of a rewrite needs cells of its own, because it keeps an old page's number. */
  private void unpackLastLeaf(int start, CellList cells, RewriteOutput output) {
    Rewrite packed = edits.get(start).rewrite;
    if (packed == null) {
      throw new IllegalStateException("no packed leaf at editIndex=" + start);
    }
    packed.parent = null;
    cells.removeLastCell();
    for (E edit : edits.subList(start, start + packed.editCount)) {
      cells.addCell(resolveAbsentEntry(edit, output));
    }
  }

  private @Nullable Rewrite findReusableLeaf(int index, int end) {
    Rewrite rewrite = edits.get(index).rewrite;
    return rewrite != null
            && !rewrite.isDiscarded
            && rewrite.isPackedLeaf()
            && index + rewrite.editCount <= end
            && rewrite.hasEditsAt(edits, index)
        ? rewrite
        : null;
  }

  /** Returns null if the edits end, or reach a reusable leaf, before they fill a page. */
  private @Nullable Rewrite tryPackLeaf(int start, int end) {
    packedCells.clearCells();
    int index = start;
    for (; index < end && findReusableLeaf(index, end) == null; index++) {
      E edit = edits.get(index);
      byte[] payload = resolveEdit(edit);
      if (payload != null
          && packedCells.getTotalSpace()
                  + TreeFormat.getCellSpace(
                      format.getCellSize(edit.sortPrefix, payload.length), true)
              > format.getCapacity(true)) {
        return finishLeaf(start, index, payload);
      }
      packedCells.addCell(createCell(edit, payload, packedOutput));
    }
    unpackedEnd = index;
    packedOutput.abandonRewrite();
    return null;
  }

  private Rewrite finishLeaf(int start, int surplusIndex, byte[] payload) {
    int cellCount = packedCells.getCount();
    int end = surplusIndex;
    if (format.isTable) {
      surplusEdit = edits.get(surplusIndex);
      surplusPayload = payload;
    } else {
      packedCells.addCell(createCell(edits.get(end++), payload, packedOutput));
    }
    int pageNumber = packedOutput.takePage();
    packedOutput.writePage(packedCells, 0, cellCount, pageNumber);
    Rewrite packed = packedOutput.finishRewrite();
    packed.setEdits(edits, start, end);
    packed.dividers =
        List.of(new Divider(pageNumber, packedCells.createSeparator(packedCells.getCount() - 1)));
    return packed;
  }

  /** Returns the cell to insert, if any. */
  byte @Nullable [] resolveAbsentEntry(E edit, RewriteOutput output) {
    return createCell(edit, resolveEdit(edit), output);
  }

  private byte @Nullable [] createCell(E edit, byte @Nullable [] payload, RewriteOutput output) {
    edit.rewrite = output.getRewrite();
    return payload == null ? null : output.createCell(edit, payload);
  }

  private byte @Nullable [] resolveEdit(E edit) {
    if (edit == surplusEdit) {
      surplusEdit = null;
      return surplusPayload;
    }
    owners.discardRewrite(edit.rewrite);
    return resolver.resolveAbsentEntry(edit);
  }
}
