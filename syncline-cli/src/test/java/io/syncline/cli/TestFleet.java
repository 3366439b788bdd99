package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.cluster.Polling;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A fleet whose depots are processes, and whose other commands run in the test's JVM. */
final class TestFleet implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path root;
  private final LocalCluster cluster;
  private int schemaVersion;

  /** Creates headquarters with {@code schema} as version 1, and starts it. */
  TestFleet(Path root, String schema) throws IOException {
    this.root = root;
    this.cluster = new LocalCluster(root, SynclineLauncher.SHORT_RUN_OPTIONS);
    runCommand("init", HEADQUARTERS);
    publishMigration(schema);
    cluster.startDepot(HEADQUARTERS, ReservedPorts.reservePort());
  }

  LocalCluster getCluster() {
    return cluster;
  }

  void publishMigration(String sql) throws IOException {
    Path directory = Files.createDirectories(root.resolve("migrations"));
    Files.writeString(directory.resolve("V" + ++schemaVersion + "__change.sql"), sql);
    runCommand("migrate", HEADQUARTERS, directory.toString(), "--yes");
  }

  /** Enrolls a site and returns the option that passes its credentials to {@code join}. */
  String enrollSite(String name, String role) {
    Path file = root.resolve(name + ".credentials");
    String depot = "--depot=" + cluster.getAddress(HEADQUARTERS);
    runCommand("enroll", HEADQUARTERS, "--name", name, "--role", role, depot, "--output=" + file);
    return "--credentials=" + file;
  }

  void addDevices(String... names) {
    for (String name : names) {
      runCommand("join", name, enrollSite(name, "device"));
    }
  }

  void addDepot(String name) {
    runCommand("join", name, enrollSite(name, "depot"));
    cluster.startDepot(name, ReservedPorts.reservePort());
  }

  void syncDevices(String... names) {
    Stream.of(names).forEach(name -> runCommand("sync", name));
  }

  void killNode(String name) {
    cluster.findNode(name).orElseThrow().process().killProcess();
  }

  CommandResult tryCommand(String command, String name, String... arguments) {
    return tryCommand(Clock.SYSTEM, command, name, arguments);
  }

  CommandResult tryCommand(Clock clock, String command, String name, String... arguments) {
    Stream<String> prefix = Stream.of(command, cluster.getDirectory(name).toString());
    return InProcessCommand.runCommand(
        clock, "", Stream.concat(prefix, Stream.of(arguments)).toArray(String[]::new));
  }

  CommandResult runCommand(String command, String name, String... arguments) {
    return tryCommand(command, name, arguments).checkExitCode(0);
  }

  JsonNode readReport(String command, String name, String... arguments) {
    Stream<String> jsonArguments = Stream.concat(Stream.of(arguments), Stream.of("--json"));
    return runCommand(command, name, jsonArguments.toArray(String[]::new)).parseJson();
  }

  /** Returns the first column of the first row. */
  String queryValue(String name, String query) {
    return readReport("sql", name, query).required(0).elements().next().asText();
  }

  /** Runs SQL as a foreign client of the plain file does. */
  void executeDirectly(String name, String sql) {
    try (Database database =
        Database.open(cluster.getDirectory(name).resolve("data.db"), Clock.SYSTEM)) {
      database.executeScript(sql);
    }
  }

  String readDigest(String name) {
    return readReport("digest", name).required("digest").asText();
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  @Override
  public void close() {
    cluster.stopNodes();
  }
}
