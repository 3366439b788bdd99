package io.syncline.sync.security;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Date;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Encoding;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1Object;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;

/** Issues site certificates. Its output depends only on its arguments. Thread-safe. */
public final class CertificateAuthority {
  public static final long LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(730);

  private static final int CURVE_BITS = 256;
  private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256r1");
  private static final AlgorithmIdentifier TLS_KEY_ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.id_ecPublicKey, SECObjectIdentifiers.secp256r1);
  private static final AlgorithmIdentifier ED25519 =
      new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));
  private static final X500Name ISSUER = createName("Syncline fleet authority");

  private final Signer authority;

  public CertificateAuthority(Signer authority) {
    this.authority = authority;
  }

  /** Generates a site's two keys and certifies them. */
  public Credentials issueCredentials(
      SiteIdentity identity, long nowMillis, RandomGenerator random) {
    return issueCredentials(identity, nowMillis, nowMillis, random);
  }

  /** Gives the certificate the start date {@code startMillis}, which renewals keep. */
  public Credentials issueCredentials(
      SiteIdentity identity, long startMillis, long nowMillis, RandomGenerator random) {
    Signer signer = Signer.generateKey(random);
    BigInteger privateScalar = generateScalar(random);
    byte[] publicPoint =
        new FixedPointCombMultiplier().multiply(CURVE.getG(), privateScalar).getEncoded(false);
    SubjectPublicKeyInfo tlsKey = new SubjectPublicKeyInfo(TLS_KEY_ALGORITHM, publicPoint);
    SiteCertificate certificate =
        issueCertificate(identity, signer.getVerifyingKey(), tlsKey, startMillis, nowMillis);
    return new Credentials(
        authority.getVerifyingKey(), certificate, encodePrivateKey(privateScalar), signer);
  }

  /** Certifies the same identity and keys for a new lifetime. */
  public SiteCertificate renewCertificate(SiteCertificate certificate, long nowMillis) {
    SubjectPublicKeyInfo tlsKey =
        Certificate.getInstance(certificate.encoded().toByteArray()).getSubjectPublicKeyInfo();
    return issueCertificate(
        certificate.identity(),
        certificate.verifyingKey(),
        tlsKey,
        readStartMillis(certificate),
        nowMillis);
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle returns no other time type.
  public static long readStartMillis(SiteCertificate certificate) {
    return Certificate.getInstance(certificate.encoded().toByteArray())
        .getStartDate()
        .getDate()
        .getTime();
  }

  private SiteCertificate issueCertificate(
      SiteIdentity identity,
      VerifyingKey key,
      SubjectPublicKeyInfo tlsKey,
      long startMillis,
      long nowMillis) {
    long issueMillis = nowMillis - Math.floorMod(nowMillis, 1000); // X.509 stores whole seconds.
    long expiryMillis = issueMillis + LIFETIME_MILLIS;
    V3TBSCertificateGenerator generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(
        new ASN1Integer(expiryMillis / 1000 * (SiteIdentity.MAX_SITE_ID + 1) + identity.siteId()));
    generator.setSignature(ED25519);
    generator.setIssuer(ISSUER);
    generator.setSubject(createName(identity.name()));
    generator.setStartDate(createTime(startMillis));
    generator.setEndDate(createTime(expiryMillis));
    generator.setSubjectPublicKeyInfo(tlsKey);
    generator.setExtensions(createExtensions(CertificateVerifier.formatSiteUri(identity, key)));
    TBSCertificate unsigned = generator.generateTBSCertificate();
    DERBitString signature = new DERBitString(authority.signRawMessage(encodeDer(unsigned)));
    byte[] encoded = encodeDer(new DERSequence(new ASN1Encodable[] {unsigned, ED25519, signature}));
    return new SiteCertificate(identity, key, expiryMillis, ByteString.copyFrom(encoded));
  }

  /** Reducing 64 bits more than the group order has leaves a negligible bias. */
  private static BigInteger generateScalar(RandomGenerator random) {
    byte[] bytes = new byte[(CURVE_BITS + 64) / Byte.SIZE];
    random.nextBytes(bytes);
    return new BigInteger(1, bytes).mod(CURVE.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
  }

  private static Extensions createExtensions(String siteUri) {
    GeneralNames names =
        new GeneralNames(new GeneralName(GeneralName.uniformResourceIdentifier, siteUri));
    return new Extensions(new Extension(Extension.subjectAlternativeName, false, encodeDer(names)));
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, new DERUTF8String(commonName)).build();
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes no other time type.
  private static Time createTime(long epochMillis) {
    return new Time(new Date(epochMillis), Locale.ROOT);
  }

  private static ByteString encodePrivateKey(BigInteger privateScalar) {
    try {
      ECPrivateKey key = new ECPrivateKey(CURVE_BITS, privateScalar);
      return ByteString.copyFrom(encodeDer(new PrivateKeyInfo(TLS_KEY_ALGORITHM, key)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] encodeDer(ASN1Object object) {
    try {
      return object.getEncoded(ASN1Encoding.DER);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
