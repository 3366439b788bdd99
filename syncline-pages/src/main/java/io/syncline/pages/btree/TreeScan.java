package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one B-tree in the store's present snapshot. After the store has moved on, it tells
 * which entries differ by comparing the two versions of the pages that clients have written.
 */
public final class TreeScan {
  /** The entries of changed pages are compared on the heap and under the write lock. */
  private static final int MAX_CHANGED_SIZE = 32 << 20;

  private final Tree tree;
  private final BitSet treePages = new BitSet();
  private final Map<Integer, int[]> childrenByPage = new HashMap<>();
  private final Map<Integer, int[]> overflowPagesByPage = new ConcurrentHashMap<>();

  /** The pages with entries: an index's interior pages, and then the leaves in key order. */
  private final int[] entryPages;

  /** Receives an entry's record, which is valid during the call. An index has no rowids. */
  public interface EntryVisitor {
    void visitEntry(long rowid, byte[] source, int offset, int size);
  }

  private record Entry(long rowid, ByteBuffer record) {}

  /** Reads the interior pages of {@code tree}. */
  public TreeScan(Tree tree) {
    this(tree, Map.of());
  }

  private TreeScan(Tree tree, Map<Integer, int[]> knownChildren) {
    this.tree = tree;
    TreePage page = new TreePage(tree.store, tree.format);
    IntList pages = new IntList();
    int[] level = {tree.rootPageNumber};
    while (level.length > 0) {
      page.loadPage(level[0]);
      boolean isLeafLevel = page.isLeaf;
      IntList nextLevel = new IntList();
      for (int pageNumber : level) {
        addTreePage(pageNumber);
        if (!isLeafLevel) {
          int[] known = knownChildren.get(pageNumber);
          int[] children = known != null ? known : readChildren(pageNumber, page);
          childrenByPage.put(pageNumber, children);
          nextLevel.addValues(children);
        }
      }
      if (isLeafLevel || !tree.format.isTable) {
        pages.addValues(level);
      }
      level = nextLevel.toArray();
    }
    entryPages = pages.toArray();
  }

  public int getPageCount() {
    return entryPages.length;
  }

  /** Visits the pages from {@code start} to {@code end}, a table's in rowid order. Thread-safe. */
  public void scanEntries(int start, int end, EntryVisitor visitor) {
    TreePage page = new TreePage(tree.store, tree.format);
    IntList overflowPages = new IntList();
    for (int index = start; index < end; index++) {
      overflowPages.clearValues();
      visitPage(entryPages[index], page, overflowPages, visitor);
      if (overflowPages.getSize() > 0) {
        overflowPagesByPage.put(entryPages[index], overflowPages.toArray());
      }
    }
  }

  /**
   * Visits the scanned entries that the store no longer has, and then those that it has gained.
   *
   * @param scanned the snapshot of the scan
   * @param writtenPages the pages written since
   */
  public void visitChanges(
      PageSource scanned, BitSet writtenPages, EntryVisitor removals, EntryVisitor additions) {
    Map<Integer, int[]> knownChildren = new HashMap<>(childrenByPage);
    knownChildren.keySet().removeIf(writtenPages::get);
    TreeScan present = new TreeScan(tree, knownChildren);
    // A page can leave the tree unwritten, and an entry can change only in an overflow page.
    BitSet unchangedPages = (BitSet) treePages.clone();
    unchangedPages.and(present.treePages);
    unchangedPages.andNot(writtenPages);
    overflowPagesByPage.forEach(
        (pageNumber, overflowPages) -> {
          for (int overflowPage : overflowPages) {
            if (writtenPages.get(overflowPage)) {
              unchangedPages.clear(pageNumber);
            }
          }
        });
    Set<Entry> oldEntries = readEntries(scanned, unchangedPages);
    Set<Entry> newEntries = present.readEntries(tree.store, unchangedPages);
    visitDifference(oldEntries, newEntries, removals);
    visitDifference(newEntries, oldEntries, additions);
  }

  private static void visitDifference(
      Set<Entry> entries, Set<Entry> excluded, EntryVisitor visitor) {
    for (Entry entry : entries) {
      if (!excluded.contains(entry)) {
        byte[] record = new byte[entry.record().remaining()];
        entry.record().get(0, record);
        visitor.visitEntry(entry.rowid(), record, 0, record.length);
      }
    }
  }

  private Set<Entry> readEntries(PageSource source, BitSet skippedPages) {
    Set<Entry> entries = new LinkedHashSet<>();
    long[] totalSize = {0};
    EntryVisitor collector =
        (rowid, bytes, offset, size) -> {
          totalSize[0] += size;
          if (totalSize[0] > MAX_CHANGED_SIZE || entries.size() > MAX_CHANGED_SIZE / 128) {
            throw new PageWriteAbortedException("clients changed too much of a copied table");
          }
          entries.add(
              new Entry(rowid, ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + size))));
        };
    TreePage page = new TreePage(source, tree.format);
    for (int pageNumber : entryPages) {
      if (!skippedPages.get(pageNumber)) {
        visitPage(pageNumber, page, null, collector);
      }
    }
    return entries;
  }

  private void visitPage(
      int pageNumber, TreePage page, @Nullable IntList overflowPages, EntryVisitor visitor) {
    page.loadPage(pageNumber);
    if (!page.isLeaf && !childrenByPage.containsKey(pageNumber)) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "leaves differ in depth");
    }
    for (int cellIndex = 0; cellIndex < page.cellCount; cellIndex++) {
      int cellOffset = page.getCellOffset(cellIndex);
      long rowid = tree.format.isTable ? page.getRowid(cellOffset) : 0;
      int size = page.getPayloadSize(cellOffset);
      if (size <= tree.format.maxLocalSize) {
        visitor.visitEntry(rowid, page.bytes, page.getPayloadOffset(cellOffset), size);
      } else {
        visitor.visitEntry(rowid, page.readPayload(cellOffset, overflowPages), 0, size);
      }
    }
  }

  private void addTreePage(int pageNumber) {
    if (pageNumber > tree.store.getPageCount() || treePages.get(pageNumber)) {
      throw PageWriteAbortedException.ofCorruptPage(
          pageNumber, "it is missing or referenced twice");
    }
    treePages.set(pageNumber);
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
}
