package io.syncline.storage.component;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import java.util.List;
import java.util.function.ToLongBiFunction;

/**
 * What one {@link MergeObserver} observes.
 *
 * @param site usable only on the thread that creates the observer
 * @param headers those of the merged batches; empty unless {@code source} is {@code BATCHES}
 * @param sealedBatches empty unless {@code source} is {@code SEAL}
 * @param lastEditSequences gives the outbox sequence of a row's last unsealed edit
 */
public record MergeScope(
    SiteContext site,
    Catalog catalog,
    Source source,
    List<BatchHeader> headers,
    List<Batch> sealedBatches,
    ToLongBiFunction<Table, RowKey> lastEditSequences) {

  /** Where the changes come from. */
  public enum Source {
    /** Received batches, or no batch for a refresh or repair of rows. */
    BATCHES,
    /** The site's own edits, which the tables already show. */
    SEAL,
    /** Another site's row clocks, which omit the writes that were replaced. */
    SNAPSHOT
  }
}
