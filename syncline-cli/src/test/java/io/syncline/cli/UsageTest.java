package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.command.CommandCatalog;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ExitCode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
  static final List<String> COMMAND_NAMES = CommandCatalog.NAMES;

  @ParameterizedTest
  @FieldSource("COMMAND_NAMES")
  void everyCommandHasHelpWithAnExample(String name) {
    String help = InProcessCommand.runCommand(name, "--help").checkExitCode(0).standardOutput();
    assertThat(help).contains("Usage: syncline " + name, "Example");
  }

  @ParameterizedTest
  @FieldSource("COMMAND_NAMES")
  void everyCommandIsDocumented(String name) {
    assertThat(Path.of("../docs/command-line.md")).content().contains("| `" + name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "statsu d",
        "status",
        "status d --unknown",
        "cluster",
        "cluster up d --depots -1",
        "init d --check",
        "pin d twelve",
        "sync d --depot no-port",
        "serve d",
        "sql d --json --csv",
        "sql d --jsno",
        "help",
        "enroll d --name a --output f",
        "enroll d --name a --role headquarters --depot h:1 --output f",
        "fleet d --not-synced-since 01/02/2027",
        "quarantine d --limit 0",
        "skip d --site a --batch 12"
      })
  void usageErrorExitsWithTwo(String commandLine) {
    CommandResult result = InProcessCommand.runCommand(commandLine.split(" ", -1));
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.standardOutput()).isEmpty();
    assertThat(result.standardError()).startsWith("error: ").contains("--help");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status DIR",
        "sync DIR",
        "sql DIR VALUES(1)",
        "pin DIR 1",
        "digest DIR",
        "quarantine DIR",
        "migrate DIR DIR --yes",
        "serve DIR --listen 127.0.0.1:0",
        "backup DIR DIR/backup",
        "cluster down DIR"
      })
  void directoryThatIsNotASiteStaysUnchanged(String commandLine, @TempDir Path directory) {
    String[] arguments =
        Stream.of(commandLine.split(" ", -1))
            .map(word -> word.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    CommandResult result = InProcessCommand.runCommand(arguments).checkExitCode(ExitCode.FAILED);
    assertThat(result.standardError()).hasLineCount(1).contains(directory.toString(), " is not a");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void printsVersionAndCompletionScript() {
    assertThat(InProcessCommand.runCommand("--version").standardOutput()).startsWith("syncline ");
    assertThat(InProcessCommand.runCommand("completion").standardOutput())
        .contains("complete -F", "--not-synced-since");
  }
}
