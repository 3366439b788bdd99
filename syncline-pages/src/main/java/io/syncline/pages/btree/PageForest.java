package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageStore;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pages of several B-trees of one store. When the store's snapshot advances, only the pages
 * that have changed are read again. Not thread-safe.
 */
public final class PageForest {
  private static final int[] NO_REFERENCES = new int[0];

  private final PageStore store;
  private final TaskPool tasks;
  private final BitSet pages = new BitSet();
  private final Map<Integer, IntList> pagesByRoot = new HashMap<>();
  private final Set<Integer> staleRoots = new TreeSet<>();

  /** By page: its children, and its overflow pages negated. Null if the page must be read. */
  private int[] @Nullable [] references = new int[0][];

  /** By page: the page that refers to it, or 0 for a root. */
  private int[] parents = new int[0];

  /** Receives each page that is read, on any thread. */
  interface PageVisitor {
    /** May change {@code page}, which has a page number at each of {@code pointerOffsets}. */
    void visitPage(int pageNumber, byte[] page, IntList pointerOffsets);
  }

  public PageForest(PageStore store, TaskPool tasks) {
    this.store = store;
    this.tasks = tasks;
  }

  /** Adds a tree, which the next update reads. Idempotent. */
  public void addTree(int rootPageNumber) {
    if (pagesByRoot.putIfAbsent(rootPageNumber, new IntList()) == null) {
      staleRoots.add(rootPageNumber);
    }
  }

  /**
   * Makes the next update read {@code changedPages} and their ancestors. Returns the roots that
   * this adds.
   */
  public Set<Integer> invalidatePages(BitSet changedPages) {
    Set<Integer> roots = new HashSet<>();
    changedPages.stream()
        .filter(pages::get)
        .forEach(
            pageNumber -> {
              // An overflow page is read by way of its cell, so the whole path is read again.
              for (int number = pageNumber;
                  number != 0 && references[number] != null;
                  number = parents[number]) {
                references[number] = null;
                if (parents[number] == 0) {
                  roots.add(number);
                }
              }
            });
    staleRoots.addAll(roots);
    return roots;
  }

  /** Reads the new and the invalidated pages, and returns those that have left the forest. */
  public BitSet updateTrees() {
    return updateTrees((pageNumber, page, pointerOffsets) -> {});
  }

  BitSet updateTrees(PageVisitor visitor) {
    if (parents.length <= store.getPageCount()) {
      int capacity = store.getPageCount() + store.getPageCount() / 32 + 1;
      parents = Arrays.copyOf(parents, capacity);
      references = Arrays.copyOf(references, capacity);
    }
    BitSet removedPages = new BitSet();
    for (int root : staleRoots) {
      IntList treePages = getTreePages(root);
      for (int index = 0; index < treePages.getSize(); index++) {
        removedPages.set(treePages.getValue(index));
      }
      treePages.clearValues();
    }
    pages.andNot(removedPages);
    staleRoots.forEach(root -> traverseTree(root, visitor));
    staleRoots.clear();
    removedPages.andNot(pages);
    removedPages.stream().forEach(pageNumber -> references[pageNumber] = null);
    return removedPages;
  }

  /** Returns the pages of all trees. The caller must not change the set. */
  BitSet getPages() {
    return pages;
  }

  private IntList getTreePages(int root) {
    return Objects.requireNonNull(pagesByRoot.get(root));
  }

  /** Reads one level at a time, in parallel. */
  private void traverseTree(int root, PageVisitor visitor) {
    IntList treePages = getTreePages(root);
    TreeFormat format = readFormat(root);
    claimPage(root, 0, treePages);
    for (int[] level = {root}; level.length > 0; ) {
      int[] unread = Arrays.stream(level).filter(number -> references[number] == null).toArray();
      tasks.runRanges(
          unread.length,
          (start, end) -> {
            PageReader reader = new PageReader(format, visitor);
            Arrays.stream(unread, start, end).forEach(reader::readTreePage);
          });
      IntList children = new IntList();
      for (int pageNumber : level) {
        claimReferences(pageNumber, treePages, children);
      }
      level = children.toArray();
    }
  }

  private TreeFormat readFormat(int root) {
    byte[] page = new byte[store.getPageSize()];
    store.readPage(root, page);
    TreeFormat table = new TreeFormat(true, page.length, store.getUsableSize());
    return page[0] == table.getPageType(true) || page[0] == table.getPageType(false)
        ? table
        : new TreeFormat(false, page.length, store.getUsableSize());
  }

  private void claimReferences(int pageNumber, IntList treePages, IntList children) {
    for (int reference : getReferences(pageNumber)) {
      claimPage(Math.abs(reference), pageNumber, treePages);
      if (reference > 0) {
        children.addValue(reference);
        continue;
      }
      for (int previous = -reference; getReferences(previous).length > 0; ) {
        int next = -getReferences(previous)[0];
        claimPage(next, previous, treePages);
        previous = next;
      }
    }
  }

  private int[] getReferences(int pageNumber) {
    int[] known = references[pageNumber];
    if (known == null) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "it has two page types");
    }
    return known;
  }

  private void claimPage(int pageNumber, int parent, IntList treePages) {
    if (pageNumber < 2 || pageNumber > store.getPageCount() || pages.get(pageNumber)) {
      throw PageWriteAbortedException.ofCorruptPage(
          pageNumber, "it is referenced twice or is outside the database");
    }
    pages.set(pageNumber);
    parents[pageNumber] = parent;
    treePages.addValue(pageNumber);
  }

  /** The buffers of one task. */
  private final class PageReader {
    private final TreeFormat format;
    private final PageVisitor visitor;
    private final TreePage page;
    private final IntList pointerOffsets = new IntList();
    private final IntList pageReferences = new IntList();

    PageReader(TreeFormat format, PageVisitor visitor) {
      this.format = format;
      this.visitor = visitor;
      page = new TreePage(store, format);
    }

    void readTreePage(int pageNumber) {
      page.loadPage(pageNumber);
      for (int cellIndex = 0; cellIndex < page.cellCount; cellIndex++) {
        int offset = page.getCellOffset(cellIndex);
        if (!page.isLeaf) {
          addPointer(offset - TreeFormat.PAGE_NUMBER_SIZE, /* isOverflow= */ false);
        }
        if ((page.isLeaf || !format.isTable) && page.getPayloadSize(offset) > format.maxLocalSize) {
          addPointer(
              offset + page.getCellSize(offset) - TreeFormat.PAGE_NUMBER_SIZE,
              /* isOverflow= */ true);
        }
      }
      if (!page.isLeaf) {
        addPointer(TreeFormat.RIGHT_CHILD_OFFSET, /* isOverflow= */ false);
      }
      for (int reference : finishPage(pageNumber)) {
        if (reference < 0) {
          readOverflowChain(-reference);
        }
      }
    }

    private void readOverflowChain(int firstPageNumber) {
      int pageNumber = firstPageNumber;
      for (int count = 0; pageNumber > 0 && count < references.length; count++) {
        int[] next = references[pageNumber];
        if (next == null) {
          store.readPage(pageNumber, page.bytes);
          if (BigEndian.readInt(page.bytes, 0) != 0) {
            addPointer(0, /* isOverflow= */ true);
          }
          next = finishPage(pageNumber);
        }
        pageNumber = next.length == 0 ? 0 : -next[0];
      }
    }

    private void addPointer(int offset, boolean isOverflow) {
      int pageNumber = BigEndian.readInt(page.bytes, offset);
      if (pageNumber < 2 || pageNumber > store.getPageCount()) {
        throw PageWriteAbortedException.ofCorruptPage(pageNumber, "it is outside the database");
      }
      pointerOffsets.addValue(offset);
      pageReferences.addValue(isOverflow ? -pageNumber : pageNumber);
    }

    private int[] finishPage(int pageNumber) {
      int[] found = pageReferences.getSize() == 0 ? NO_REFERENCES : pageReferences.toArray();
      references[pageNumber] = found;
      visitor.visitPage(pageNumber, page.bytes, pointerOffsets);
      pointerOffsets.clearValues();
      pageReferences.clearValues();
      return found;
    }
  }
}
