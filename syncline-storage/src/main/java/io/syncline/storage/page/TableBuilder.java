package io.syncline.storage.page;

import io.syncline.core.row.Value;
import io.syncline.storage.page.btree.RecordBuilder;
import io.syncline.storage.page.btree.SortEntry;
import io.syncline.storage.page.btree.TableLeaves;
import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.btree.Tree;
import io.syncline.storage.page.btree.TreeBuilder;
import io.syncline.storage.page.file.PageStore;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Builds the target of a {@link TableCopy} and its indexes from one parallel scan of the source.
 */
final class TableBuilder implements AutoCloseable {
  private static final int MAX_RUN_SIZE = 4 << 20;
  private static final int ENTRY_HEAP_OVERHEAD = 72;

  private final TableLayout source;
  private final TableLayout target;
  private final PageStore store;
  private final List<EntrySorter> sorters = new ArrayList<>();

  /** For each field of the target's records, the source's column, or -1 for its constant. */
  private final int[] sourceColumns;

  private final Value[] constants;

  TableBuilder(
      TableLayout source, TableLayout target, Map<String, String> sourceNames, PageStore store) {
    this.source = source;
    this.target = target;
    this.store = store;
    if (source.rowidSlot < 0 || target.rowidSlot < 0) {
      throw new PageWriteAbortedException("cannot copy the WITHOUT ROWID table " + source.name);
    }
    List<String> names = Arrays.stream(source.columns).map(ColumnLayout::name).toList();
    sourceColumns = new int[target.fieldColumns.length];
    constants = new Value[sourceColumns.length];
    for (int field = 0; field < sourceColumns.length; field++) {
      int column = target.fieldColumns[field];
      String sourceName = sourceNames.get(target.columns[column].name());
      sourceColumns[field] = -1;
      if (column == target.rowidSlot) {
        constants[field] = Value.NULL;
      } else if (sourceName != null) {
        sourceColumns[field] = names.indexOf(sourceName);
      } else if (!target.columns[column].isGenerated()) {
        constants[field] = target.getDefaults(column).missingValue();
      } else {
        throw new PageWriteAbortedException("a stored generated column is new in " + source.name);
      }
    }
  }

  /** Returns the scanned leaves. The names of temporary files start with {@code sortPath}. */
  TableLeaves buildTable(TaskPool tasks, Path sortPath) {
    List<TreeBuilder> indexBuilders = new ArrayList<>();
    for (IndexLayout index : target.indexes) {
      Tree tree = new Tree(store, index.rootPageNumber(), index.keyOrder());
      indexBuilders.add(new TreeBuilder(tree));
      Path file = Path.of(sortPath.toString() + sorters.size());
      sorters.add(new EntrySorter(file, index.keyOrder()));
    }
    TableLeaves leaves = new TableLeaves(new Tree(store, source.rootPageNumber, null));
    TreeBuilder rowBuilder = new TreeBuilder(new Tree(store, target.rootPageNumber, null));
    tasks.runRanges(
        leaves.getCount(),
        (start, end) -> {
          RowCopier copier = new RowCopier(rowBuilder.startSegment(start));
          leaves.scanRows(start, end, copier);
          copier.storeRuns();
          copier.segment.finishSegment(end - start == leaves.getCount());
        });
    rowBuilder.finishTree();
    tasks.runRanges(
        sorters.size(),
        1,
        (start, end) -> sorters.get(start).buildIndex(indexBuilders.get(start), tasks));
    return leaves;
  }

  /** Copies the rows of one range of leaves. */
  private final class RowCopier implements TableLeaves.RowVisitor {
    final TreeBuilder.Segment segment;
    private final StoredRow sourceRow = new StoredRow(source);
    private final StoredRow targetRow = new StoredRow(target);
    private final RecordBuilder builder = new RecordBuilder();
    private final List<List<SortEntry>> runs = new ArrayList<>();
    private long runSize;

    RowCopier(TreeBuilder.Segment segment) {
      this.segment = segment;
      sorters.forEach(unused -> runs.add(new ArrayList<>()));
    }

    @Override
    public void visitRow(long rowid, byte[] bytes, int offset, int size) {
      sourceRow.loadRecord(rowid, bytes, offset, size);
      for (int field = 0; field < sourceColumns.length; field++) {
        if (sourceColumns[field] >= 0) {
          sourceRow.addStoredColumn(sourceColumns[field], builder);
        } else {
          builder.addValue(constants[field]);
        }
      }
      byte[] record = builder.buildRecord();
      segment.addEntry(rowid, record);
      if (!runs.isEmpty()) {
        targetRow.loadRecord(rowid, record, 0, record.length);
        addIndexEntries();
      }
    }

    private void addIndexEntries() {
      for (int position = 0; position < runs.size(); position++) {
        IndexLayout index = target.indexes.get(position);
        byte[] entry = targetRow.buildIndexEntry(index, builder);
        if (entry != null) {
          runs.get(position).add(new SortEntry(index.keyOrder(), entry));
          runSize += ENTRY_HEAP_OVERHEAD + entry.length;
        }
      }
      if (runSize > MAX_RUN_SIZE) {
        storeRuns();
      }
    }

    void storeRuns() {
      for (int position = 0; position < runs.size(); position++) {
        sorters.get(position).addRun(runs.get(position));
      }
      runSize = 0;
    }
  }

  @Override
  public void close() {
    sorters.forEach(EntrySorter::close);
  }
}
