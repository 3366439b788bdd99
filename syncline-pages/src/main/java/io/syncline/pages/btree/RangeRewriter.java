package io.syncline.pages.btree;

import io.syncline.pages.file.PageMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies the edits of one key range of a B-tree in one ascending pass. Not thread-safe.
 *
 * <p>It patches a leaf in place if it can. Otherwise it <em>opens</em> the leaf and its ancestors:
 * it releases their pages, and passes their cells and their other subtrees to a {@link TreeWriter}.
 * The pages at the ends of the range are always opened, and only their part of the range is passed.
 * An index's separator counts as the last entry of the leaf before it.
 */
final class RangeRewriter {
  private static final byte[] NO_BOUND = new byte[0];

  private final PlannedTree tree;
  private final TreeReader reader;
  private final TreeFormat format;
  private final PagePool pool;
  private final TreeWriter writer;
  private final @Nullable PageMap overflowOwners;
  private final EditCursor edits;
  private final SearchKey key;
  private final EntryResolver resolver;
  private final LeafChanges changes;
  private final byte[] output;
  private final Node[] path = new Node[TreeReader.MAX_DEPTH];
  private boolean hasEdit;
  private @Nullable SearchKey startKey;
  private @Nullable SearchKey endKey;

  /** A page on the path from the root to the present leaf. */
  private static final class Node {
    final TreePage page;

    /** The cell that follows the subtree, or null at the end of the tree. */
    @Nullable TreePage boundPage;

    int boundOffset;

    /** Whether the subtree continues in the previous range; in the next range. */
    boolean isStart;

    boolean isEnd;
    boolean isOpen;

    /** The first child or cell of the range that the writer does not have. */
    int nextIndex;

    /** The child on the path. */
    int childIndex;

    Node(TreePage page) {
      this.page = page;
    }
  }

  RangeRewriter(
      PlannedTree tree,
      TreeReader reader,
      @Nullable PageMap overflowOwners,
      EditCursor edits,
      EntryResolver resolver) {
    this.tree = tree;
    this.reader = reader;
    this.overflowOwners = overflowOwners;
    this.edits = edits;
    this.resolver = resolver;
    key = edits.key;
    format = reader.format;
    pool = new PagePool(tree.pages);
    writer = new TreeWriter(tree.pages, pool, format);
    changes = new LeafChanges(format);
    output = new byte[format.pageSize];
  }

  /**
   * Returns the entries from {@code start} to {@code end}, exclusive, or null if the root stays as
   * it is. A null key is no bound.
   */
  @Nullable TreeWriter rewriteRange(@Nullable SearchKey start, @Nullable SearchKey end) {
    startKey = start;
    endKey = end;
    hasEdit = edits.advance();
    Node root = enterPage(0, reader.rootPageNumber, start != null, end != null);
    visitPage(0);
    pool.returnAllPages();
    return root.isOpen ? writer : null;
  }

  private Node enterPage(int depth, int pageNumber, boolean isStart, boolean isEnd) {
    TreePage page = reader.loadPage(depth, pageNumber);
    if (path[depth] == null) {
      path[depth] = new Node(page);
    }
    Node node = path[depth];
    node.isStart = isStart;
    node.isEnd = isEnd;
    node.isOpen = false;
    node.nextIndex = isStart ? searchPage(startKey, page) : 0;
    return node;
  }

  private int searchPage(@Nullable SearchKey rangeKey, TreePage page) {
    return rangeKey == null ? 0 : reader.searchCells(rangeKey, page, 0, page.cellCount);
  }

  private void visitPage(int depth) {
    Node node = path[depth];
    TreePage page = node.page;
    int endIndex = node.isEnd ? searchPage(endKey, page) : page.cellCount;
    if (page.isLeaf) {
      visitLeaf(depth, endIndex);
      return;
    }
    int startIndex = node.nextIndex;
    for (int index = startIndex; index <= endIndex; index++) {
      index = hasEdit ? reader.searchNearbyCells(key, page, index) : endIndex;
      boolean isEnd = node.isEnd && index == endIndex;
      if (!isEnd && (!hasEdit || (index == page.cellCount && compareWithBound(node) > 0))) {
        break;
      }
      node.childIndex = index;
      Node child =
          enterPage(depth + 1, page.getChild(index), node.isStart && index == startIndex, isEnd);
      child.boundPage = index < page.cellCount ? page : node.boundPage;
      child.boundOffset = index < page.cellCount ? page.getCellOffset(index) : node.boundOffset;
      visitPage(depth + 1);
    }
    if (node.isOpen) {
      passChildren(depth, endIndex + 1);
    }
  }

  private int compareWithBound(Node node) {
    return node.boundPage == null ? -1 : reader.compareKey(key, node.boundPage, node.boundOffset);
  }

  private void visitLeaf(int depth, int endIndex) {
    Node node = path[depth];
    TreePage leaf = node.page;
    changes.clearChanges();
    boolean hasSeparator = !format.isTable && !node.isEnd;
    for (int index = node.nextIndex; hasEdit; hasEdit = edits.advance()) {
      index = reader.searchNearbyCells(key, leaf, index);
      int order =
          index < leaf.cellCount
              ? reader.compareKey(key, leaf, leaf.getCellOffset(index))
              : compareWithBound(node);
      if (order > 0) {
        break;
      } else if (order == 0 && index == leaf.cellCount && !format.isTable) {
        hasSeparator = !tryReplaceSeparator(depth);
        hasEdit = edits.advance();
        break;
      }
      boolean isStored = order == 0 && index < leaf.cellCount;
      int size = isStored ? resolveCell(leaf, leaf.getCellOffset(index)) : resolveAbsentCell();
      if (size != EntryResolver.KEEP) {
        changes.addChange(leaf, index, isStored, size);
      }
      index += isStored ? 1 : 0;
      if (changes.isFull()) {
        passChanges(depth);
      }
    }
    finishLeaf(depth, endIndex, hasSeparator);
  }

  private boolean tryReplaceSeparator(int depth) {
    Node node = path[depth];
    int offset = changes.getNewCellOffset();
    int size =
        node.boundPage == null ? EntryResolver.KEEP : resolveCell(node.boundPage, node.boundOffset);
    if (size == EntryResolver.KEEP) {
      return false;
    }
    passChanges(depth);
    writer.addLeafCells(node.page, node.nextIndex, node.page.cellCount);
    node.nextIndex = node.page.cellCount;
    if (size > 0) {
      writer.addLeafCell(changes.newCells, offset, size);
    }
    return true;
  }

  private void finishLeaf(int depth, int endIndex, boolean hasSeparator) {
    Node node = path[depth];
    if (!node.isOpen && !node.isStart && !node.isEnd) {
      if (changes.isEmpty()) {
        return;
      } else if (changes.canPatch(node.page)) {
        changes.formatPatch(node.page, output);
        tree.pages.writePage(node.page.pageNumber, output);
        return;
      }
    }
    passChanges(depth);
    writer.addLeafCells(node.page, node.nextIndex, endIndex);
    TreePage bound = node.boundPage;
    if (hasSeparator && bound == null) {
      writer.addLeafCell(NO_BOUND, 0, 0);
    } else if (hasSeparator && bound != null) {
      writer.addLeafCell(bound.bytes, node.boundOffset, bound.getCellSize(node.boundOffset));
    }
  }

  /** Opens the path to the leaf at {@code leafDepth}, and passes it up to its last change. */
  private void passChanges(int leafDepth) {
    Node leaf = path[leafDepth];
    for (int depth = 0; !leaf.isOpen; depth++) {
      Node node = path[depth];
      if (!node.isOpen && !node.isEnd && depth > 0) {
        pool.releasePage(node.page.pageNumber);
      }
      node.isOpen = true;
      if (depth < leafDepth) {
        passChildren(depth, node.childIndex);
        node.nextIndex = node.childIndex + 1;
      }
    }
    leaf.nextIndex = changes.moveCells(leaf.page, leaf.nextIndex, writer);
  }

  /** Passes the subtrees before the child at {@code endIndex}. */
  private void passChildren(int depth, int endIndex) {
    Node node = path[depth];
    TreePage page = node.page;
    int height = reader.getLeafDepth() - depth - 1;
    for (int index = node.nextIndex; index < endIndex; index++) {
      TreePage bound = index < page.cellCount ? page : node.boundPage;
      int offset = index < page.cellCount ? page.getCellOffset(index) : node.boundOffset;
      if (bound == null) {
        writer.addSubtree(page.getChild(index), height, NO_BOUND, 0, 0);
      } else {
        writer.addSubtree(
            page.getChild(index), height, bound.bytes, offset, bound.getCellSize(offset));
      }
    }
  }

  /** Returns KEEP, or the size of the new cell in {@link #changes}, which is 0 for a deletion. */
  private int resolveCell(TreePage page, int cellOffset) {
    int storedSize = page.getPayloadSize(cellOffset);
    if (storedSize <= format.maxLocalSize) {
      return createCell(
          resolver.resolveEntry(edits, page.bytes, page.getPayloadOffset(cellOffset), storedSize));
    }
    int size = resolver.resolveEntry(edits, reader.readPayload(page, cellOffset), 0, storedSize);
    if (overflowOwners != null) {
      overflowOwners.putValues(reader.overflowPages, page.pageNumber);
    }
    if (size != EntryResolver.KEEP) {
      pool.releasePages(reader.overflowPages);
    }
    return createCell(size);
  }

  private int resolveAbsentCell() {
    int size = resolver.resolveEntry(edits, null, 0, 0);
    return size < 0 ? EntryResolver.KEEP : createCell(size);
  }

  private int createCell(int payloadSize) {
    if (payloadSize < 0) {
      return payloadSize == EntryResolver.KEEP ? EntryResolver.KEEP : 0;
    }
    return tree.writeCell(
        key.rowid,
        resolver.getPayload(),
        0,
        payloadSize,
        changes.newCells,
        changes.getNewCellOffset(),
        pool);
  }
}
