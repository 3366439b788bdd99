package io.syncline.sync.security;

import com.google.protobuf.ByteString;

/**
 * A site's X.509 certificate with the fields that Syncline reads from it.
 *
 * @param verifyingKey checks what the site signs with {@link Credentials#signer}
 * @param encoded the DER encoding
 */
public record SiteCertificate(
    SiteIdentity identity, VerifyingKey verifyingKey, long expiryMillis, ByteString encoded) {}
