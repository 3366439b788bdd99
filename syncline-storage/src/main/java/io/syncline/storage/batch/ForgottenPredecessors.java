package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Releases the held batches whose predecessor the replica has applied and forgotten. A depot
 * accepts a batch only after its predecessor. So a predecessor that has not arrived with everything
 * accepted before its successor is not in transit.
 */
public final class ForgottenPredecessors {
  /** A varint time, and then the hashes of the batches that were held at that time. */
  private static final String OBSERVATION = "batches_after_forgotten_predecessors";

  /** Allows for the clock errors of this site and of a depot. */
  public static final long MARGIN_MILLIS = 2 * Clock.MAX_SKEW_MILLIS;

  private final Database database;
  private final AppliedBatches applied;
  private final QuarantinedBatchStore held;

  public ForgottenPredecessors(Database database) {
    this.database = database;
    applied = new AppliedBatches(database);
    held = new QuarantinedBatchStore(database);
  }

  /**
   * Call it periodically, outside a transaction.
   *
   * @param completeMillis the site has applied or holds what any depot accepted before this time
   */
  public void releaseSuccessors(long nowMillis, long completeMillis) {
    if (completeMillis - MARGIN_MILLIS > readObservation().readVarint()
        && !listSuccessors().isEmpty()) {
      database.runInTransaction(() -> renewObservation(nowMillis, completeMillis));
    }
  }

  private void renewObservation(long nowMillis, long completeMillis) {
    ByteReader observation = readObservation();
    if (completeMillis - MARGIN_MILLIS <= observation.readVarint()) {
      return; // Another process has renewed it.
    }
    Set<Hash> observedHashes = new HashSet<>();
    while (observation.hasRemaining()) {
      observedHashes.add(Hash.read(observation));
    }

    ByteWriter renewed = new ByteWriter();
    renewed.writeVarint(nowMillis);
    for (Batch batch : listSuccessors()) {
      BatchHeader header = batch.header();
      if (observedHashes.contains(batch.hash())) {
        for (Hash hash : listForgottenHashes(batch)) {
          applied.recordSkipped(header.siteId(), hash);
          held.unblockSuccessors(header.siteId(), hash);
        }
      } else {
        renewed.writeBytes(batch.hash().toBytes());
      }
    }
    new Metadata(database).setValue(OBSERVATION, renewed.toByteArray());
  }

  private ByteReader readObservation() {
    return new ByteReader(
        database
            .queryFirst(
                "SELECT value FROM _syncline_meta WHERE name = ?",
                row -> row.getBytes(0),
                OBSERVATION)
            .orElse(new byte[1]));
  }

  /** Returns the held batches whose missing predecessor is below the floor of its chain. */
  private List<Batch> listSuccessors() {
    return held.listFirstBatches().stream()
        .filter(batch -> !listForgottenHashes(batch).isEmpty())
        .toList();
  }

  /**
   * A depot accepts a group whole, so the same holds for the batches that {@code batch} links to.
   */
  private List<Hash> listForgottenHashes(Batch batch) {
    BatchHeader header = batch.header();
    List<Hash> hashes = new ArrayList<>();
    if (!applied.isPredecessorApplied(header)
        && applied.isChainApplied(header.siteId(), header.getPredecessorHead())) {
      hashes.add(header.predecessor());
    }
    if (header.group() != null) {
      AppliedLinks links = new AppliedLinks(database);
      Stream.concat(links.streamUnrecordedHeads(batch), links.streamUnappliedSiblings(batch))
          .filter(
              link ->
                  links.isBelowFloor(header.siteId(), link)
                      && !links.isSkipped(header.siteId(), link))
          .forEach(link -> hashes.add(AppliedLinks.encodeLink(header.siteId(), link)));
    }
    return hashes;
  }
}
