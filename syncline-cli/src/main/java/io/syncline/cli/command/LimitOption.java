package io.syncline.cli.command;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --limit} option of the commands that list rows. */
final class LimitOption {
  private static final int MAX_LIMIT = 100_000;

  @Spec(Spec.Target.MIXEE)
  CommandSpec specification;

  private int limit = 50;

  @Option(names = "--limit", paramLabel = "N", description = "List at most N rows. Default: 50.")
  void setLimit(int limit) {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new ParameterException(
          specification.commandLine(), "--limit must be from 1 to " + MAX_LIMIT);
    }
    this.limit = limit;
  }

  int getLimit() {
    return limit;
  }
}
