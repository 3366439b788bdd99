package io.syncline.distribution;

import io.syncline.cli.Preloading;
import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.command.CommandRunner;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.ProcessContext;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.storage.merge.WriterMode;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs the commands whose start time matters, so that the JVM can archive their classes. */
final class StartupTraining {
  private static final String SCHEMA =
      "CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT UNIQUE, hours REAL, pager BLOB)";
  private static final String EDITS =
      """
      WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 6000)
      INSERT INTO job(title, hours, pager) SELECT hex(randomblob(16)), n, x'00' FROM series;
      UPDATE job SET hours = 0 WHERE hours < 9; DELETE FROM job WHERE hours = 9; SELECT 1""";
  private static final String SCHEMA_CHANGE =
      "ALTER TABLE job RENAME hours TO duration; ALTER TABLE job DROP pager";
  private static final String CONVERSION = "UPDATE job SET duration = duration * 60";

  private final LocalCluster cluster;
  private final Path root;

  private StartupTraining(Path root) {
    this.cluster = new LocalCluster(root, SynclineLauncher.SHORT_RUN_OPTIONS);
    this.root = root;
  }

  public static void main(String[] arguments) throws IOException {
    Preloading.startPreloading("sync").join();
    new CommandRunner(ProcessContext.createForSystem()).runCommand("--version");
    StartupTraining training = new StartupTraining(Files.createTempDirectory("syncline-training-"));
    try {
      training.runCommands();
    } finally {
      training.cluster.stopNodes();
      DurableFiles.deleteRecursively(training.root);
    }
    System.exit(0);
  }

  private void runCommands() throws IOException {
    runCommand("init", LocalCluster.HEADQUARTERS);
    publishMigration("V1__create.sql", SCHEMA);
    cluster.startDepot(LocalCluster.HEADQUARTERS);
    String depot = "--depot=" + cluster.getAddress(LocalCluster.HEADQUARTERS);
    for (String name : List.of("writer", "reader")) {
      Path file = root.resolve(name + ".credentials");
      runCommand("enroll", LocalCluster.HEADQUARTERS, "--name=" + name, depot, "--output=" + file);
      runCommand("join", name, "--credentials=" + file);
      runCommand("sql", name, EDITS);
    }
    runCommand("sync", "writer");
    publishMigration("V2__change.sql", SCHEMA_CHANGE);
    for (String command : List.of("sync", "status", "quarantine", "violations", "digest")) {
      runCommand(command, "reader");
      runCommand(command, "reader", "--json");
    }
    runCommand("fleet", LocalCluster.HEADQUARTERS);
    publishMigration("V3__convert.sql", CONVERSION);
    System.setProperty(WriterMode.PROPERTY, "page"); // Migrates like a site with a large table.
    runCommand("sync", "writer");
  }

  private void publishMigration(String fileName, String sql) throws IOException {
    Path directory = Files.createDirectories(root.resolve("migrations"));
    Files.writeString(directory.resolve(fileName), sql);
    runCommand("migrate", LocalCluster.HEADQUARTERS, directory.toString(), "--yes");
  }

  private void runCommand(String command, String siteName, String... options) {
    List<String> arguments = cluster.listArguments(command, siteName, options);
    InProcessCommand.runCommand(arguments.toArray(String[]::new)).checkExitCode(0);
  }
}
