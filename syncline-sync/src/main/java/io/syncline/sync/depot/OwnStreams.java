package io.syncline.sync.depot;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteSource;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.security.Credentials;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A depot's open {@link OwnStream} in each partition. Confined to the log's writer. */
final class OwnStreams {
  private final Map<Integer, OwnStream> streamsByPartitionId = new HashMap<>();
  private final Function<Integer, OwnStream> streamFactory;

  OwnStreams(Credentials credentials, RandomGenerator random, SyncSettings settings) {
    streamFactory = partitionId -> new OwnStream(partitionId, credentials, random, settings);
  }

  /** A valid encoded batch. */
  record CheckedBatch(BatchHeader header, ByteSource encoded) {}

  /**
   * Appends each of {@code batches} to the stream of its partition, in the caller's transaction.
   */
  Receipt appendBatches(StreamLog log, List<CheckedBatch> batches) {
    Receipt.Builder receipt = Receipt.newBuilder();
    for (int start = 0, end = 0; start < batches.size(); start = end) {
      int partitionId = batches.get(start).header.getPartitionId();
      while (end < batches.size() && batches.get(end).header.getPartitionId() == partitionId) {
        end++;
      }
      Receipt run =
          streamsByPartitionId
              .computeIfAbsent(partitionId, streamFactory)
              .appendBatches(
                  log, batches.subList(start, end).stream().map(CheckedBatch::encoded).toList());
      receipt = start == 0 ? run.toBuilder() : receipt.addFurtherRuns(run);
    }
    return receipt.build();
  }

  /** Makes the next append to each partition open a new stream. */
  void closeStreams() {
    streamsByPartitionId.clear();
  }
}
