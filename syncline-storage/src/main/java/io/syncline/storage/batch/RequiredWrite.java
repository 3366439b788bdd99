package io.syncline.storage.batch;

import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * A write outside a batch's chain that must apply before the batch.
 *
 * @param row the row that the write supplies; null for a write on a fork of the author's chain
 * @param insertHash the received or held batch that inserts {@code row}; null if none has arrived
 */
public record RequiredWrite(Timestamp time, @Nullable MissingRow row, @Nullable Hash insertHash) {}
