package io.syncline.pages;

import io.syncline.pages.btree.TreeEdit;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.btree.TreePlan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An edit of one index entry, whose whole record is the key. */
final class IndexEdit extends TreeEdit {
  final TreePlan<IndexEdit> plan;
  final Kind kind;

  /** The next edit of the same row. */
  final @Nullable IndexEdit nextEdit;

  enum Kind {
    INSERT,
    DELETE,
    /** Stores other bytes that compare equal, such as another letter case under NOCASE. */
    REPLACE
  }

  IndexEdit(TreePlan<IndexEdit> plan, Kind kind, TreeKey key, @Nullable IndexEdit nextEdit) {
    super(key);
    this.plan = plan;
    this.kind = kind;
    this.nextEdit = nextEdit;
  }

  /** Compares two linked lists. */
  static boolean areEquivalent(@Nullable IndexEdit firstEdits, @Nullable IndexEdit secondEdits) {
    IndexEdit first = firstEdits;
    IndexEdit second = secondEdits;
    while (first != null
        && second != null
        && first.plan == second.plan
        && first.kind == second.kind
        && Arrays.equals(first.getRecord(), second.getRecord())) {
      first = first.nextEdit;
      second = second.nextEdit;
    }
    return first == null && second == null;
  }
}
