package io.syncline.cli.command;

import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ProcessContext;
import io.syncline.core.time.Clock;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs a command in this JVM, with redirected standard streams. */
public final class InProcessCommand {
  private InProcessCommand() {}

  public static CommandResult runCommand(String... arguments) {
    return runCommand(Clock.SYSTEM, "", arguments);
  }

  public static CommandResult runCommand(Clock clock, String standardInput, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    InputStream input = new ByteArrayInputStream(standardInput.getBytes(StandardCharsets.UTF_8));
    ProcessContext context =
        new ProcessContext(clock, input, new PrintWriter(output), new PrintWriter(error), false);
    int exitCode = new CommandRunner(context).runCommand(arguments);
    return new CommandResult(List.of(arguments), exitCode, output.toString(), error.toString());
  }
}
