package io.syncline.sync.depot;

import com.google.protobuf.ByteString;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.security.Signer;

/** Signs and verifies the record of what a depot holds, by which the others truncate their logs. */
final class StoredOffsets {
  private static final String PURPOSE = "holdings";

  private StoredOffsets() {}

  static SiteRecord signRecord(SiteRecord record, Signer signer) {
    return record.toBuilder()
        .setSignature(ByteString.copyFrom(signer.sign(PURPOSE, record.toByteArray())))
        .build();
  }

  /** Returns an empty vector unless the depot that {@code record} describes has signed it. */
  static CompactVector readVerifiedVector(SiteRecord record, FleetView view) {
    byte[] content = record.toBuilder().clearSignature().build().toByteArray();
    return view.findDepotKey(record.getSiteId())
            .filter(
                key -> key.verifySignature(PURPOSE, content, record.getSignature().toByteArray()))
            .isPresent()
        ? record.getStoredOffsets()
        : CompactVector.getDefaultInstance();
  }
}
