package io.syncline.pages;

import io.syncline.pages.btree.EditCursor;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.EntryResolver;
import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.btree.PlannedTree;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.btree.TreeScan;
import io.syncline.pages.btree.TreeScan.EntryVisitor;
import io.syncline.pages.file.PageWriteAbortedException;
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
final class StreamingTableBuilder {
  /** Each range keeps a few pages on the heap until all have ended. */
  private static final int MAX_RANGE_COUNT = 256;

  private final TableLayout source;
  private final TableLayout target;
  private final TableCopy copy;
  private final StreamContext context;
  private final PlannedTree rows;

  /** Those of the indexes, and then that of a WITHOUT ROWID table. */
  private final List<SortedTree> sortedTrees = new ArrayList<>();

  /** The key of each edit is the whole entry. */
  private record SortedTree(PlannedTree tree, EditSet entries) {}

  StreamingTableBuilder(
      TableLayout source,
      TableLayout target,
      TableCopy copy,
      StreamContext context,
      PlannedPages pages) {
    this.source = source;
    this.target = target;
    this.copy = copy;
    this.context = context;
    for (IndexLayout index : target.indexes) {
      addSortedTree(
          new PlannedTree(
              pages, index.rootPageNumber(), index.keyOrder(), index.fieldSlots().length));
    }
    rows = new PlannedTree(pages, target.rootPageNumber, target.tableOrder, target.keySlots.length);
    if (target.tableOrder != null) {
      addSortedTree(rows);
    }
  }

  private void addSortedTree(PlannedTree tree) {
    sortedTrees.add(new SortedTree(tree, tree.createEditSet(context.space())));
  }

  /** Each task scans at least {@code minRangeSize} pages. Call it from a task. */
  void buildTable(TreeScan scan, int minRangeSize) {
    int rangeSize = Math.max(minRangeSize, scan.getPageCount() / MAX_RANGE_COUNT + 1);
    Queue<RowCopier> idleCopiers = new ConcurrentLinkedQueue<>();
    rows.fillTable(
        (scan.getPageCount() + rangeSize - 1) / rangeSize,
        (range, output) -> {
          RowCopier copier = Objects.requireNonNullElseGet(idleCopiers.poll(), RowCopier::new);
          scan.scanEntries(
              range * rangeSize,
              Math.min(scan.getPageCount(), (range + 1) * rangeSize),
              (rowid, bytes, offset, size) -> copier.copyRow(rowid, bytes, offset, size, output));
          idleCopiers.add(copier);
        });
    context
        .tasks()
        .runEach(List.copyOf(idleCopiers), copier -> copier.writers.forEach(EditSet.Writer::close));
    context
        .tasks()
        .runEach(
            sortedTrees,
            sorted -> {
              sorted.tree.checkEmpty();
              sorted.tree.applyEdits(sorted.entries, EntryInserter::new);
              sorted.entries.close();
            });
  }

  private final class EntryInserter implements EntryResolver {
    private byte[] payload = new byte[0];

    @Override
    public int resolveEntry(EditCursor edit, byte @Nullable [] stored, int offset, int size) {
      if (edit.getEditCount() > 1) {
        throw new PageWriteAbortedException("two rows have the same key in " + target.name);
      }
      payload = edit.getKey().getRecord();
      return edit.getKey().getRecordSize();
    }

    @Override
    public byte[] getPayload() {
      return payload;
    }
  }

  /** Copies the rows of one range of pages at a time. */
  private final class RowCopier {
    final List<EditSet.Writer> writers =
        sortedTrees.stream()
            .map(sorted -> sorted.entries.openWriter(context.bufferSize() / sortedTrees.size()))
            .toList();

    private final CopiedRow row = new CopiedRow(source, target, copy);
    private final RecordBuilder builder = new RecordBuilder();
    private final SearchKey key = new SearchKey();

    void copyRow(long rowid, byte[] bytes, int offset, int size, EntryVisitor output) {
      row.loadSource(rowid, bytes, offset, size);
      row.addFields(builder);
      if (target.tableOrder != null) {
        addEntry(target.indexes.size());
      } else {
        int recordSize = builder.buildRecordInBuffer();
        output.visitEntry(rowid, builder.getBuffer(), 0, recordSize);
      }
      for (int index = 0; index < target.indexes.size(); index++) {
        if (row.addIndexFields(target.indexes.get(index), builder)) {
          addEntry(index);
        }
      }
    }

    private void addEntry(int treeIndex) {
      int size = builder.buildRecordInBuffer();
      writers.get(treeIndex).addEdit(key.setRecord(builder.getBuffer(), size), key.getRecord(), 0);
    }
  }
}
