package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.ExcludedRowHashes;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.ComparedPart;
import io.syncline.sync.protocol.wire.ComparedRow;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The hashes of one part of this site's replica, and the request that compares them with a depot's.
 */
record LocalPart(
    ScanPosition start,
    ScanPosition end,
    long byteCount,
    List<ContentScanner.Entry> entries,
    VersionedRequest request) {
  static final long MAX_BYTES = 8 << 20;

  /** Reads the part after {@code start}, at most up to {@code limit}, from one read snapshot. */
  static LocalPart readPart(
      Replica replica, ScanPosition start, ScanPosition limit, long depotCollectedClock) {
    Database database = replica.getDatabase();
    return database.callInSnapshot(
        () -> {
          ComparisonRequest.Builder request =
              ComparisonMessages.createRequest(replica, depotCollectedClock);
          Catalog catalog = replica.getSchema().getCatalog();
          List<ContentScanner.Entry> entries = new ArrayList<>();
          ContentScanner scanner =
              new ContentScanner(database, request.getCollectedClock(), entries::add);
          ScanPosition end = scanner.scanRange(catalog, start, limit, MAX_BYTES);
          ExcludedRowHashes unsettled =
              new ExcludedRowHashes(
                  tableId -> tableId >= start.tableId() && tableId <= end.tableId());
          VersionVector applied = replica.getAppliedVector();
          unsettled.addUnsentEdits(database, replica.getOutbox(), catalog, applied);
          unsettled.addHeldBatches(database);
          if (!unsettled.isComplete()) {
            throw new PostponedException("this site has too many unsent or held edits");
          }
          request.setPart(
              ComparedPart.newBuilder()
                  .setStart(ByteString.copyFrom(start.encode()))
                  .setEnd(ByteString.copyFrom(end.encode()))
                  .addAllExcludedRowHashes(unsettled.getRowHashes()));
          return new LocalPart(
              start,
              end,
              scanner.getByteCount(),
              entries,
              new VersionedRequest(request.build(), applied));
        });
  }

  /** Returns a bit set of the buckets whose sums differ from those in {@code reply}. */
  long findDifferingBuckets(ComparisonReply reply) {
    long[] sums = new long[ComparisonMessages.BUCKET_COUNT];
    streamEntries(reply)
        .forEach(entry -> sums[ComparisonMessages.getBucket(entry)] += entry.contentHash());
    return IntStream.range(0, sums.length)
        .filter(bucket -> sums[bucket] != reply.getBucketSums(bucket))
        .mapToLong(bucket -> 1L << bucket)
        .sum();
  }

  VersionedRequest createListRequest(long bucketBits) {
    ComparisonRequest.Builder message = request.message().toBuilder();
    message.setPart(message.getPart().toBuilder().setListedBuckets(bucketBits));
    return new VersionedRequest(message.build(), request.applied());
  }

  /** Returns the rows of the entries that only this part or only the list in {@code reply} has. */
  Set<RowReference> findDifferingRows(long bucketBits, ComparisonReply reply) {
    Map<Long, RowReference> rowsByContentHash = new HashMap<>();
    streamEntries(reply)
        .filter(entry -> ComparisonMessages.isInBuckets(entry, bucketBits))
        .forEach(entry -> rowsByContentHash.put(entry.contentHash(), entry.row()));
    Set<RowReference> rows = new TreeSet<>();
    for (ComparedRow row : reply.getRowsList()) {
      if (rowsByContentHash.remove(row.getContentHash()) == null) {
        rows.add(ComparisonMessages.decodeReference(row));
      }
    }
    rows.addAll(rowsByContentHash.values());
    return rows;
  }

  private Stream<ContentScanner.Entry> streamEntries(ComparisonReply reply) {
    Set<Long> excludedHashes =
        new HashSet<>(request.message().getPart().getExcludedRowHashesList());
    excludedHashes.addAll(reply.getExcludedRowHashesList());
    return entries.stream().filter(entry -> !excludedHashes.contains(entry.rowHash()));
  }
}
