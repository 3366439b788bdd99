package io.syncline.storage.page;

import io.syncline.core.value.Value.NullValue;
import io.syncline.storage.page.IndexEdit.Kind;
import io.syncline.storage.page.btree.EditResolver;
import io.syncline.storage.page.btree.PageOwners;
import io.syncline.storage.page.btree.RecordBuilder;
import io.syncline.storage.page.btree.RecordReader;
import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.btree.Tree;
import io.syncline.storage.page.btree.TreeCursor;
import io.syncline.storage.page.btree.TreeKey;
import io.syncline.storage.page.btree.TreePlan;
import io.syncline.storage.page.file.PageStore;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The planned changes of one index. */
final class IndexPlan implements EditResolver<IndexEdit> {
  final IndexLayout layout;
  private final Tree tree;
  final TreePlan<IndexEdit> plan;
  private boolean needsUniquenessCheck;

  IndexPlan(IndexLayout layout, PageStore store, PageOwners owners, TaskPool tasks) {
    this.layout = layout;
    tree = new Tree(store, layout.rootPageNumber(), layout.keyOrder());
    plan = new TreePlan<>(tree, owners, tasks, () -> this);
  }

  /** Returns {@code otherEdits}, preceded by those that turn a row's old entry into its new one. */
  @Nullable IndexEdit prependEdits(
      byte @Nullable [] oldEntry, byte @Nullable [] newEntry, @Nullable IndexEdit otherEdits) {
    if (Arrays.equals(oldEntry, newEntry)) {
      return otherEdits;
    } else if (oldEntry != null
        && newEntry != null
        && layout.keyOrder().compareKey(oldEntry, newEntry, 0) == 0) {
      return createEdit(Kind.REPLACE, newEntry, otherEdits);
    }
    IndexEdit edits = oldEntry == null ? otherEdits : createEdit(Kind.DELETE, oldEntry, otherEdits);
    return newEntry == null ? edits : createEdit(Kind.INSERT, newEntry, edits);
  }

  void validatePlan(BitSet changedPages) {
    needsUniquenessCheck |= tree.hasReadAny(changedPages);
    plan.validateRewrites(changedPages);
  }

  boolean needsPlanning() {
    return plan.needsPlanning();
  }

  void planEdits() {
    plan.planEdits(
        replaced -> {
          throw createMismatchError(layout);
        });
    needsUniquenessCheck = true;
  }

  @Override
  public byte[] resolveAbsentEntry(IndexEdit edit) {
    if (edit.kind != Kind.INSERT) {
      throw createMismatchError(layout);
    }
    return edit.getRecord();
  }

  @Override
  public byte @Nullable [] resolveStoredEntry(IndexEdit edit, byte[] source, int offset, int size) {
    if (edit.kind == Kind.INSERT) {
      throw createMismatchError(layout);
    }
    return edit.kind == Kind.DELETE ? null : edit.getRecord();
  }

  static PageWriteAbortedException createMismatchError(IndexLayout index) {
    return new PageWriteAbortedException("index " + index.name() + " does not match its table");
  }

  /** Checks the final state, so two rows may exchange their values. */
  void checkUniqueness() {
    if (!needsUniquenessCheck || layout.uniqueFieldCount() == 0) {
      return;
    }
    needsUniquenessCheck = false;
    TreeCursor cursor = new TreeCursor(tree);
    RecordReader reader = new RecordReader(layout.fieldSlots().length);
    RecordBuilder builder = new RecordBuilder();
    List<IndexEdit> edits = plan.getEdits();
    int index = 0;
    while (index < edits.size()) {
      byte[] entry = edits.get(index).getRecord();
      reader.parseRecord(entry, 0, entry.length);
      boolean hasNull = false;
      for (int field = 0; field < layout.uniqueFieldCount(); field++) {
        builder.copyFields(reader, field, field + 1);
        hasNull |= reader.getValue(field) instanceof NullValue;
      }
      TreeKey key = new TreeKey(layout.keyOrder(), builder.buildRecord());
      int entryCount = 0;
      for (; index < edits.size() && tree.compareKeys(key, edits.get(index)) == 0; index++) {
        Kind kind = edits.get(index).kind;
        entryCount += kind == Kind.INSERT ? 1 : kind == Kind.DELETE ? -1 : 0;
      }
      if (!hasNull
          && entryCount > 0
          && (entryCount > 1 || cursor.findRecord(key, cursor.seekLeaf(key)) != null)) {
        throw new PageWriteAbortedException("a row violates unique index " + layout.name());
      }
    }
  }

  private IndexEdit createEdit(Kind kind, byte[] entry, @Nullable IndexEdit nextEdit) {
    return new IndexEdit(plan, kind, new TreeKey(layout.keyOrder(), entry), nextEdit);
  }
}
