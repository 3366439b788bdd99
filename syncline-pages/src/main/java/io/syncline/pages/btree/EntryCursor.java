package io.syncline.pages.btree;

import io.syncline.pages.file.PageMap;
import io.syncline.pages.file.PageStore;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and scans the entries of one version of a B-tree, which must not change while the cursor is
 * used. Ascending keys are fastest. Not thread-safe.
 */
public final class EntryCursor {
  private final TreeReader reader;
  private final @Nullable PageMap overflowOwners;

  /** By depth, the index of the cell or child on the path. */
  private final int[] indexes = new int[TreeReader.MAX_DEPTH];

  /** The depth of the present entry, or -1. */
  private int depth = -1;

  /**
   * Reads the snapshot. {@code payloadSizeCheck} runs before a payload is copied, and may throw.
   */
  public EntryCursor(
      PageStore store,
      int rootPageNumber,
      @Nullable KeyOrder keyOrder,
      IntConsumer payloadSizeCheck) {
    this(
        new TreeReader(
            store,
            new TreeFormat(keyOrder == null, store.getPageSize(), store.getUsableSize()),
            rootPageNumber,
            keyOrder,
            payloadSizeCheck),
        null);
  }

  /** {@code overflowOwners} learns the page with the cell of each overflow page that is read. */
  EntryCursor(TreeReader reader, @Nullable PageMap overflowOwners) {
    this.reader = reader;
    this.overflowOwners = overflowOwners;
  }

  /** Moves to the first entry that is at least {@code key}, and returns whether it is equal. */
  public boolean seekEntry(SearchKey key) {
    if (!trySeekInLeaf(key)) {
      TreePage page = reader.loadPage(0, reader.rootPageNumber);
      for (depth = 0; ; depth++) {
        indexes[depth] = reader.searchCells(key, page, 0, page.cellCount);
        if (page.isLeaf) {
          break;
        }
        page = reader.loadPage(depth + 1, page.getChild(indexes[depth]));
      }
      skipPageEnds();
    }
    return hasKey(key);
  }

  /** Succeeds for a key after the previous entry, up to the leaf's end or the present entry. */
  private boolean trySeekInLeaf(SearchKey key) {
    int leafDepth = reader.getLeafDepth();
    if (leafDepth < 0 || reader.getPage(leafDepth).cellCount == 0) {
      return false;
    }
    TreePage leaf = reader.getPage(leafDepth);
    int previousIndex = Math.max(0, indexes[leafDepth] - 1);
    if (reader.compareKey(key, leaf, leaf.getCellOffset(previousIndex)) <= 0) {
      return false;
    } else if (depth != leafDepth) {
      return depth < 0 || reader.compareKey(key, reader.getPage(depth), getCellOffset()) <= 0;
    } else if (reader.compareKey(key, leaf, leaf.getCellOffset(leaf.cellCount - 1)) > 0) {
      return false;
    }
    indexes[depth] = reader.searchNearbyCells(key, leaf, previousIndex + 1);
    return true;
  }

  /** Returns a copy of the payload of the first entry that has {@code key}, or null. */
  public byte @Nullable [] findPayload(SearchKey key) {
    return seekEntry(key) ? readPayload() : null;
  }

  /** Moves to the greatest entry, if there is one. */
  public void seekLastEntry() {
    TreePage page = reader.loadPage(0, reader.rootPageNumber);
    for (depth = 0; !page.isLeaf; depth++) {
      indexes[depth] = page.cellCount;
      page = reader.loadPage(depth + 1, page.getChild(page.cellCount));
    }
    indexes[depth] = page.cellCount - 1;
    depth = page.cellCount == 0 ? -1 : depth;
  }

  /** Moves past the present entry. */
  public void advance() {
    indexes[depth]++;
    descendToLeaf();
    skipPageEnds();
  }

  private void descendToLeaf() {
    for (TreePage page = reader.getPage(depth); !page.isLeaf; indexes[++depth] = 0) {
      page = reader.loadPage(depth + 1, page.getChild(indexes[depth]));
    }
  }

  /** An index's next entry is a separator, whereas a table's is in the next leaf. */
  private void skipPageEnds() {
    while (depth >= 0 && indexes[depth] == reader.getPage(depth).cellCount) {
      depth--;
    }
    if (depth >= 0 && depth != reader.getLeafDepth() && reader.format.isTable) {
      indexes[depth]++;
      descendToLeaf();
    }
  }

  public boolean hasEntry() {
    return depth >= 0;
  }

  /** Returns whether there is a present entry and it starts with {@code key}. */
  public boolean hasKey(SearchKey key) {
    return depth >= 0 && reader.compareKey(key, reader.getPage(depth), getCellOffset()) == 0;
  }

  public long getRowid() {
    return reader.getPage(depth).getRowid(getCellOffset());
  }

  /** Returns a copy of the present entry's payload. */
  public byte[] readPayload() {
    TreePage page = reader.getPage(depth);
    byte[] payload = reader.readPayload(page, getCellOffset());
    if (overflowOwners != null) {
      overflowOwners.putValues(reader.overflowPages, page.pageNumber);
    }
    return payload;
  }

  private int getCellOffset() {
    return reader.getPage(depth).getCellOffset(indexes[depth]);
  }
}
