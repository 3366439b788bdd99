package io.syncline.sync.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/**
 * Checks that the fleet's authority signed a certificate, and reads the site from it. Validity
 * dates are not checked here: the local clock can be decades wrong, and that must surface as a
 * clock refusal.
 */
public final class CertificateVerifier {
  /** The subject alternative name is this prefix and {@code siteId:role:key:name}. */
  private static final String URI_PREFIX = "urn:syncline:1:";

  private CertificateVerifier() {}

  public static void verifyIssuer(X509Certificate certificate, VerifyingKey authorityKey)
      throws CertificateException {
    if (!authorityKey.verifyRawSignature(
        certificate.getTBSCertificate(), certificate.getSignature())) {
      throw new CertificateException("its certificate was not issued by this fleet's authority");
    }
  }

  /** Reads a certificate that has passed {@link #verifyIssuer}. */
  @SuppressWarnings("JavaUtilDate") // X509Certificate returns no other time type.
  public static SiteCertificate parseCertificate(X509Certificate certificate)
      throws CertificateException {
    String[] fields = findSiteUri(certificate).substring(URI_PREFIX.length()).split(":", -1);
    Base64.Decoder decoder = Base64.getUrlDecoder();
    String name = new String(decoder.decode(fields[3]), UTF_8);
    return new SiteCertificate(
        new SiteIdentity(Integer.parseInt(fields[0]), name, Role.valueOf(fields[1])),
        new VerifyingKey(ByteString.copyFrom(decoder.decode(fields[2]))),
        certificate.getNotAfter().getTime(),
        ByteString.copyFrom(certificate.getEncoded()));
  }

  static String formatSiteUri(SiteIdentity identity, VerifyingKey key) {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return URI_PREFIX
        + String.join(
            ":",
            Integer.toString(identity.siteId()),
            identity.role().name(),
            encoder.encodeToString(key.encoded().toByteArray()),
            encoder.encodeToString(identity.name().getBytes(UTF_8)));
  }

  private static String findSiteUri(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names != null) {
      for (List<?> name : names) {
        if (name.get(1) instanceof String uri && uri.startsWith(URI_PREFIX)) {
          return uri;
        }
      }
    }
    throw new CertificateException("its certificate has a newer format; upgrade Syncline");
  }
}
