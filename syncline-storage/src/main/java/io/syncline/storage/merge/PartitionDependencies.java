package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedLinks;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.Dependency;
import io.syncline.storage.batch.Dependency.Kind;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Turns the links of a batch's {@link PartitionGroup} into dependencies. Use an instance for one
 * plan.
 */
final class PartitionDependencies {
  private final Database database;
  private final int siteId;
  private final AppliedLinks appliedLinks;
  private final Map<LinkedBatch, Hash> hashes = new HashMap<>();

  /** The times at which every held batch that ends there is in {@link #hashes}. */
  private final Set<Timestamp> indexedTimes = new HashSet<>();

  private record LinkedBatch(int authorId, int partitionId, long maxClock) {}

  PartitionDependencies(Database database, int siteId, List<Batch> receivedBatches) {
    this.database = database;
    this.siteId = siteId;
    appliedLinks = new AppliedLinks(database);
    receivedBatches.forEach(this::indexBatch);
  }

  /** Of the siblings it returns only the first, which depends on the next in its turn. */
  List<Dependency> listDependencies(Batch batch) {
    int authorId = batch.header().siteId();
    List<Dependency> dependencies = new ArrayList<>();
    appliedLinks
        .streamUnappliedHeads(batch)
        .filter(link -> isAwaited(batch, link))
        .map(link -> findHash(authorId, link).orElse(AppliedLinks.encodeLink(authorId, link)))
        .filter(hash -> !hash.equals(batch.hash()))
        .forEach(hash -> dependencies.add(Dependency.ofBatch(Kind.CHAIN, hash)));
    // Siblings await each other, so a wait by hash could outlast its cause. Each replay examines
    // this one.
    appliedLinks
        .streamUnappliedSiblings(batch)
        .filter(link -> isAwaited(batch, link))
        .limit(1)
        .map(
            link ->
                new Dependency(
                    Kind.SIBLING,
                    AppliedLinks.encodeLink(authorId, link),
                    findHash(authorId, link).stream().toList(),
                    null))
        .forEach(dependencies::add);
    return dependencies;
  }

  /** A site that replaces its file must go on reading the batches that it has sealed. */
  private boolean isAwaited(Batch batch, Link link) {
    int authorId = batch.header().siteId();
    return findHash(authorId, link).isPresent()
        || !(appliedLinks.isSkipped(authorId, link)
            || (authorId == siteId && new SealedBatches(database).containsBatch(batch))
            || (link.maxClock() < batch.header().minClock()
                && new AwaitedWrites(database)
                    .isForkLost(authorId, link.maxClock() & ~Timestamp.MAX_COUNTER)));
  }

  private Optional<Hash> findHash(int authorId, Link link) {
    LinkedBatch linked = new LinkedBatch(authorId, link.partitionId(), link.maxClock());
    Timestamp time = new Timestamp(link.maxClock(), authorId);
    if (!hashes.containsKey(linked) && indexedTimes.add(time)) {
      new QuarantinedBatchStore(database).listBatchesEndingAt(time).forEach(this::indexBatch);
    }
    return Optional.ofNullable(hashes.get(linked));
  }

  private void indexBatch(Batch batch) {
    BatchHeader header = batch.header();
    hashes.putIfAbsent(
        new LinkedBatch(header.siteId(), header.getPartitionId(), header.maxClock()), batch.hash());
  }
}
