package io.syncline.sync.depot;

import com.google.protobuf.ByteString;
import io.syncline.storage.log.VectorDigest;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.PartitionCheckpoint;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Splits the checkpoint of a site record's compact vector by partition. A regional depot lacks the
 * closed streams of other partitions, so it could never match the whole checkpoint.
 */
final class PartitionCheckpoints {
  private PartitionCheckpoints() {}

  /** Takes {@code vector} and its encoding {@code compact}. */
  static List<PartitionCheckpoint> splitCheckpoint(VersionVector vector, CompactVector compact) {
    List<PartitionCheckpoint> checkpoints = new ArrayList<>();
    if (!compact.getCheckpoint().isEmpty()) {
      VersionVector newest = VectorCodec.decodeVector(compact.getExplicit());
      for (int partitionId : newest.getPartitionIds()) {
        VectorDigest digest = vector.digestOlderStreams(newest.restrictTo(Set.of(partitionId)));
        if (digest.streamCount() > 0) {
          checkpoints.add(
              PartitionCheckpoint.newBuilder()
                  .setPartitionId(partitionId)
                  .setStreamCount(digest.streamCount())
                  .setOffsetSum(digest.offsetSum())
                  .setHashSum(digest.hashSum())
                  .build());
        }
      }
    }
    return checkpoints;
  }

  /**
   * Returns the streams of {@code partitions}. Without {@code checkpoints} it keeps the whole
   * checkpoint.
   */
  static CompactVector restrictVector(
      CompactVector compact, List<PartitionCheckpoint> checkpoints, PartitionIdSet partitions) {
    if (partitions.isAll()) {
      return compact;
    }
    VersionVector explicit =
        partitions.restrictVector(VectorCodec.decodeVector(compact.getExplicit()));
    VectorDigest digest =
        checkpoints.stream()
            .filter(item -> partitions.contains(item.getPartitionId()))
            .map(
                item ->
                    new VectorDigest(item.getStreamCount(), item.getOffsetSum(), item.getHashSum()))
            .reduce(VectorDigest.EMPTY, VectorDigest::add);
    return VectorCodec.encodeFull(explicit).toBuilder()
        .setCheckpoint(
            checkpoints.isEmpty() ? compact.getCheckpoint() : ByteString.copyFrom(digest.toBytes()))
        .build();
  }
}
