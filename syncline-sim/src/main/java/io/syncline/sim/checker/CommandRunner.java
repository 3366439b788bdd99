package io.syncline.sim.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs Syncline commands as child processes, with their output in one log file. Thread-safe. */
final class CommandRunner implements AutoCloseable {
  private final Path logFile;
  private final List<String> planOptions;
  private final List<Process> processes = new ArrayList<>();
  private boolean isClosed;
  private volatile @Nullable String previousLauncher;

  /** Runs the plan's previous release, if it has one, until {@link #upgradeRelease}. */
  CommandRunner(Path logFile, CheckPlan plan) {
    this.logFile = logFile;
    previousLauncher = plan.previousLauncher();
    planOptions = plan.listJvmOptions();
  }

  boolean usesPreviousRelease() {
    return previousLauncher != null;
  }

  void upgradeRelease() {
    previousLauncher = null;
  }

  Process startCommand(Duration clockOffset, Object... arguments) throws IOException {
    return startProcess(createBuilder(clockOffset, arguments));
  }

  /** Returns the exit code. */
  int runCommand(Object... arguments) throws IOException, InterruptedException {
    return startCommand(Duration.ZERO, arguments).waitFor();
  }

  void requireSuccess(Object... arguments) throws IOException, InterruptedException {
    int exitCode = runCommand(arguments);
    if (exitCode != 0) {
      throw new SynclineException(
          Text.format("%s ended with exit code %d; see %s", List.of(arguments), exitCode, logFile));
    }
  }

  JsonNode queryJson(Object... arguments) throws IOException, InterruptedException {
    return tryQueryJson(arguments)
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format("%s failed; see %s", List.of(arguments), logFile)));
  }

  /** Returns empty unless the exit code is 0. */
  Optional<JsonNode> tryQueryJson(Object... arguments) throws IOException, InterruptedException {
    Process process =
        startProcess(
            createBuilder(Duration.ZERO, arguments).redirectOutput(ProcessBuilder.Redirect.PIPE));
    JsonNode output = EventLog.JSON.readTree(process.getInputStream());
    return process.waitFor() == 0 ? Optional.of(output) : Optional.empty();
  }

  /** Counts the lines with {@code text} in the output of all commands so far. */
  long countOutputLines(String text) throws IOException {
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.contains(text)).count();
    }
  }

  /** Sends {@code STOP} or {@code CONT}, for which Java has no API. */
  static void sendSignal(Process process, String signalName)
      throws IOException, InterruptedException {
    if (process.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid()).start().waitFor();
    }
  }

  static void killProcess(Process process) {
    // On JDK 17, onExit() of an exited process awaits any process that has reused its id.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private ProcessBuilder createBuilder(Duration clockOffset, Object... arguments)
      throws IOException {
    List<String> words = Stream.of(arguments).map(Object::toString).toList();
    // Most of these processes end within seconds, before the optimizing compiler would pay off.
    List<String> options = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1"));
    options.addAll(planOptions);
    if (!clockOffset.isZero()) {
      options.add("-Dsyncline.clock.offset=" + clockOffset);
    }
    Files.writeString(
        logFile,
        Text.format("%s %s %s%n", Instant.now(), clockOffset, words),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    ProcessBuilder.Redirect log = ProcessBuilder.Redirect.appendTo(logFile.toFile());
    return createReleaseBuilder(options, words).redirectOutput(log).redirectError(log);
  }

  private ProcessBuilder createReleaseBuilder(List<String> jvmOptions, List<String> arguments) {
    String launcher = previousLauncher;
    if (launcher == null) {
      String profile = arguments.get(0).equals("serve") ? "serve" : "device";
      return SynclineLauncher.createJavaProcessBuilder(
          profile, jvmOptions, "io.syncline.cli.Main", arguments);
    }
    ProcessBuilder builder = new ProcessBuilder(launcher);
    builder.command().addAll(arguments);
    builder.environment().put("JAVA_OPTS", String.join(" ", jvmOptions));
    return builder;
  }

  private synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (isClosed) {
      throw new IOException("the recorder has stopped");
    }
    processes.removeIf(process -> !process.isAlive());
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    processes.forEach(CommandRunner::killProcess);
  }
}
