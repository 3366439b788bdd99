package io.syncline.cli;

import io.syncline.cli.command.CommandRunner;
import io.syncline.cli.process.ProcessContext;
import io.syncline.cli.process.WindowsArguments;
import java.util.concurrent.CompletableFuture;

/** The entry point of the {@code syncline} command. */
public final class Main {
  private Main() {}

  public static void main(String[] jvmArguments) {
    String[] arguments = WindowsArguments.resolveArguments(jvmArguments);
    CompletableFuture<Void> logging =
        Preloading.startPreloading(CommandRunner.getCommandName(arguments));
    CommandRunner runner = new CommandRunner(ProcessContext.createForSystem());
    logging.join();
    System.exit(runner.runCommand(arguments));
  }
}
