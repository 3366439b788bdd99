package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageStore;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The one rewrite that owns each page, across all trees of a transaction. Thread-safe. */
public final class PageOwners {
  private static final int BLOCK_SIZE = 4096;

  final HeapBudget heapBudget = new HeapBudget();
  private final PageStore store;
  private volatile Block[] blocks = new Block[0];

  private record Block(AtomicReferenceArray<@Nullable Rewrite> owners) {}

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

  @Nullable Rewrite findOwner(int pageNumber) {
    Block block = findBlock(pageNumber / BLOCK_SIZE);
    return block == null ? null : block.owners().get(pageNumber % BLOCK_SIZE);
  }

  /** Makes {@code rewrite} the owner unless the page has one, and returns the previous owner. */
  @Nullable Rewrite claimIfUnowned(int pageNumber, Rewrite rewrite) {
    if (pageNumber < 2) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "a B-tree refers to it");
    }
    return getOwners(pageNumber).compareAndExchange(pageNumber % BLOCK_SIZE, null, rewrite);
  }

  /** Undoes {@code rewrite} and the rewrites above it that refer to its pages. */
  void discardRewrite(@Nullable Rewrite rewrite) {
    for (Rewrite next = rewrite; next != null && tryReleasePages(next); next = next.parent) {
      next.discardListener.run();
    }
  }

  /**
   * Gives {@code successor} the pages of all rewrites that have one of {@code discardListeners}.
   */
  void transferPages(List<Runnable> discardListeners, Rewrite successor) {
    IntList pages = new IntList();
    Block[] currentBlocks = blocks;
    Rewrite foreignOwner = null;
    for (int blockIndex = 0; blockIndex < currentBlocks.length; blockIndex++) {
      Block block = currentBlocks[blockIndex];
      for (int index = 0; block != null && index < BLOCK_SIZE; index++) {
        Rewrite owner = block.owners().get(index);
        if (owner == null || owner == foreignOwner) {
          continue;
        }
        if (owner.discardListener != ReleasedPlan.DISCARD_LISTENER
            && discardListeners.contains(owner.discardListener)) {
          pages.addValue(blockIndex * BLOCK_SIZE + index);
          block.owners().setRelease(index, successor);
        } else {
          foreignOwner = owner;
        }
      }
    }
    successor.setOwnedPages(pages);
  }

  private synchronized boolean tryReleasePages(Rewrite rewrite) {
    if (rewrite.isDiscarded) {
      return false;
    }
    rewrite.isDiscarded = true;
    for (int pageNumber : rewrite.getOwnedPages()) {
      // A reverted page can be allocated at once, and must have no owner by then.
      getOwners(pageNumber).set(pageNumber % BLOCK_SIZE, null);
      store.revertPage(pageNumber);
    }
    return true;
  }

  private @Nullable Block findBlock(int blockIndex) {
    Block[] currentBlocks = blocks;
    return blockIndex < currentBlocks.length ? currentBlocks[blockIndex] : null;
  }

  private AtomicReferenceArray<@Nullable Rewrite> getOwners(int pageNumber) {
    Block block = findBlock(pageNumber / BLOCK_SIZE);
    return (block != null ? block : addBlock(pageNumber / BLOCK_SIZE)).owners();
  }

  private synchronized Block addBlock(int blockIndex) {
    Block block = findBlock(blockIndex);
    if (block == null) {
      block = new Block(new AtomicReferenceArray<>(BLOCK_SIZE));
      Block[] newBlocks = Arrays.copyOf(blocks, Math.max(blocks.length, blockIndex + 1));
      newBlocks[blockIndex] = block;
      blocks = newBlocks;
    }
    return block;
  }
}
