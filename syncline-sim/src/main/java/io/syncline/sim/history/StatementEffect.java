package io.syncline.sim.history;

import io.syncline.sim.history.StatementGenerator.GeneratedStatement;

/**
 * What one committed statement did, observed by reading the tables before and after it.
 *
 * @param changeCount the rows that the statement changed itself; 0 if it failed
 * @param hasIndirectWrites whether a trigger or foreign-key action may have written too
 * @param lastSequence the end of the outbox after the statement
 * @param wallMillis the site's clock during the statement
 */
record StatementEffect(
    GeneratedStatement statement,
    long changeCount,
    boolean hasIndirectWrites,
    TableContents before,
    TableContents after,
    long lastSequence,
    long wallMillis) {}
