package io.syncline.sync.integrity;

import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.ComparisonRequest;

/** A request, and the applied vector of the contents that it describes. */
record VersionedRequest(ComparisonRequest message, VersionVector applied) {
  /**
   * Takes the vector that the sender's Hello had, and one that gives the partitions of other
   * streams.
   */
  static VersionedRequest decodeRequest(
      ComparisonRequest message, VersionVector helloVector, VersionVector logHeads) {
    VersionVector applied =
        message.getIsAppliedRelative() ? helloVector.createCopy() : new VersionVector();
    applied.setOffsets(message.getAppliedMap(), logHeads);
    return new VersionedRequest(message, applied);
  }

  /** Adds the differences from {@code base}, which is empty or the vector of the Hello. */
  ComparisonRequest encodeRequest(VersionVector base) {
    ComparisonRequest.Builder encoded = message.toBuilder().setIsAppliedRelative(!base.isEmpty());
    base.listChanges(applied).forEach(head -> encoded.putApplied(head.streamId(), head.offset()));
    return encoded.build();
  }
}
