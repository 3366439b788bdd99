package io.syncline.core.batch;

import io.syncline.core.codec.Hash;

/** Identifies the last batch of a site's chain by its sequence, hash and greatest clock. */
public record ChainHead(long sequence, Hash hash, long maxClock) {
  /** The head before a site's first batch. */
  public static final ChainHead EMPTY = new ChainHead(0, Hash.ZERO, 0);
}
