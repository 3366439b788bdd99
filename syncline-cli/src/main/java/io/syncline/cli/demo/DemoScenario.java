package io.syncline.cli.demo;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.cluster.Polling;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.OffsetClock;
import io.syncline.core.SynclineException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the demo through the command line on real processes, and checks each result that it prints.
 */
public final class DemoScenario {
  private static final String NORTH = "depot-north";
  private static final String SOUTH = "depot-south";
  private static final String ANA = "laptop-ana";
  private static final String BEN = "laptop-ben";
  private static final String CHO = "laptop-cho";
  private static final String TABLET = "tablet";
  private static final List<String> DEVICES = List.of(ANA, BEN, CHO, TABLET);
  private static final List<String> SITES =
      List.of(HEADQUARTERS, NORTH, SOUTH, ANA, BEN, CHO, TABLET);
  private static final Duration GOSSIP_TIMEOUT = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final Path migrationDirectory;
  private final PrintWriter output;
  private final Function<String[], CommandResult> commandRunner;

  public DemoScenario(
      LocalCluster cluster,
      Path migrationDirectory,
      PrintWriter output,
      Function<String[], CommandResult> commandRunner) {
    this.commandRunner = commandRunner;
    this.cluster = cluster;
    this.migrationDirectory = migrationDirectory;
    this.output = new PrintWriter(output, true);
  }

  /** Runs every step; throws at the first check that fails. The caller stops the cluster. */
  public void runScenario() {
    startFleet();
    pinSchemaVersions();
    editOffline();
    holdNewerEdit();
    refuseFastClock();
    replayHeldEdits();
    verifyConvergence();
  }

  private void startFleet() {
    output.println("1. Start headquarters and two depots, each a process; join four devices.");
    cluster.runCommand("init", HEADQUARTERS);
    publishMigrations(11);
    cluster.startDepot(HEADQUARTERS);
    List.of(NORTH, SOUTH).parallelStream().forEach(this::startDepot);
    DEVICES.parallelStream().forEach(name -> cluster.createSite(name, "device", getDepot(name)));
    for (String name : List.of(HEADQUARTERS, NORTH, SOUTH)) {
      output.println("   " + name + " listens on " + cluster.getAddress(name));
    }
  }

  private void pinSchemaVersions() {
    output.println("\n2. Publish versions 12 to 14. Two laptops are pinned to older versions.");
    cluster.runCommand("pin", ANA, "11");
    cluster.runCommand("pin", BEN, "12");
    publishMigrations(14);
    checkAfterSync(ANA, "is on version 11", () -> readStatus(ANA, "schema_version") == 11);
    checkAfterSync(BEN, "is on version 12", () -> readStatus(BEN, "schema_version") == 12);
    checkAfterSync(CHO, "is on version 14", () -> readStatus(CHO, "schema_version") == 14);
  }

  private void editOffline() {
    output.println("\n3. Edit offline. Version 13 renamed notes; version 14 dropped pager.");
    executeSql(ANA, "UPDATE work_order SET notes = 'seal worn', pager = 'p-7' WHERE id = 1");
    executeSql(BEN, "UPDATE work_order SET priority = 2 WHERE id = 1");
    executeSql(CHO, "UPDATE work_order SET state = 'done', signed_by = 'Cho' WHERE id = 2");
    checkCondition(
        "each laptop has one unsent edit",
        Stream.of(ANA, BEN, CHO).allMatch(name -> readStatus(name, "pending_edit_count") == 1));
  }

  private void holdNewerEdit() {
    output.println(
        "\n4. Reconnect: " + ANA + " through " + NORTH + ", the others through " + SOUTH);
    List.of(BEN, CHO).parallelStream().forEach(this::syncDevice);
    checkAfterSync(
        ANA,
        "holds the edits of versions 12 and 14 in quarantine",
        () -> readStatus(ANA, "quarantined_edit_count") == 2);
    checkCondition("no part of a held edit shows on " + ANA, hasValue(ANA, "state", 2, "new"));
    checkAfterSync(
        CHO,
        "shows the version 11 edit of notes in the renamed column",
        () -> hasValue(CHO, "summary", 1, "seal worn"));
  }

  private void refuseFastClock() {
    output.println("\n5. The tablet's clock runs two hours fast.");
    List<String> fastClock = List.of(new OffsetClock(Duration.ofHours(2)).toJvmOption());
    String sql = "UPDATE work_order SET state = 'cancelled', hours = 1.5 WHERE id = 3";
    output.println("   " + TABLET + "> " + sql);
    cluster.tryCommand(fastClock, "sql", TABLET, sql).checkExitCode(ExitCode.DONE);
    CommandResult refusal = cluster.tryCommand(fastClock, "sync", TABLET);
    output.println("   " + refusal.standardError().strip());
    checkCondition(
        "its sync is refused with exit code 3", refusal.exitCode() == ExitCode.CLOCK_SKEW);
    executeSql(CHO, "UPDATE work_order SET state = 'scheduled' WHERE id = 3");
    output.println("   The tablet's clock is corrected.");
    syncDevice(TABLET);
    checkAfterSync(CHO, "receives the tablet's saved edit", () -> hasValue(CHO, "hours", 3, "1.5"));
    checkCondition("the edit that was really later wins", hasValue(CHO, "state", 3, "scheduled"));
  }

  private void replayHeldEdits() {
    output.println("\n6. Release the pins.");
    List.of(ANA, BEN).parallelStream().forEach(name -> cluster.runCommand("unpin", name));
    checkAfterSync(
        ANA, "replayed its quarantine", () -> readStatus(ANA, "quarantined_edit_count") == 0);
    checkCondition("the held edit shows on " + ANA, hasValue(ANA, "signed_by", 2, "Cho"));
  }

  private void verifyConvergence() {
    output.println("\n7. Sync every device and compare all seven replicas.");
    BooleanSupplier isConverged =
        () -> {
          DEVICES.parallelStream().forEach(this::syncDevice);
          Set<String> digests = SITES.stream().map(this::readDigest).collect(Collectors.toSet());
          return digests.size() == 1;
        };
    boolean hasEqualDigests = Polling.waitUntil(GOSSIP_TIMEOUT, isConverged);
    checkCondition("all digests are equal: " + readDigest(HEADQUARTERS), hasEqualDigests);
    checkCondition(
        "the value for the dropped column is kept for review",
        readStatus(HEADQUARTERS, "dropped_value_count") == 1);
    CommandResult rows = cluster.runCommand("sql", BEN, "SELECT * FROM work_order");
    output.println();
    output.println(rows.standardOutput().indent(3));
  }

  private void startDepot(String name) {
    cluster.createSite(name, "depot", HEADQUARTERS);
    cluster.startDepot(name);
  }

  private void publishMigrations(int lastVersion) {
    DemoSchema.writeMigrations(migrationDirectory, lastVersion);
    cluster.runCommand("migrate", HEADQUARTERS, migrationDirectory.toString(), "--yes");
  }

  private static String getDepot(String deviceName) {
    return deviceName.equals(ANA) || deviceName.equals(TABLET) ? NORTH : SOUTH;
  }

  private void syncDevice(String name) {
    cluster.runCommand("sync", name, "--depot", cluster.getAddress(getDepot(name)));
  }

  private void executeSql(String name, String sql) {
    output.println("   " + name + "> " + sql);
    cluster.runCommand("sql", name, sql);
  }

  private long readStatus(String name, String field) {
    return runReport("status", name).required(field).asLong();
  }

  private String readDigest(String name) {
    return runReport("digest", name).required("digest").asText();
  }

  private boolean hasValue(String name, String column, int workOrderId, String expectedValue) {
    String query = "SELECT " + column + " FROM work_order WHERE id = " + workOrderId;
    return runReport("sql", name, query).path(0).path(column).asText().equals(expectedValue);
  }

  /** Runs a command that only reads in this JVM, which saves starting a process. */
  private JsonNode runReport(String command, String name, String... arguments) {
    List<String> allArguments = new ArrayList<>(cluster.listArguments(command, name, arguments));
    allArguments.add("--json");
    return commandRunner
        .apply(allArguments.toArray(String[]::new))
        .checkExitCode(ExitCode.DONE)
        .parseJson();
  }

  /** Repeats the sync until {@code isTrue} holds, because the depots gossip asynchronously. */
  private void checkAfterSync(String name, String description, BooleanSupplier isTrue) {
    BooleanSupplier isTrueAfterSync =
        () -> {
          syncDevice(name);
          return isTrue.getAsBoolean();
        };
    checkCondition(name + " " + description, Polling.waitUntil(GOSSIP_TIMEOUT, isTrueAfterSync));
  }

  private void checkCondition(String description, boolean isTrue) {
    if (!isTrue) {
      throw new SynclineException("demo check failed: " + description);
    }
    output.println("   [ok] " + description);
  }
}
