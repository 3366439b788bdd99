package io.syncline.pages.btree;

import io.syncline.pages.btree.Rewrite.Divider;
import io.syncline.pages.btree.TreeCursor.Separator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites interior pages so that they refer to the new pages of the rewrites below. */
final class InteriorRewriter extends LevelRewriter {
  private final List<Rewrite> childRewrites = new ArrayList<>();

  InteriorRewriter(Tree tree, PageOwners owners, Runnable discardListener) {
    super(tree, owners, discardListener, /* isLeaf= */ false, /* isExclusive= */ true);
  }

  void rewritePages(TreeNode node) {
    childRewrites.clear();
    addPageCells(node, Objects.requireNonNull(tryStartRewrite(node)), Side.FIRST);
    finishOrAbandonRewrite();
  }

  @Override
  void addPageCells(TreeNode node, TreePage page, Side side) {

    for (int childIndex = 0; childIndex <= page.cellCount; childIndex++) {
      int child = page.getChild(childIndex);
      Rewrite childRewrite = findChildRewrite(child);
      boolean isKept = childRewrite == null || childRewrite.getLastPageNumber() == child;
      if (childRewrite != null && childRewrite.getOldPageNumber(0) == child) {
        childRewrites.add(childRewrite);
        hasRemovedCells |= childRewrite.dividers.size() < childRewrite.getOldPageCount() - 1;
      }
      if (childRewrite != null && isKept) {
        for (Divider divider : childRewrite.dividers) {
          cells.addDivider(divider);
        }
        isAppend |= childIndex == page.cellCount && cursor.findUpperSeparator(node) == null;
      }
      if (childIndex == page.cellCount) {
        cells.rightChild = child;
      } else if (isKept) {
        cells.addStoredCell(page, page.getCellOffset(childIndex), child);
      }
    }
  }

  @Override
  void addSeparator(Separator separator, Side side) {
    if (!isUpperSeparatorEdited()) {
      cells.addStoredCell(separator.page(), separator.cellOffset(), cells.rightChild);
    }
  }

  @Override
  boolean isUpperSeparatorEdited() {
    Rewrite childRewrite = findChildRewrite(cells.rightChild);
    return childRewrite != null && childRewrite.getLastPageNumber() != cells.rightChild;
  }

  @Override
  void linkInputs(Rewrite rewrite) {
    for (Rewrite childRewrite : childRewrites) {
      childRewrite.parent = rewrite;
    }
  }

  private @Nullable Rewrite findChildRewrite(int child) {
    Rewrite owner = owners.findOwner(child);
    return owner != null && owner.changesParent() ? owner : null;
  }
}
