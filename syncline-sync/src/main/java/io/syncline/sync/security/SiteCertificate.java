package io.syncline.sync.security;

import com.google.protobuf.ByteString;
import io.syncline.sync.security.SecurityProto.StoredCertificate;

/**
 * A site's X.509 certificate with the fields that Syncline reads from it.
 *
 * @param verifyingKey checks what the site signs with {@link Credentials#signer}
 * @param encoded the DER encoding
 */
public record SiteCertificate(
    SiteIdentity identity, VerifyingKey verifyingKey, long expiryMillis, ByteString encoded) {
  public static SiteCertificate fromProto(StoredCertificate stored) {
    return new SiteCertificate(
        new SiteIdentity(stored.getSiteId(), stored.getName(), Role.valueOf(stored.getRole())),
        new VerifyingKey(stored.getVerifyingKey()),
        stored.getExpiryMillis(),
        stored.getDer());
  }

  public StoredCertificate toProto() {
    return StoredCertificate.newBuilder()
        .setSiteId(identity.siteId())
        .setName(identity.name())
        .setRole(identity.role().name())
        .setVerifyingKey(verifyingKey.encoded())
        .setExpiryMillis(expiryMillis)
        .setDer(encoded)
        .build();
  }

  /** Returns whether this certificate extends {@code other} for the same site and keys. */
  public boolean isRenewalOf(SiteCertificate other) {
    return identity.equals(other.identity)
        && verifyingKey.equals(other.verifyingKey)
        && expiryMillis > other.expiryMillis;
  }
}
