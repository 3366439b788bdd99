package io.syncline.sync.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final SiteIdentity LAPTOP = new SiteIdentity(77, "müller-1", Role.DEVICE);

  @TempDir Path root;
  private final Signer authority = Signer.generateKey(new SplittableRandom(1));
  private final Credentials credentials = issueCredentials();

  @Test
  void issuesSameCertificateForSameSeed() {
    assertThat(issueCredentials().certificate()).isEqualTo(credentials.certificate());
  }

  @Test
  void parsesWhatAuthorityIssued() throws CertificateException {
    X509Certificate certificate = parseDer(credentials.certificate().encoded().toByteArray());
    CertificateVerifier.verifyIssuer(certificate, authority.getVerifyingKey());
    assertThat(CertificateVerifier.parseCertificate(certificate))
        .isEqualTo(credentials.certificate());
  }

  @Test
  void refusesCertificateWithAlteredSiteId() throws CertificateException {
    String der = credentials.certificate().encoded().toString(StandardCharsets.ISO_8859_1);
    X509Certificate altered =
        parseDer(der.replace(":77:", ":78:").getBytes(StandardCharsets.ISO_8859_1));
    assertThatThrownBy(() -> CertificateVerifier.verifyIssuer(altered, authority.getVerifyingKey()))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void bindsSignatureToPurposeMessageAndKey() {
    byte[] message = {1, 2};
    byte[] signature = credentials.signer().sign("stream", message);
    VerifyingKey key = credentials.certificate().verifyingKey();
    assertThat(key.verifySignature("stream", message, signature)).isTrue();
    assertThat(key.verifySignature("ballot", message, signature)).isFalse();
    assertThat(key.verifySignature("stream", new byte[] {1, 3}, signature)).isFalse();
    assertThat(key.verifySignature("stream", message, new byte[3])).isFalse();
    assertThat(authority.getVerifyingKey().verifySignature("stream", message, signature)).isFalse();
  }

  @Test
  void readsFileWithWindowsLineEndsAndByteOrderMark() throws IOException {
    Path file = writeFile();
    Files.writeString(file, "\ufeff" + Files.readString(file).replace("\n", "\r\n"));
    CredentialsFile read = CredentialsFile.read(file);
    assertThat(read.credentials().certificate()).isEqualTo(credentials.certificate());
    assertThat(read.depotAddresses()).containsExactly(new Address("::1", 7400));
    assertThat(read.authority()).isNull();
  }

  @Test
  void refusesTruncatedForeignAndNewerFiles() throws IOException {
    Path file = writeFile();
    String text = Files.readString(file);
    for (int length = 0; length < text.length() - 5; length++) {
      byte[] truncated = text.substring(0, length).getBytes(StandardCharsets.US_ASCII);
      assertThatThrownBy(() -> CredentialsFile.parse(truncated, file))
          .isInstanceOf(SynclineException.class)
          .hasMessageContaining(file.toString());
    }
    Files.writeString(file, text.replace("credentials 1", "credentials 2"));
    assertThatThrownBy(() -> CredentialsFile.read(file)).hasMessageContaining("upgrade Syncline");
    assertThatThrownBy(() -> CredentialsFile.read(root.resolve("missing")))
        .hasMessageContaining("no such file");
  }

  @Test
  void parsesOnlyValidAddresses() {
    assertThat(Address.parse("[::1]:80")).hasToString("[::1]:80");
    for (String text : List.of("", "host", ":1", "host:", "host:70000", "a b:1", "::1:80")) {
      assertThatThrownBy(() -> Address.parse(text)).hasMessageContaining("expected HOST:PORT");
    }
  }

  private Credentials issueCredentials() {
    return new CertificateAuthority(authority)
        .issueCredentials(LAPTOP, 1_800_000_000_123L, new SplittableRandom(2));
  }

  private Path writeFile() {
    Path file = root.resolve("laptop.credentials");
    new CredentialsFile(
            credentials, ByteString.EMPTY, List.of(), List.of(new Address("::1", 7400)), null)
        .write(file);
    return file;
  }

  private static X509Certificate parseDer(byte[] der) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(ByteString.copyFrom(der).newInput());
  }
}
