package io.syncline.cli.command;

import io.syncline.cli.process.ExitCode;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    description = "Print a completion script for bash and zsh.",
    footer = {"%nExample:", "  source <(syncline completion)"})
final class CompletionCommand extends BaseCommand {
  @Override
  public Integer call() {
    printLine(AutoComplete.bash("syncline", specification.root().commandLine()));
    return ExitCode.DONE;
  }
}
