package io.syncline.storage.page;

import java.util.Map;

/**
 * A copy of all rows, with their rowids, between two rowid tables. Values are not converted or
 * checked, and the target must be empty and have no unique index.
 *
 * @param sourceColumnsByTarget the source of each target column; the others get their default
 */
public record TableCopy(
    String sourceName, String targetName, Map<String, String> sourceColumnsByTarget) {}
