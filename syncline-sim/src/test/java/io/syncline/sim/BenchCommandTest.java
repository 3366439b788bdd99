package io.syncline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.command.CommandRunner;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ProcessContext;
import io.syncline.core.time.Clock;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each benchmark at a tiny scale, with real processes and sockets. */
@Tag("full")
class BenchCommandTest {
  @TempDir Path directory;

  @Test
  void reconnectPrintsItsStableResultLineLast() {
    CommandResult result =
        runTinyBenchmark("reconnect", "--variants", "cold,throttled,jdbc_writer,process_writer");

    assertThat(findLastLine(result))
        .matches(
            "reconnect edits=250 sync_s=[0-9.]+ baseline_s=[0-9.]+ ratio=[0-9.]+ bytes_per_edit=[0-9.]+ contents=ok");
    assertThat(result.standardOutput())
        .contains("median cold", "median throttled")
        .containsPattern("median jdbc_writer .* commit_p99_ms=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reconnect --backlog small_batches --profile wide --page-size 1024 --no-warm-up",
        "reconnect --aged-edits 20000 --variants cold --no-warm-up",
        "catch-up --writers 25",
        "connections --devices 20",
        "closed-streams --streams 100 --depots 3 --live-edits 4",
        "fan-out --watchers 3 --depots 20 --rate 100 --seconds 1",
        "fleet --depots 10 --devices 200",
        "ingest --writers 5",
        "latency",
        "local",
        "files"
      })
  void benchmarkEndsWithTheExpectedContents(String arguments) {
    assertThat(findLastLine(runTinyBenchmark(arguments.split(" ", -1)))).endsWith(" contents=ok");
  }

  @Test
  void growthAppliesEveryBatch() {
    assertThat(findLastLine(runTinyBenchmark("growth", "--days", "21")))
        .startsWith("growth contents=ok ")
        .containsPattern(" late_edits=[1-9]");
  }

  @Test
  void replayAppliesTheHeldEdits() {
    CommandResult result =
        runCommand(
            "replay",
            "--scale",
            "0.005",
            "--repeats",
            "1",
            "--work-directory",
            directory.toString());

    // One of the 100 writers touches no newer column, so its batch applies under the pin.
    assertThat(findLastLine(result)).startsWith("replay held_edits=9900 ").endsWith(" contents=ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--scale=0", "--scale=NaN", "--repeats=0", "--page-size=1000", "--writers=0"})
  void refusesAnInvalidOptionBeforeWritingFiles(String option) {
    CommandResult result =
        runCommand("reconnect", "--work-directory", directory.toString(), option);

    assertThat(result.exitCode()).isOne();
    assertThat(result.standardError()).contains("must be");
    assertThat(directory).isEmptyDirectory();
  }

  private CommandResult runTinyBenchmark(String... arguments) {
    Stream<String> options =
        Stream.of("--scale", "0.0005", "--repeats", "1", "--work-directory", directory.toString());
    return runCommand(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }

  private static CommandResult runCommand(String... benchArguments) {
    List<String> arguments = Stream.concat(Stream.of("bench"), Stream.of(benchArguments)).toList();
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    ProcessContext context =
        new ProcessContext(
            Clock.SYSTEM,
            InputStream.nullInputStream(),
            new PrintWriter(output),
            new PrintWriter(errors),
            false);
    int exitCode = new CommandRunner(context).runCommand(arguments.toArray(String[]::new));
    return new CommandResult(arguments, exitCode, output.toString(), errors.toString());
  }

  private static String findLastLine(CommandResult result) {
    return result.checkExitCode(0).standardOutput().lines().reduce("", (first, second) -> second);
  }
}
