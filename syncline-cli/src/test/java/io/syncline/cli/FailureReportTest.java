package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.admin.AdminToken;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands and the admin endpoints of a running depot report about failures. */
@Tag("full")
class FailureReportTest {
  private static final String SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY, serial TEXT UNIQUE)";

  @TempDir Path root;
  private TestFleet fleet;
  private Process server;
  private URI adminUri;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new TestFleet(root, SCHEMA);
    fleet.addDevices("ana");
  }

  @AfterEach
  void stopFleet() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
    fleet.close();
  }

  @Test
  void statusReportsSharedCredentials() {
    fleet.runCommand("join", "twin", "--credentials=" + root.resolve("ana.credentials"));
    fleet.executeDirectly("ana", "INSERT INTO job(id) VALUES ('a')");
    fleet.executeDirectly("twin", "INSERT INTO job(id) VALUES ('b')");
    fleet.syncDevices("ana", "twin", "ana");

    assertThat(List.of("ana", "twin"))
        .map(name -> fleet.runCommand("status", name).standardOutput())
        .allSatisfy(status -> assertThat(status).contains("same credentials"));
  }

  @Test
  void statusReportsRevocation() {
    fleet.runCommand("revoke", HEADQUARTERS, "ana");
    fleet.tryCommand("sync", "ana").checkExitCode(1);

    assertThat(fleet.readReport("status", "ana").toString()).contains("\"is_revoked\":true");
  }

  @Test
  void adoptionCheckNamesUpsertsThatStopWorking() {
    Path file = root.resolve("application.db");
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      database.executeScript(SCHEMA);
    }

    assertThat(fleet.runCommand("init", "other", "--from=" + file, "--check").standardOutput())
        .doesNotContain("as it is")
        .contains("ON CONFLICT");
  }

  @Test
  void adminEndpointsNeedTokenOnLoopback() throws IOException {
    restartWithAdminServer();

    for (String path : List.of("", "fleet.json", "metrics")) {
      assertThat(openConnection(path).getResponseCode()).as(path).isEqualTo(401);
    }
  }

  @Test
  void fleetReportOmitsRowKeyOfFailedTrigger() throws IOException {
    fleet.addDevices("ben");
    restartWithAdminServer();
    for (String name : List.of(HEADQUARTERS, "ben")) {
      fleet.executeDirectly(
          name,
          "CREATE TRIGGER local_veto BEFORE INSERT ON job BEGIN SELECT RAISE(ABORT, NEW.id); END");
    }
    fleet.executeDirectly("ana", "INSERT INTO job(id) VALUES ('customer-4711')");
    fleet.syncDevices("ana");
    fleet.tryCommand("sync", "ben");

    waitForText("fleet.json", "local_veto");
    assertThat(readEndpoint("fleet.json")).doesNotContain("customer-4711");
  }

  @Test
  void fleetReportOmitsErrorTextOfFailedMerge() throws IOException {
    fleet.addDevices("ben");
    restartWithAdminServer();
    for (String name : List.of(HEADQUARTERS, "ben")) {
      fleet.executeDirectly(
          name,
"""
BEGIN; CREATE INDEX local_veto ON job(abs(id)); PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'abs', '"customer-4711"') WHERE name = 'local_veto'; COMMIT""");
    }
    fleet.executeDirectly("ana", "INSERT INTO job(id) VALUES ('customer-4711')");
    fleet.syncDevices("ana");
    fleet.tryCommand("sync", "ben");

    waitForText("fleet.json", "apply_error");
    assertThat(readEndpoint("fleet.json")).doesNotContain("customer-4711");
  }

  @Test
  void fleetReportOmitsKeyOfDifferingRow() throws IOException {
    restartWithAdminServer();
    fleet.executeDirectly(
        "ana", "INSERT INTO job(id) VALUES ('customer-4711'); DELETE FROM _syncline_outbox");
    fleet.tryCommand("sync", "ana").checkExitCode(1);
    fleet.tryCommand("sync", "ana").checkExitCode(1);

    waitForText("fleet.json", "ana: ");
    assertThat(readEndpoint("fleet.json")).doesNotContain("customer-4711");
  }

  @Test
  void metricsCountEachProblemOfTheFleet() throws IOException {
    fleet.addDevices("ben");
    fleet.addDepot("north");
    restartWithAdminServer();
    waitForText("fleet.json", "\"is_connected\":true");
    fleet.executeDirectly(HEADQUARTERS, "INSERT INTO job VALUES ('a', 'S-1')");
    fleet.executeDirectly("ana", "INSERT INTO job VALUES ('b', 'S-1')");
    fleet.syncDevices("ana");
    fleet.executeDirectly("ana", "ALTER TABLE job ADD extra");
    fleet.tryCommand("sync", "ana");
    fleet.getCluster().tryCommand(List.of("-Dsyncline.clock.offset=PT2H"), "sync", "ben");
    fleet.killNode("north");

    for (String check :
        List.of(
            "failing_devices", "refused_clocks", "unreachable_depots", "violated_constraints")) {
      waitForText("metrics", "syncline_fleet_health_failures{check=\"" + check + "\"} 1.0");
    }
    assertThat(readEndpoint("metrics")).contains("syncline_fleet_problem_sites 1.0");
  }

  @Test
  void metricsAndPageCountTheFleetsConflicts() throws IOException {
    fleet.addDevices("ben");
    restartWithAdminServer();
    fleet.executeDirectly("ana", "INSERT INTO job VALUES ('a', 'S-1')");
    fleet.runCommand("sql", "ben", "INSERT INTO job VALUES ('a', 'S-2')");
    fleet.syncDevices("ana", "ben", "ana");

    waitForText("metrics", "syncline_fleet_conflicts 2.0");
    waitForText("fleet.json", "\"fleet_conflict_count\":2");
    fleet.runCommand("revoke", HEADQUARTERS, "ana");
    waitForText("metrics", "syncline_fleet_conflicts 0.0");
  }

  private void restartWithAdminServer() throws IOException {
    fleet.killNode(HEADQUARTERS);
    List<String> arguments =
        List.of(
            "serve",
            root.resolve(HEADQUARTERS).toString(),
            "--listen=" + fleet.getCluster().getAddress(HEADQUARTERS),
            "--admin=127.0.0.1:0");
    server =
        SynclineLauncher.createProcessBuilder(SynclineLauncher.SHORT_RUN_OPTIONS, arguments)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String firstLine = server.inputReader(UTF_8).readLine();
    adminUri = URI.create(firstLine.substring(firstLine.indexOf("http://")));
  }

  private void waitForText(String path, String text) {
    TestFleet.waitUntil(path + " contains " + text, () -> readEndpoint(path).contains(text));
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    return (HttpURLConnection) adminUri.resolve(path).toURL().openConnection();
  }

  private String readEndpoint(String path) {
    try {
      HttpURLConnection connection = openConnection(path);
      connection.setRequestProperty(
          "Authorization", "Bearer " + AdminToken.loadOrCreate(root.resolve(HEADQUARTERS)));
      try (InputStream input = connection.getInputStream()) {
        return new String(input.readAllBytes(), UTF_8);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
