package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileLocks;
import io.syncline.sync.security.SecurityProto.StoredCredentials;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Keeps new sites' keys from before their enrollment commits until their credentials files are
 * written, so that an interrupted enrollment can be repeated. It holds a lock until it is closed.
 */
final class PendingEnrollment implements Closeable {
  private final Site site;
  private final Path file;
  private final Path lockFile;
  private final FileChannel lock;

  PendingEnrollment(Site site, List<EnrollmentRequest> requests) throws IOException {
    this.site = site;
    String name =
        "enrollment-"
            + UUID.nameUUIDFromBytes(requests.toString().getBytes(StandardCharsets.UTF_8));
    file = site.getDirectory().resolve(name);
    lockFile = site.getDirectory().resolve(name + ".lock");
    FileChannel channel = FileLocks.tryLockFile(lockFile);
    if (channel == null) {
      throw new SynclineException("another process is enrolling the same sites");
    }
    lock = channel;
  }

  /** Returns the stored credentials, if their enrollment has committed and not all are revoked. */
  Optional<List<CredentialsFile>> findCredentials() throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    List<CredentialsFile> credentials = new ArrayList<>();
    InputStream input = new ByteArrayInputStream(Files.readAllBytes(file));
    while (input.available() > 0) {
      credentials.add(CredentialsFile.fromProto(StoredCredentials.parseDelimitedFrom(input)));
    }
    return Optional.of(credentials)
        .filter(all -> all.stream().anyMatch(site.getControlStore()::isEnrolled));
  }

  void storeCredentials(List<CredentialsFile> credentials) {
    DurableFiles.writePrivateFile(
        file,
        output -> {
          for (CredentialsFile item : credentials) {
            item.toProto().writeDelimitedTo(output);
          }
        });
  }

  void deleteCredentials() throws IOException {
    Files.delete(file);
    DurableFiles.syncDirectory(site.getDirectory());
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Files.deleteIfExists(lockFile);
    }
  }
}
