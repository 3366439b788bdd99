package io.syncline.sync.control;

import io.syncline.core.codec.Hash;

/** A batch that headquarters has declared lost, so that its successors apply without it. */
public record SkippedPredecessor(int siteId, Hash batchHash) {}
