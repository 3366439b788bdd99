package io.syncline.sync.snapshot;

/** Receives the progress of a transfer, in uncompressed bytes. Must not block. */
public interface TransferProgress {
  TransferProgress NONE = (doneByteCount, totalByteCount) -> {};

  void reportProgress(long doneByteCount, long totalByteCount);
}
