package io.syncline.sim.history;

import java.util.List;

/**
 * A generated migration file and the tables that exist after it.
 *
 * @param hasIndirectWrites whether this or an earlier version has a trigger or a foreign key
 */
record SchemaVersion(
    int version, String migrationSql, List<TableDefinition> tables, boolean hasIndirectWrites) {}
