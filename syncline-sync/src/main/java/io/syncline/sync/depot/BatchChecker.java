package io.syncline.sync.depot;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ForeignPartitionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a pushed batch may enter a stream. Thread-safe. */
final class BatchChecker {
  /**
   * The handshake has checked the author's clock. A batch can be ahead all the same, if a depot
   * once shared a clock's error, and refusing it would block its author until that time.
   */
  private static final long MAX_LEAD_MILLIS = Duration.ofDays(100 * 365).toMillis();

  private final ControlStore controlStore;
  private final Clock clock;
  private final List<Migration> migrations = new ArrayList<>();
  private final List<Long> schemaHashes = new ArrayList<>();

  /** The result of {@link #checkContents}; the failure is null for a valid batch. */
  record ValidationResult(Hash batchHash, @Nullable MalformedDataException failure) {}

  BatchChecker(ControlStore controlStore, Clock clock) {
    this.controlStore = controlStore;
    this.clock = clock;
  }

  /**
   * Checks author, timestamps, schema and structure, and returns the header.
   *
   * @param known replaces the check of schema and structure if it is about this batch
   * @throws ClockSkewException if the batch is acceptable only later
   * @throws ForeignPartitionException if only another depot can accept it
   * @throws MalformedDataException if it is never acceptable
   */
  BatchHeader checkBatch(ByteSource encoded, int authorId, @Nullable ValidationResult known) {
    Batch batch = Batch.decode(encoded);
    BatchHeader header = batch.header();
    if (header.siteId() != authorId) {
      throw new MalformedDataException(
          Text.format(
              "siteId=%d pushed a batch of siteId=%d; a site writes only as itself",
              authorId, header.siteId()));
    }
    checkTimestamps(header);
    checkPartition(header);
    ValidationResult validation =
        known != null && known.batchHash().equals(batch.hash()) ? known : checkContents(batch);
    if (validation.failure() != null) {
      throw validation.failure();
    }
    return header;
  }

  /** Checks schema and structure, which takes nearly all the time of {@link #checkBatch}. */
  ValidationResult checkContents(Batch batch) {
    try {
      BatchValidator.validateBatch(batch, findCatalog(batch.header()));
      return new ValidationResult(batch.hash(), null);
    } catch (MalformedDataException e) {
      return new ValidationResult(batch.hash(), e);
    }
  }

  private void checkPartition(BatchHeader header) {
    SiteIdentity depot = controlStore.getIdentity();
    if (!controlStore
        .getView()
        .getDepotPartitions(depot.siteId())
        .contains(header.getPartitionId())) {
      throw new ForeignPartitionException(
          Text.format(
              "batch sequence=%d belongs to a partition that %s does not hold; it and the later ones need headquarters, or a depot that also holds that partition",
              header.sequence(), depot.name()));
    }
  }

  private void checkTimestamps(BatchHeader header) {
    long leadMillis = header.getMaxEpochMillis() - clock.getEpochMillis();
    if (leadMillis > MAX_LEAD_MILLIS) {
      throw new ClockSkewException(
          Text.format(
              "batch sequence=%d is stamped %s ahead; it is deferred until that is at most 100 years",
              header.sequence(), ClockComparison.formatOffset(leadMillis)),
          leadMillis,
          false);
    }
  }

  private synchronized Catalog findCatalog(BatchHeader header) {
    int version = header.schemaVersion();
    if (version > migrations.size()) {
      controlStore.refreshView();
      for (Migration migration : controlStore.listMigrations(migrations.size())) {
        migrations.add(migration);
        schemaHashes.add(migration.getHash().high());
      }
    }
    if (version < 1
        || version > migrations.size()
        || schemaHashes.get(version - 1) != header.schemaHash()) {
      throw new MalformedDataException(
          Text.format(
              "batch sequence=%d has a schemaVersion=%d that headquarters has not published",
              header.sequence(), version));
    }
    return migrations.get(version - 1).getCatalog();
  }
}
