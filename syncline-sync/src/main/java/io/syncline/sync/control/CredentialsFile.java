package io.syncline.sync.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.syncline.core.SynclineException;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.security.SecurityProto.StoredCredentials;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.SiteCertificate;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.security.VerifyingKey;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What {@code enroll} hands to a new site, and what the site then keeps as its identity.
 *
 * <p>The file is text: the line {@code syncline-credentials 1}, then the Base64 of a big-endian
 * CRC-32C followed by the {@link StoredCredentials} message that it covers.
 *
 * @param enrollmentRecord lets the site join at a depot that does not have this record yet
 * @param initialRecords the revocations of depots, so that the site does not join at a revoked one,
 *     and its subscription
 * @param depotAddresses the depots to try first
 * @param authority the fleet's private key, at headquarters only
 */
public record CredentialsFile(
    Credentials credentials,
    ByteString enrollmentRecord,
    List<ByteString> initialRecords,
    List<Address> depotAddresses,
    @Nullable Signer authority) {
  private static final String MAGIC = "syncline-credentials ";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 1 << 20;

  public SiteIdentity getIdentity() {
    return credentials.getIdentity();
  }

  public static CredentialsFile read(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return parse(input.readNBytes(MAX_FILE_BYTES), file);
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  /** Parses a file's content. Errors name {@code file}. */
  public static CredentialsFile parse(byte[] content, Path file) {
    String text = new String(content, ISO_8859_1);
    int magicIndex = text.indexOf(MAGIC); // An editor can put a byte order mark before it.
    int bodyIndex = text.indexOf('\n', magicIndex);
    if (magicIndex < 0 || bodyIndex < 0) {
      throw new SynclineException(
          file + " is not a Syncline credentials file; create one with 'syncline enroll'");
    }
    try {
      String version = text.substring(magicIndex + MAGIC.length(), bodyIndex).strip();
      FileFailures.checkFormatVersion(file, Integer.parseInt(version), FORMAT_VERSION);
      return fromProto(parseBody(Base64.getMimeDecoder().decode(text.substring(bodyIndex))));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new SynclineException(
          file + " is truncated or corrupt; copy it again, or enroll the site again", e);
    }
  }

  /** Writes the file durably and atomically, readable by its owner only. */
  public void write(Path file) {
    DurableFiles.checkReplaceable(file, MAGIC);
    byte[] message = toProto().toByteArray();
    ByteBuffer body = ByteBuffer.allocate(Integer.BYTES + message.length);
    body.putInt(computeChecksum(ByteBuffer.wrap(message))).put(message);
    String base64 = Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(body.array());
    byte[] content = (MAGIC + FORMAT_VERSION + "\n" + base64 + "\n").getBytes(ISO_8859_1);
    DurableFiles.writePrivateFile(file, output -> output.write(content));
  }

  private static StoredCredentials parseBody(byte[] body) throws InvalidProtocolBufferException {
    ByteBuffer buffer = ByteBuffer.wrap(body);
    if (body.length <= Integer.BYTES || buffer.getInt() != computeChecksum(buffer.slice())) {
      throw new InvalidProtocolBufferException("checksum mismatch");
    }
    return StoredCredentials.parseFrom(buffer);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public static CredentialsFile fromProto(StoredCredentials stored) {
    Credentials credentials =
        new Credentials(
            new VerifyingKey(stored.getAuthorityKey()),
            SiteCertificate.fromProto(stored.getCertificate()),
            stored.getTlsPrivateKey(),
            Signer.fromProto(stored.getSigner()));
    List<Address> addresses = new ArrayList<>();
    for (String address : stored.getDepotAddressesList()) {
      addresses.add(Address.parse(address));
    }
    return new CredentialsFile(
        credentials,
        stored.getEnrolmentRecord(),
        stored.getRevocationRecordsList(),
        List.copyOf(addresses),
        stored.hasAuthority() ? Signer.fromProto(stored.getAuthority()) : null);
  }

  public StoredCredentials toProto() {
    StoredCredentials.Builder stored =
        StoredCredentials.newBuilder()
            .setAuthorityKey(credentials.authorityKey().encoded())
            .setCertificate(credentials.certificate().toProto())
            .setTlsPrivateKey(credentials.tlsPrivateKey())
            .setSigner(credentials.signer().toProto())
            .setEnrolmentRecord(enrollmentRecord)
            .addAllRevocationRecords(initialRecords);
    depotAddresses.forEach(address -> stored.addDepotAddresses(address.toString()));
    if (authority != null) {
      stored.setAuthority(authority.toProto());
    }
    return stored.build();
  }
}
