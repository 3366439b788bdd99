package io.syncline.storage.component;

import io.syncline.core.row.DerivationEvaluator;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.StoredRows;

/**
 * What a {@link RowObserver} may use, on one thread at a time.
 *
 * @param reader reads Syncline's own tables
 * @param storedRows reads the values that the observed row has before its write
 * @param evaluator evaluates the transforms of {@code table}
 */
public record ObservedTable(
    Table table,
    Database reader,
    StoredRows storedRows,
    DerivationEvaluator evaluator,
    MergeOutput output) {}
