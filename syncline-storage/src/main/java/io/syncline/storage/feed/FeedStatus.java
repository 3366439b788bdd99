package io.syncline.storage.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the consumer of a feed is behind. Unsealed edits do not count.
 *
 * @param tableNames the live tables that it selects; null if it selects all
 * @param pendingKeyCount the stored keys after the acknowledged cursor, of all feeds' tables
 * @param lagMillis the age of the oldest stored commit after that cursor, or 0
 * @param lastReloadMillis the time at which it delivered its last reload, or 0
 */
public record FeedStatus(
    String name,
    @Nullable List<String> tableNames,
    @Nullable String acknowledgedCursor,
    long pendingKeyCount,
    long lagMillis,
    @Nullable ReloadReason lastReloadReason,
    long lastReloadMillis) {}
