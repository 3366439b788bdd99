package io.syncline.sync.snapshot;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Bounds the memory of all uploads together. Those without a slot wait in arrival order. */
final class UploadSlots {
  static final int SLOT_COUNT = 64;

  private final Set<Object> holders = new HashSet<>();
  private final Map<Object, CompletableFuture<Void>> waiters = new LinkedHashMap<>();

  CompletableFuture<Void> acquireSlot(Object upload) {
    CompletableFuture<Void> slot = new CompletableFuture<>();
    waiters.put(upload, slot);
    grantSlots();
    return slot;
  }

  /** Releases the upload's slot or withdraws its request, if it has either. */
  void releaseSlot(Object upload) {
    holders.remove(upload);
    waiters.remove(upload);
    grantSlots();
  }

  /** Returns how many chunks one upload may compress at a time. */
  int getChunkAllowance() {
    return Math.max(2, 2 * ChunkWorkers.WORKER_COUNT / Math.max(1, holders.size()));
  }

  private void grantSlots() {
    while (holders.size() < SLOT_COUNT && !waiters.isEmpty()) {
      Object upload = waiters.keySet().iterator().next();
      holders.add(upload);
      Objects.requireNonNull(waiters.remove(upload)).complete(null);
    }
  }
}
