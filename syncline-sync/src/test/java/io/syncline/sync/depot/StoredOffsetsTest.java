package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.Signer;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.wire.VectorCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredOffsetsTest extends ControlFleetTestBase {
  @Test
  void countsOnlyWhatTheDepotItselfHasSigned() {
    SiteRecord record =
        SiteRecord.newBuilder()
            .setSiteId(headquarters.getSiteId())
            .setStoredOffsets(VectorCodec.encodeCompact(new VersionVector(Map.of(7L, 9L))))
            .build();
    Signer otherSigner = fleet.enrollSite("other", Role.DEPOT).credentials().signer();
    SiteRecord signed =
        StoredOffsets.signRecord(record, headquarters.site.getCredentials().signer());

    assertThat(StoredOffsets.readVerifiedVector(signed, headquarters.getView()))
        .isEqualTo(record.getStoredOffsets());
    assertThat(
            List.of(
                record,
                StoredOffsets.signRecord(record, otherSigner),
                signed.toBuilder().setEpochMillis(1).build()))
        .allMatch(
            forged ->
                !StoredOffsets.readVerifiedVector(forged, headquarters.getView()).hasExplicit());
  }
}
