package io.syncline.pages;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.value.Value.NullValue;
import io.syncline.pages.IndexEdit.Kind;
import io.syncline.pages.btree.EditResolver;
import io.syncline.pages.btree.PageOwners;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeCursor;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.btree.TreePlan;
import io.syncline.pages.file.PageStore;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The planned changes of one index. */
final class IndexPlan implements EditResolver<IndexEdit> {
  final IndexLayout layout;
  private final Tree tree;
  final TreePlan<IndexEdit> plan;
  final boolean isEnforcing;
  private boolean needsUniquenessCheck;

  IndexPlan(IndexLayout layout, PageStore store, PageOwners owners, TaskPool tasks) {
    this.layout = layout;
    isEnforcing = EnforcingIndexSql.isEnforcingIndex(layout.name());
    tree = new Tree(store, layout.rootPageNumber(), layout.keyOrder());
    plan = new TreePlan<>(tree, owners, tasks, () -> this);
  }

  /** Returns {@code otherEdits}, preceded by those that turn a row's old entry into its new one. */
  @Nullable IndexEdit prependEdits(
      byte @Nullable [] oldRecord, byte @Nullable [] newRecord, @Nullable IndexEdit otherEdits) {
    byte[] oldEntry = filterEntry(oldRecord);
    byte[] newEntry = filterEntry(newRecord);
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

  /** An enforcing index omits the rows with a NULL term. */
  private byte @Nullable [] filterEntry(byte @Nullable [] entry) {
    return isEnforcing
            && entry != null
            && RecordReader.hasNullField(entry, layout.uniqueFieldCount())
        ? null
        : entry;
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
    return index.createMismatchError();
  }

  /**
   * Checks the final state, so two rows may exchange their values. For an enforcing index, returns
   * the inserted entries without which it is unique.
   */
  Set<IndexEdit> checkUniqueness() {
    Set<IndexEdit> duplicates = new HashSet<>();
    if (!needsUniquenessCheck || layout.uniqueFieldCount() == 0) {
      return duplicates;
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
      int startIndex = index;
      int entryCount = 0;
      for (; index < edits.size() && tree.compareKeys(key, edits.get(index)) == 0; index++) {
        Kind kind = edits.get(index).kind;
        entryCount += kind == Kind.INSERT ? 1 : kind == Kind.DELETE ? -1 : 0;
      }
      if (hasNull || entryCount <= 0) {
        continue;
      }
      int surplusCount =
          cursor.findRecord(key, cursor.seekLeaf(key)) == null ? entryCount - 1 : entryCount;
      if (surplusCount > 0 && !isEnforcing) {
        throw new PageWriteAbortedException("a row violates unique index " + layout.name());
      } else if (surplusCount > 0) {
        edits.subList(startIndex, index).stream()
            .filter(edit -> edit.kind == Kind.INSERT)
            .skip(entryCount - surplusCount)
            .forEach(duplicates::add);
      }
    }
    return duplicates;
  }

  private IndexEdit createEdit(Kind kind, byte[] entry, @Nullable IndexEdit nextEdit) {
    return new IndexEdit(plan, kind, new TreeKey(layout.keyOrder(), entry), nextEdit);
  }
}
