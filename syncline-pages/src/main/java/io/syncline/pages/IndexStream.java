package io.syncline.pages;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.pages.btree.EditCursor;
import io.syncline.pages.btree.EditSet;
import io.syncline.pages.btree.EntryCursor;
import io.syncline.pages.btree.EntryResolver;
import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.btree.PlannedTree;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sort.SortSpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One index of a {@link TableStream}, and the sorted edits that it has not applied yet. The edits
 * of an entry alternate between deletion and insertion, so the last decides.
 */
final class IndexStream {
  private static final byte[] DELETION = {0};
  private static final byte[] INSERTION = {1};
  private static final long MAX_DUPLICATE_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 32;
  private static final int DUPLICATE_OVERHEAD = 200;

  IndexLayout layout;
  final PlannedTree tree;
  final boolean isEnforcing;
  private final EditSet edits;

  /** Entries that a client has stored in other overflow pages, as REINDEX does. */
  private final EditSet movedEntries;

  private final boolean checksUniqueness;

  /** The records of unique fields that several entries had when they were last checked. */
  private final Set<ByteBuffer> duplicateValues = new LinkedHashSet<>();

  private long duplicateByteCount;

  /** Adds edits, which the index has once it is closed. Not thread-safe. */
  final class Writer implements AutoCloseable {
    private final EditSet.Writer writer;
    private final SearchKey key = new SearchKey();

    private Writer(int bufferSize) {
      writer = edits.openWriter(bufferSize);
    }

    void addEdit(boolean isInsertion, byte[] entry, int size) {
      writer.addEdit(key.setRecord(entry, size), isInsertion ? INSERTION : DELETION, 1);
    }

    @Override
    public void close() {
      writer.close();
    }
  }

  private final class Resolver implements EntryResolver {
    private byte[] payload = new byte[0];

    @Override
    public int resolveEntry(EditCursor edit, byte @Nullable [] stored, int offset, int size) {
      boolean isInsertion = isInsertion(edit);
      if ((stored != null) != (isInsertion == (edit.getEditCount() % 2 == 0))) {
        throw layout.createMismatchError();
      }
      payload = edit.getKey().getRecord();
      return isInsertion ? edit.getKey().getRecordSize() : DELETE;
    }

    @Override
    public byte[] getPayload() {
      return payload;
    }
  }

  /** Gives a planned entry overflow pages of its own. */
  private static final class EntryCopier implements EntryResolver {
    private byte[] payload = new byte[0];

    @Override
    public int resolveEntry(EditCursor edit, byte @Nullable [] stored, int offset, int size) {
      if (stored == null) {
        return KEEP;
      }
      payload = Arrays.copyOfRange(stored, offset, offset + size);
      return size;
    }

    @Override
    public byte[] getPayload() {
      return payload;
    }
  }

  /** The index of the table's key needs no check of uniqueness, because each key is looked up. */
  IndexStream(IndexLayout layout, boolean isKeyIndex, PlannedPages pages, SortSpace space) {
    this.layout = layout;
    tree =
        new PlannedTree(
            pages, layout.rootPageNumber(), layout.keyOrder(), layout.fieldSlots().length);
    isEnforcing = EnforcingIndexSql.isEnforcingIndex(layout.name());
    edits = tree.createEditSet(space);
    movedEntries = tree.createEditSet(space);
    checksUniqueness = layout.uniqueFieldCount() > 0 && !isKeyIndex;
  }

  Writer openWriter(int bufferSize) {
    return new Writer(bufferSize);
  }

  boolean hasEdits() {
    return !edits.isEmpty();
  }

  /** During a rebase, applies the edits that revert rows, and then the changes of clients. */
  void followClients(int bufferSize) {
    if (hasEdits() && !tree.isDetached()) {
      throw layout.createMismatchError();
    }
    SearchKey key = new SearchKey();
    try (Writer writer = openWriter(bufferSize);
        EditSet.Writer movedWriter = movedEntries.openWriter(bufferSize)) {
      tree.visitChanges(
          (rowid, oldEntry, newEntry) -> {
            if (oldEntry != null && Arrays.equals(oldEntry, newEntry)) {
              movedWriter.addEdit(key.setRecord(oldEntry, oldEntry.length), oldEntry, 0);
              return;
            }
            if (oldEntry != null) {
              writer.addEdit(false, oldEntry, oldEntry.length);
            }
            if (newEntry != null) {
              writer.addEdit(true, newEntry, newEntry.length);
            }
          });
    }
    applyEdits();
    tree.applyEdits(movedEntries, EntryCopier::new);
    movedEntries.close();
  }

  void applyEdits() {
    tree.applyEdits(edits, Resolver::new);
    if (checksUniqueness && hasEdits()) {
      findDuplicateValues();
    }
    edits.close();
  }

  void discardEdits() {
    movedEntries.close();
    edits.close();
  }

  private static boolean isInsertion(EditCursor edit) {
    return edit.getOperation()[0] == INSERTION[0];
  }

  private void findDuplicateValues() {
    EntryCursor entries = tree.openPlannedCursor();
    RecordReader reader = new RecordReader(layout.fieldSlots().length);
    RecordBuilder builder = new RecordBuilder();
    SearchKey values = new SearchKey();
    for (EditCursor edit = edits.openCursor(); edit.advance(); ) {
      byte[] entry = edit.getKey().getRecord();
      if (isInsertion(edit) && !RecordReader.hasNullField(entry, layout.uniqueFieldCount())) {
        reader.parseRecord(entry, 0, edit.getKey().getRecordSize());
        builder.copyFields(reader, 0, layout.uniqueFieldCount());
        byte[] record = builder.buildRecord();
        if (!entries.seekEntry(values.setRecord(record, record.length))) {
          throw layout.createMismatchError();
        }
        entries.advance();
        if (entries.hasKey(values) && duplicateValues.add(ByteBuffer.wrap(record))) {
          countDuplicateBytes(record.length + DUPLICATE_OVERHEAD);
        }
      }
    }
  }

  private void countDuplicateBytes(long size) {
    duplicateByteCount += size;
    if (duplicateByteCount > MAX_DUPLICATE_BYTE_COUNT) {
      throw new PageWriteAbortedException("too many rows violate unique index " + layout.name());
    }
  }

  /**
   * Returns the entries without which the index is unique. Of equal ones it omits the snapshot's,
   * or else the first. An index that is not enforcing aborts instead.
   */
  List<byte[]> listSurplusEntries() {
    List<byte[]> surplusEntries = new ArrayList<>();
    if (duplicateValues.isEmpty()) {
      return surplusEntries;
    }
    EntryCursor planned = tree.openPlannedCursor();
    EntryCursor stored = tree.openSnapshotCursor();
    Set<ByteBuffer> firstEntries = new LinkedHashSet<>();
    for (Iterator<ByteBuffer> records = duplicateValues.iterator(); records.hasNext(); ) {
      byte[] record = getBytes(records.next());
      SearchKey values = new SearchKey().setRecord(record, record.length);
      List<byte[]> entries = new ArrayList<>();
      for (planned.seekEntry(values); planned.hasKey(values); planned.advance()) {
        entries.add(planned.readPayload());
      }
      // Values that differ in their spelling find the same entries.
      if (entries.size() < 2 || !firstEntries.add(ByteBuffer.wrap(entries.get(0)))) {
        records.remove();
        countDuplicateBytes(-record.length - DUPLICATE_OVERHEAD);
        continue;
      } else if (!isEnforcing) {
        throw new PageWriteAbortedException("a row violates unique index " + layout.name());
      }
      byte[] storedEntry = stored.findPayload(values);
      if (storedEntry == null
          || !entries.removeIf(entry -> layout.keyOrder().compareKey(storedEntry, entry, 0) == 0)) {
        entries.remove(0);
      }
      surplusEntries.addAll(entries);
    }
    return surplusEntries;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  private static byte[] getBytes(ByteBuffer buffer) {
    return buffer.array();
  }
}
