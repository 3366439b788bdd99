package io.syncline.storage.inspect;

import java.util.List;

/**
 * A replica's state. Reading it does not depend on the amount of data.
 *
 * @param latestSchemaVersion the newest migration that the site has received
 * @param pendingEditCount edits that no depot has confirmed
 * @param drift schema changes made outside a migration; nothing merges while there is one
 */
public record ReplicaStatus(
    int siteId,
    int schemaVersion,
    int latestSchemaVersion,
    long pendingEditCount,
    long quarantinedEditCount,
    long droppedValueCount,
    List<String> drift,
    List<String> unreplicatedTables) {}
