package io.syncline.storage.log;

import io.syncline.core.codec.ByteSource;

/**
 * A batch as a stream holds it.
 *
 * @param endOffset the offset after its last entry
 * @param encoded readable on the log's thread while the log is open
 */
public record LoggedBatch(long streamId, long endOffset, ByteSource encoded) {}
