package io.syncline.pages.file;

/**
 * The last commit, as the wal-index describes it.
 *
 * @param frameCount SQLite's {@code mxFrame}
 * @param checksum the cumulative checksum of frame {@code frameCount}
 * @param backfillCount SQLite's {@code nBackfill}, the number of checkpointed frames
 */
record WalState(
    int pageSize, int frameCount, int pageCount, long checksum, long salts, int backfillCount) {}
