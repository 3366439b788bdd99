package io.syncline.pages.btree;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key whose entry an {@link EditResolver} may insert, replace or delete. */
public class TreeEdit extends TreeKey {
  /** The rewrite that last resolved this edit. */
  @Nullable Rewrite rewrite;

  boolean isCancelled;

  protected TreeEdit(TreeKey key) {
    super(key);
  }

  /** Returns the valid rewrite of this edit's leaf, or null if the edit must be planned. */
  final @Nullable Rewrite findLeafRewrite() {
    Rewrite leafRewrite = rewrite;
    if (leafRewrite != null && leafRewrite.isPackedLeaf()) {
      leafRewrite = leafRewrite.parent;
    }
    return leafRewrite == null || leafRewrite.isDiscarded ? null : leafRewrite;
  }

  /** Returns the valid leaf rewrites of the sorted {@code edits}, in key order. */
  static List<Rewrite> listLeafRewrites(List<? extends TreeEdit> edits) {
    List<Rewrite> rewrites = new ArrayList<>();
    int index = 0;
    while (index < edits.size()) {
      Rewrite rewrite = edits.get(index).findLeafRewrite();
      if (rewrite == null) {
        index++;
      } else if (rewrite.hasEditsAt(edits, index)) {
        rewrites.add(rewrite);
        index += rewrite.editCount;
      } else {
        throw new IllegalStateException("a rewrite omits an edit after editIndex=" + index);
      }
    }
    return rewrites;
  }
}
