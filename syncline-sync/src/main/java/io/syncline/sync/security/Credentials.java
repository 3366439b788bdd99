package io.syncline.sync.security;

import com.google.protobuf.ByteString;

/**
 * What a site proves its identity with.
 *
 * @param authorityKey the public key of the fleet's certificate authority; it identifies the fleet
 * @param tlsPrivateKey the PKCS #8 encoding of the certificate's P-256 key
 */
public record Credentials(
    VerifyingKey authorityKey,
    SiteCertificate certificate,
    ByteString tlsPrivateKey,
    Signer signer) {
  public SiteIdentity getIdentity() {
    return certificate.identity();
  }

  /** Returns these credentials with a renewed certificate for the same keys. */
  public Credentials replaceCertificate(SiteCertificate renewedCertificate) {
    return new Credentials(authorityKey, renewedCertificate, tlsPrivateKey, signer);
  }

  /** Omits the private keys. */
  @Override
  public String toString() {
    return "credentials of " + getIdentity();
  }
}
