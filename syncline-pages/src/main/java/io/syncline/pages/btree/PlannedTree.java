package io.syncline.pages.btree;

import io.syncline.pages.btree.EditSet.Range;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.sort.SortSpace;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One B-tree of a {@link PlannedPages}. It follows the snapshot until it is first edited. From then
 * on it is <em>detached</em>: it hides what clients commit to the tree, so its owner must apply
 * their changes, which {@link #visitChanges} reports. Used by one task at a time.
 */
public final class PlannedTree {
  final PlannedPages pages;
  final int rootPageNumber;
  final TreeFormat format;
  final @Nullable KeyOrder keyOrder;

  /** The order of the fields that identify an entry. */
  final @Nullable KeyOrder uniqueOrder;

  volatile boolean hasWrittenOverflow;
  private @Nullable TreeDiff diff;

  /** Receives the payloads of an entry that a client has changed. Null stands for no entry. */
  public interface ChangeVisitor {
    void visitChange(long rowid, byte @Nullable [] oldPayload, byte @Nullable [] newPayload);
  }

  /** Supplies the rows of {@link #fillTable}. */
  public interface RangeSource {
    void addRows(int rangeIndex, TreeScan.EntryVisitor output);
  }

  /** A table B-tree has no {@code keyOrder}. The first {@code keyFieldCount} fields are unique. */
  public PlannedTree(
      PlannedPages pages, int rootPageNumber, @Nullable KeyOrder keyOrder, int keyFieldCount) {
    this.pages = pages;
    this.rootPageNumber = rootPageNumber;
    this.keyOrder = keyOrder;
    uniqueOrder = keyOrder == null ? null : keyOrder.limitFields(keyFieldCount);
    format =
        new TreeFormat(keyOrder == null, pages.store.getPageSize(), pages.store.getUsableSize());
  }

  public boolean isDetached() {
    return diff != null;
  }

  public EditSet createEditSet(SortSpace space) {
    return new EditSet(space, uniqueOrder);
  }

  /** Opens the tree as it is planned. */
  public EntryCursor openPlannedCursor() {
    return new EntryCursor(openReader(isDetached() ? pages : pages.store), null);
  }

  /** Opens the present snapshot. A client's later change of an entry that it reads is reported. */
  public EntryCursor openSnapshotCursor() {
    return new EntryCursor(openReader(pages.store), pages.overflowOwners);
  }

  /** During a rebase, opens the snapshot on which the tree was last planned. */
  public EntryCursor openPreviousCursor() {
    return new EntryCursor(openReader(pages.getPreviousSnapshot()), null);
  }

  TreeReader openReader(PageSource source) {
    return new TreeReader(source, format, rootPageNumber, keyOrder, pages.tasks::reserveHeap);
  }

  /** During a rebase, visits in key order the entries that clients have changed. */
  public void visitChanges(ChangeVisitor visitor) {
    if (diff != null) {
      diff.visitChanges(visitor);
    }
  }

  /**
   * Applies {@code edits}, with one resolver for each key range. Only the first call has parallel
   * ranges, because they share pages, which only a snapshot keeps readable.
   */
  public void applyEdits(EditSet edits, Supplier<EntryResolver> resolvers) {
    if (edits.isEmpty()) {
      return;
    }
    boolean isFirst = diff == null;
    if (isFirst) {
      diff = pages.detachTree(this);
    }
    List<Range> ranges =
        isFirst ? edits.splitRanges(pages.tasks.getMinRangeSize()) : List.of(new Range(null, null));
    @Nullable TreeWriter[] results = new TreeWriter[ranges.size()];
    pages.tasks.runEach(
        results.length,
        index -> results[index] = rewriteRange(edits, ranges.get(index), isFirst, resolvers));

    joinRanges(results);
  }

  /** Fills an empty table B-tree from parallel ranges of ascending rowids, if any has a row. */
  public void fillTable(int rangeCount, RangeSource source) {
    checkEmpty();
    RowAppender[] appenders = new RowAppender[rangeCount];
    pages.tasks.runEach(
        rangeCount,
        range -> {
          appenders[range] = new RowAppender(this);
          source.addRows(range, appenders[range]);
          appenders[range].pool.returnAllPages();
        });
    List<RowAppender> filled = Arrays.stream(appenders).filter(range -> range.hasRows).toList();
    for (int index = 1; index < filled.size(); index++) {
      RowAppender.checkOrder(filled.get(index - 1).lastRowid, filled.get(index).firstRowid);
    }
    joinRanges(filled.stream().map(range -> range.writer).toArray(TreeWriter[]::new));
  }

  public void checkEmpty() {
    if (openReader(pages.store).loadPage(0, rootPageNumber).cellCount > 0) {
      throw new IllegalArgumentException("rootPageNumber=" + rootPageNumber + " has entries");
    }
  }

  /**
   * Writes a leaf cell at {@code start} of {@code cells}, and its overflow pages. Returns its size.
   */
  int writeCell(
      long rowid,
      byte[] payload,
      int payloadOffset,
      int size,
      byte[] cells,
      int start,
      PagePool pool) {
    int offset = Varints.writeValue(cells, start, size);
    if (format.isTable) {
      offset = Varints.writeValue(cells, offset, rowid);
    }
    int localSize = format.getLocalSize(size);
    System.arraycopy(payload, payloadOffset, cells, offset, localSize);
    offset += localSize;
    if (localSize < size) {
      hasWrittenOverflow = true;
      BigEndian.writeInt(
          cells,
          offset,
          pool.writeOverflowPages(
              format, payload, payloadOffset + localSize, payloadOffset + size));
      offset += TreeFormat.PAGE_NUMBER_SIZE;
    }
    return offset - start;
  }

  /** Writes the top of the tree, unless every range is null. */
  private void joinRanges(@Nullable TreeWriter[] results) {
    PagePool pool = new PagePool(pages);
    TreeWriter writer = null;
    for (TreeWriter range : results) {
      if (range != null) {
        writer = writer != null ? writer : new TreeWriter(pages, pool, format);
        writer.addContents(range);
      }
    }
    if (writer != null) {
      writer.finishTree(rootPageNumber);
    }
    pool.returnAllPages();
  }

  /** The bounds are sort keys, and the range in the tree starts at the first edit after each. */
  private @Nullable TreeWriter rewriteRange(
      EditSet edits, Range range, boolean readsSnapshot, Supplier<EntryResolver> resolvers) {
    byte[] startBound = range.start();
    byte[] endBound = range.end();
    SearchKey start = startBound == null ? null : findFirstKey(edits, startBound, endBound);
    if (startBound != null && start == null) {
      return null;
    }
    SearchKey end = endBound == null ? null : findFirstKey(edits, endBound, null);
    EntryResolver resolver = resolvers.get();
    TreeWriter writer =
        new RangeRewriter(
                this,
                openReader(readsSnapshot ? pages.store : pages),
                readsSnapshot ? pages.overflowOwners : null,
                edits.openCursor(range),
                resolver)
            .rewriteRange(start, end);
    resolver.close();
    return writer;
  }

  private static @Nullable SearchKey findFirstKey(
      EditSet edits, byte[] startBound, byte @Nullable [] endBound) {
    EditCursor cursor = new EditCursor(edits, startBound, endBound);
    return cursor.advance() ? cursor.key : null;
  }
}
