package io.syncline.storage.page.btree;

import io.syncline.storage.page.file.PageStore;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The one rewrite that owns each page, across all trees of a transaction. Thread-safe. */
public final class PageOwners {
  private static final int BLOCK_SIZE = 1024;

  private final PageStore store;
  private Rewrite[][] blocks = new Rewrite[0][];

  public PageOwners(PageStore store) {
    this.store = store;
  }

  /** Discards the rewrites that own any of {@code changedPages}. */
  public void discardOwners(BitSet changedPages) {
    for (int pageNumber = changedPages.nextSetBit(0);
        pageNumber >= 0;
        pageNumber = changedPages.nextSetBit(pageNumber + 1)) {
      discardRewrite(findOwner(pageNumber));
    }
  }

  synchronized @Nullable Rewrite findOwner(int pageNumber) {
    int blockIndex = pageNumber / BLOCK_SIZE;
    return blockIndex < blocks.length && blocks[blockIndex] != null
        ? blocks[blockIndex][pageNumber % BLOCK_SIZE]
        : null;
  }

  /** Makes {@code rewrite} the owner unless the page has one, and returns the previous owner. */
  synchronized @Nullable Rewrite claimIfUnowned(int pageNumber, Rewrite rewrite) {
    if (pageNumber < 2) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "a B-tree refers to it");
    }
    Rewrite owner = findOwner(pageNumber);
    if (owner == null) {
      int blockIndex = pageNumber / BLOCK_SIZE;
      if (blockIndex >= blocks.length) {
        blocks = Arrays.copyOf(blocks, 2 * blockIndex + 1);
      }
      if (blocks[blockIndex] == null) {
        blocks[blockIndex] = new Rewrite[BLOCK_SIZE];
      }
      blocks[blockIndex][pageNumber % BLOCK_SIZE] = rewrite;
    }
    return owner;
  }

  /** Undoes {@code rewrite} and the rewrites above it that refer to its pages. */
  void discardRewrite(@Nullable Rewrite rewrite) {
    for (Rewrite next = rewrite; next != null && tryReleasePages(next); next = next.parent) {
      next.discardListener.run();
    }
  }

  private synchronized boolean tryReleasePages(Rewrite rewrite) {
    if (rewrite.isDiscarded) {
      return false;
    }
    rewrite.isDiscarded = true;
    for (int pageNumber : rewrite.ownedPages) {
      blocks[pageNumber / BLOCK_SIZE][pageNumber % BLOCK_SIZE] = null;
      store.revertPage(pageNumber);
    }
    return true;
  }
}
