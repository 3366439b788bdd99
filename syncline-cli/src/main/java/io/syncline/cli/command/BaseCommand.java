package io.syncline.cli.command;

import io.syncline.cli.process.ProcessContext;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command whose {@link #call} returns an {@code ExitCode}. picocli initializes the fields. */
abstract class BaseCommand implements Callable<Integer> {
  @Spec CommandSpec specification;

  final ProcessContext getContext() {
    return ((RootCommand) specification.root().userObject()).getContext();
  }

  /** Prints a line to standard output at once. */
  final void printLine(String line) {
    getContext().standardOutput().println(line);
    getContext().standardOutput().flush();
  }

  final void printWarning(String warning) {
    getContext().standardOutput().flush();
    getContext().standardError().println("warning: " + warning);
  }

  /** Fails with {@code ExitCode.USAGE} unless {@code isValid}. */
  final void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(specification.commandLine(), message);
    }
  }
}
