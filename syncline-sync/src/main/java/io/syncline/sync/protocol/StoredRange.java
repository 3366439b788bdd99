package io.syncline.sync.protocol;

/**
 * A received range that is fsynced in the log.
 *
 * @param newEntryCount the entries that the log did not have before
 * @param editCount the edits of the batches that start in the range
 */
public record StoredRange(int entryCount, int newEntryCount, long byteCount, long editCount) {}
