package io.syncline.sync.control;

import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Partitions;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.VerifyingKey;

/** A signed fact about the fleet. Parsing does not verify it; {@link RecordVerifier} does. */
public record ControlRecord(Signed signed, RecordBody body, Hash hash) {
  private static final String PURPOSE = "control record";

  public static ControlRecord signRecord(
      RecordBody.Builder builder, long nowMillis, Signer signer) {
    RecordBody body = builder.setIssueMillis(nowMillis).build();
    Signed signed = Signatures.signBody(PURPOSE, body, signer);
    return new ControlRecord(signed, body, Hash.compute(signed.getBody().toByteArray()));
  }

  public static ControlRecord fromSigned(Signed signed) {
    byte[] body = signed.getBody().toByteArray();
    return new ControlRecord(
        signed, Messages.parseMessage(RecordBody.parser(), body), Hash.compute(body));
  }

  static ControlRecord decodeRecord(byte[] encoded) {
    return fromSigned(Messages.parseMessage(Signed.parser(), encoded));
  }

  boolean isSignedBy(VerifyingKey key) {
    return Signatures.verifyBody(PURPOSE, signed, key);
  }

  public long getId() {
    return hash.high();
  }

  public boolean hasKnownKind() {
    return body.getKindCase() != RecordBody.KindCase.KIND_NOT_SET;
  }

  RecordKind getKind() {
    return switch (body.getKindCase()) {
      case CHAIN_ENTRY ->
          body.getChainEntry().getMigration().isEmpty()
              ? RecordKind.MEMBERSHIP
              : RecordKind.MIGRATION;
      case CERTIFICATE ->
          body.getCertificate().getRole().equals(Role.DEVICE.name())
              ? RecordKind.DEVICE_CERTIFICATE
              : RecordKind.DEPOT_CERTIFICATE;
      case REVOKED_SITE_ID -> RecordKind.REVOCATION;
      case DEPOT_ADDRESS -> RecordKind.ADDRESS;
      case SKIP -> RecordKind.SKIP;
      case RESIDUAL_BLOCK ->
          body.getPartitionId() == Partitions.SHARED_ID
              ? RecordKind.RESIDUAL_BLOCK
              : RecordKind.PARTITION_BLOCK;
      case SUBSCRIPTION -> RecordKind.SUBSCRIPTION;
      case PARTITION_NAMES -> RecordKind.PARTITION_NAMES;
      case FEATURE_LEVEL -> RecordKind.FEATURE_LEVEL;
      case KIND_NOT_SET ->
          throw new MalformedDataException("unknown kind of control record; upgrade Syncline");
    };
  }

  /**
   * Returns the position of a chain entry, part of a block's hash, a feature level, a partition id,
   * and for other kinds the site that they concern.
   */
  int getSubject() {
    return switch (getKind()) {
      case MEMBERSHIP, MIGRATION -> body.getChainEntry().getPosition();
      case DEVICE_CERTIFICATE, DEPOT_CERTIFICATE -> body.getCertificate().getSiteId();
      case REVOCATION -> body.getRevokedSiteId();
      case ADDRESS -> body.getDepotAddress().getSiteId();
      case SKIP -> body.getSkip().getSiteId();
      case FEATURE_LEVEL -> body.getFeatureLevel();
      case SUBSCRIPTION -> body.getSubscription().getSiteId();
      case PARTITION_NAMES -> PartitionRecords.FULL_COPY_ID;
      case PARTITION_BLOCK -> body.getPartitionId();
      case RESIDUAL_BLOCK -> getBlockSubject(Hash.compute(body.getResidualBlock().toByteArray()));
    };
  }

  static int getBlockSubject(Hash blockHash) {
    return (int) blockHash.high();
  }

  SiteCertificate getCertificate() {
    return SiteCertificate.fromProto(body.getCertificate());
  }
}
