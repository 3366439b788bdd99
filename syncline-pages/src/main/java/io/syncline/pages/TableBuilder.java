package io.syncline.pages;

import io.syncline.pages.btree.EntrySorter;
import io.syncline.pages.btree.KeyOrder;
import io.syncline.pages.btree.LeafSegment;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.SortBuffer;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeBuilder;
import io.syncline.pages.btree.TreeScan;
import io.syncline.pages.file.PageStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Builds the target of a {@link TableCopy} and its indexes from one parallel scan of the source.
 * The rows of a WITHOUT ROWID table are sorted like the entries of an index.
 */
final class TableBuilder implements AutoCloseable {
  /** Gives each thread 6 MB of unsorted entries with the default size of a task. */
  private static final long SORT_BYTES_PER_RANGE_UNIT = 3 << 10;

  private final TableLayout source;
  private final TableLayout target;
  private final TableCopy copy;
  private final PageStore store;

  /** Those of the indexes, and then that of a WITHOUT ROWID table. */
  private final List<SortedTree> sortedTrees = new ArrayList<>();

  private record SortedTree(Tree tree, EntrySorter sorter) {}

  TableBuilder(TableLayout source, TableLayout target, TableCopy copy, PageStore store) {
    this.source = source;
    this.target = target;
    this.copy = copy;
    this.store = store;
  }

  /** Returns the scan of the source. The names of temporary files start with {@code sortPath}. */
  TreeScan buildTable(TaskPool tasks, Path sortPath) {
    target.indexes.forEach(
        index -> addSortedTree(index.rootPageNumber(), index.keyOrder(), sortPath));
    if (target.tableOrder != null) {
      addSortedTree(
          target.rootPageNumber, target.tableOrder.limitFields(target.keySlots.length), sortPath);
    }
    TreeScan scan = new TreeScan(new Tree(store, source.rootPageNumber, source.tableOrder));
    TreeBuilder rowBuilder =
        new TreeBuilder(new Tree(store, target.rootPageNumber, target.tableOrder));
    Queue<RowCopier> idleCopiers = new ConcurrentLinkedQueue<>();
    tasks.runRanges(
        scan.getPageCount(),
        Math.max(1, tasks.getRangeSize() / 2),
        (start, end) -> {
          RowCopier copier =
              Objects.requireNonNullElseGet(
                  idleCopiers.poll(),
                  () -> new RowCopier(SORT_BYTES_PER_RANGE_UNIT * tasks.getRangeSize()));
          LeafSegment segment = target.tableOrder == null ? rowBuilder.startSegment(start) : null;
          copier.segment = segment;
          scan.scanEntries(start, end, copier);
          if (segment != null) {
            segment.finishSegment(end - start == scan.getPageCount());
          }

          idleCopiers.add(copier);
        });
    tasks.runRanges(idleCopiers.size(), 1, (start, end) -> idleCopiers.remove().storeRuns());
    rowBuilder.finishTree();
    tasks.runRanges(
        sortedTrees.size(),
        1,
        (start, end) ->
            sortedTrees.get(start).sorter().buildTree(sortedTrees.get(start).tree(), tasks));
    return scan;
  }

  private void addSortedTree(int rootPageNumber, KeyOrder order, Path sortPath) {
    Path file = Path.of(sortPath.toString() + sortedTrees.size());
    sortedTrees.add(
        new SortedTree(new Tree(store, rootPageNumber, order), new EntrySorter(file, order)));
  }

  /** Copies the rows of one range of pages at a time. */
  private final class RowCopier implements TreeScan.EntryVisitor {
    @Nullable LeafSegment segment;
    private final CopiedRow row = new CopiedRow(source, target, copy);
    private final RecordBuilder builder = new RecordBuilder();
    private final IndexLayout[] indexes = target.indexes.toArray(IndexLayout[]::new);
    private final SortBuffer[] buffers =
        sortedTrees.stream()
            .map(sorted -> sorted.sorter().createBuffer())
            .toArray(SortBuffer[]::new);
    private final long maxHeapSize;

    RowCopier(long maxHeapSize) {
      this.maxHeapSize = maxHeapSize;
    }

    @Override
    public void visitEntry(long rowid, byte[] bytes, int offset, int size) {
      row.loadSource(rowid, bytes, offset, size);
      row.addFields(builder);
      long heapSize = 0;
      if (segment == null) {
        heapSize += addEntry(buffers[indexes.length]);
      } else {
        int recordSize = builder.buildRecordInBuffer();
        segment.addEntry(rowid, builder.getBuffer(), 0, recordSize);
      }
      for (int position = 0; position < indexes.length; position++) {
        if (row.addIndexFields(indexes[position], builder)) {
          heapSize += addEntry(buffers[position]);
        }
      }
      if (heapSize > maxHeapSize) {
        storeRuns();
      }
    }

    /** Returns the buffer's new size. */
    private long addEntry(SortBuffer buffer) {
      int size = builder.buildRecordInBuffer();
      buffer.addEntry(builder.getBuffer(), size);
      return buffer.getHeapSize();
    }

    void storeRuns() {
      for (int position = 0; position < buffers.length; position++) {
        sortedTrees.get(position).sorter().addRun(buffers[position]);
      }
    }
  }

  @Override
  public void close() {
    sortedTrees.forEach(sorted -> sorted.sorter().close());
  }
}
