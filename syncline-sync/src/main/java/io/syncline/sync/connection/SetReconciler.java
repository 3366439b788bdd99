package io.syncline.sync.connection;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.BucketDigests;
import io.syncline.sync.control.ControlProto.RecordIds;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.control.RecordTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;

/**
 * Finds the records outside the chain that a peer lacks. Ids fall into 256 buckets; only the ids of
 * buckets whose digests differ cross the network. Runs on the worker.
 */
final class SetReconciler {
  private static final int BUCKET_COUNT = 256;

  private SetReconciler() {}

  static BucketDigests computeDigests(
      RecordTable table, OptionalInt deviceId, PartitionRecords partitions) {
    long[] digests = new long[BUCKET_COUNT];
    table.forEachSetMember(deviceId, partitions, (id, sequence) -> digests[getBucket(id)] ^= id);
    BucketDigests.Builder message = BucketDigests.newBuilder();
    Arrays.stream(digests).forEach(message::addDigests);
    return message.build();
  }

  static RecordIds listDifferingIds(
      RecordTable table,
      OptionalInt deviceId,
      PartitionRecords partitions,
      BucketDigests peerDigests) {
    if (peerDigests.getDigestsCount() != BUCKET_COUNT) {
      throw new MalformedDataException(
          Text.format(
              "received %d bucket digests, expected %d",
              peerDigests.getDigestsCount(), BUCKET_COUNT));
    }
    BucketDigests ownDigests = computeDigests(table, deviceId, partitions);
    BitSet buckets = new BitSet();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      buckets.set(bucket, ownDigests.getDigests(bucket) != peerDigests.getDigests(bucket));
    }
    RecordIds.Builder message =
        RecordIds.newBuilder().setBucketBitSet(ByteString.copyFrom(buckets.toByteArray()));
    table.forEachSetMember(
        deviceId,
        partitions,
        (id, sequence) -> {
          if (buckets.get(getBucket(id))) {
            message.addIds(id);
          }
        });
    return message.build();
  }

  static BitSet findMissingSequences(
      RecordTable table, OptionalInt deviceId, PartitionRecords partitions, RecordIds peerIds) {
    BitSet buckets = BitSet.valueOf(peerIds.getBucketBitSet().toByteArray());
    long[] sortedIds = peerIds.getIdsList().stream().mapToLong(id -> id).sorted().toArray();
    BitSet sequences = new BitSet();
    table.forEachSetMember(
        deviceId,
        partitions,
        (id, sequence) -> {
          if (buckets.get(getBucket(id)) && Arrays.binarySearch(sortedIds, id) < 0) {
            sequences.set(Math.toIntExact(sequence));
          }
        });
    return sequences;
  }

  private static int getBucket(long id) {
    return (int) (id & (BUCKET_COUNT - 1));
  }
}
