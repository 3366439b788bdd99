package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.process.CommandResult;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("full")
class DemoTest {
  @Test
  void passesEveryCheck() {
    CommandResult result = InProcessCommand.runCommand("demo").checkExitCode(0);
    assertThat(result.standardOutput())
        .contains("is on version 11", "is on version 12", "is on version 14")
        .contains("in quarantine", "exit code 3", "all digests are equal");
  }
}
