package io.syncline.sim.checker;

import io.syncline.cli.command.CommandProvider;
import picocli.CommandLine.Command;

/** {@code syncline check}: the history checker for real processes. */
@Command(
    name = "check",
    description =
        "Records real processes under faults and checks the record against every promise.",
    subcommands = {LocalCommand.class, PlanCommand.class, RecordCommand.class, VerifyCommand.class},
    footer = {"%nExample:", "  syncline check local run --depots 4 --devices 12 --seconds 120"})
public final class CheckCommand implements CommandProvider {
  @Override
  public String getName() {
    return "check";
  }

  @Override
  public Object createCommand() {
    return new CheckCommand();
  }
}
