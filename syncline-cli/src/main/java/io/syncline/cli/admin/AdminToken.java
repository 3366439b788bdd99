package io.syncline.cli.admin;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;

/** The admin server's password, kept in the owner-only file {@code DIR/admin-token}. */
public final class AdminToken {
  private static final int RANDOM_BYTE_COUNT = 24;
  private static final int MIN_LENGTH = 16;

  private AdminToken() {}

  /** Returns the token of the site in {@code siteDirectory}, generating it on first use. */
  public static String loadOrCreate(Path siteDirectory) throws IOException {
    Path file = siteDirectory.resolve("admin-token");
    if (!Files.exists(file)) {
      byte[] randomBytes = new byte[RANDOM_BYTE_COUNT];
      new SecureRandom().nextBytes(randomBytes);
      String line = Base64.getUrlEncoder().encodeToString(randomBytes) + "\n";
      DurableFiles.writePrivateFile(
          file, output -> output.write(line.getBytes(StandardCharsets.UTF_8)));
    }
    String token = Files.readString(file).strip();
    if (token.length() < MIN_LENGTH) {
      throw new SynclineException(
          Text.format(
              "%s has fewer than %d characters; delete it to generate a new token",
              file, MIN_LENGTH));
    }
    return token;
  }
}
