package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ExitCode;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Credentials;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invalid input gives a clear error and changes nothing. */
class InvalidInputTest {
  @TempDir static Path root;
  private static TestFleet fleet;
  private static String digest;

  @BeforeAll
  static void startFleet() throws IOException {
    fleet = new TestFleet(root, "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL)");
    fleet.addDevices("ana");
    digest = fleet.readDigest("ana");
  }

  @AfterEach
  void assertNothingChanged() {
    assertThat(fleet.readReport("sync", "ana").toString())
        .contains("\"pushed_edit_count\":0", "\"pulled_edit_count\":0", "\"schema_version\":1");
    assertThat(fleet.readDigest("ana")).isEqualTo(digest);
    assertThat(fleet.readDigest(HEADQUARTERS)).isEqualTo(digest);
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELEKT 1 | syntax error",
        "`-- comment\nSELEKT 1` | line 2",
        "INSERT INTO job VALUES (1, 'a'), (2, NULL) | NOT NULL",
        "INSERT INTO job VALUES (1, 'a'); SELECT 'unclosed | line 1",
        "INSERT INTO job VALUES (1, 'a'); SELEKT 1 | syntax error",
        "BEGIN; INSERT INTO job VALUES (1, 'a'); SELEKT 1; COMMIT | syntax error",
        "BEGIN; INSERT INTO job VALUES (1, 'a') | rolled back",
        "ALTER TABLE job ADD note TEXT | migrat",
        "DROP TABLE job | migrat"
      })
  void refusesInvalidSql(String sql, String expectedMessage) {
    assertFailure(fleet.tryCommand("sql", "ana", sql), expectedMessage);
  }

  @Test
  void refusesInvalidOrUnconfirmedMigration() throws IOException {
    Path directory = root.resolve("migrations");
    Files.writeString(directory.resolve("V2__valid.sql"), "ALTER TABLE job ADD note TEXT;");
    assertFailure(fleet.tryCommand("migrate", HEADQUARTERS, directory.toString()), "--yes");
    assertFailure(
        fleet.tryCommand("migrate", "ana", directory.toString(), "--yes"), "headquarters");
    fleet.runCommand("migrate", HEADQUARTERS, directory.toString(), "--dry-run");
    Files.writeString(directory.resolve("V3__invalid.sql"), "ALTER TABLE missing ADD note TEXT;");
    assertFailure(
        fleet.tryCommand("migrate", HEADQUARTERS, directory.toString(), "--yes"), "missing");
  }

  @Test
  void refusesCertificateOfAnotherFleet() {
    String depot = "--depot=" + fleet.getCluster().getAddress(HEADQUARTERS);
    Path file = root.resolve("foreign.credentials");
    fleet.runCommand("init", "foreign-headquarters");
    fleet.runCommand("enroll", "foreign-headquarters", "--name=foreign", depot, "--output=" + file);
    assertFailure(fleet.tryCommand("join", "foreign", "--credentials=" + file), "certificate");
    assertFailure(fleet.tryCommand("status", "foreign"), "foreign");
  }

  @Test
  void refusesSecondServerOnOneDirectory() {
    assertFailure(
        fleet.getCluster().tryCommand(List.of(), "serve", HEADQUARTERS, "--listen=127.0.0.1:0"),
        "another process serves");
  }

  @Test
  void existingSiteOrFileIsNotOverwritten() {
    assertFailure(fleet.tryCommand("init", "ana"), "ana");
    String credentials = "--credentials=" + root.resolve("ana.credentials");
    assertFailure(fleet.tryCommand("join", HEADQUARTERS, credentials), HEADQUARTERS);
    String database = root.resolve("ana/data.db").toString();
    assertFailure(fleet.tryCommand("backup", HEADQUARTERS, database), "data.db");
    assertFailure(fleet.tryCommand("snapshot", HEADQUARTERS, database), "data.db");
  }

  /** Sends a frame whose declared length exceeds the bytes that follow, with valid credentials. */
  @ParameterizedTest
  @CsvSource({"1000, truncated", "2147483647, oversized"})
  void refusesTruncatedOrOversizedFrame(int declaredLength, String expectedMessage)
      throws Exception {
    try (Socket socket = connectAsDevice()) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(declaredLength);
      output.write(new byte[10]);
      output.flush();
      socket.shutdownOutput();
      TestFleet.waitUntil(
          "the depot logs the cause",
          () -> fleet.getCluster().readOutput(HEADQUARTERS).contains(expectedMessage));
    }
  }

  private static Socket connectAsDevice() throws Exception {
    Credentials credentials = CredentialsFile.read(root.resolve("ana.credentials")).credentials();
    PrivateKey key =
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(credentials.tlsPrivateKey().toByteArray()));
    X509Certificate certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(credentials.certificate().encoded().newInput());
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(key, certificate)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
    Address depot = Address.parse(fleet.getCluster().getAddress(HEADQUARTERS));
    return context.context().getSocketFactory().createSocket(depot.host(), depot.port());
  }

  private static void assertFailure(CommandResult result, String expectedMessage) {
    assertThat(result.checkExitCode(ExitCode.FAILED).standardError())
        .contains("error: ", expectedMessage)
        .doesNotContain("\tat ", "internal failure");
  }
}
