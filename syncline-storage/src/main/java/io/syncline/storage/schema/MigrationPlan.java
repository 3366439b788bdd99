package io.syncline.storage.schema;

import io.syncline.core.schema.Migration;
import java.util.List;

/**
 * A checked migration that is not published yet.
 *
 * @param changes one line per change, in order
 * @param notes what application developers must know
 */
public record MigrationPlan(
    Migration migration,
    List<DataStatement> dataStatements,
    List<String> changes,
    List<String> notes) {}
