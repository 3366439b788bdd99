package io.syncline.sim.storm;

import picocli.CommandLine.Command;

/** The steps of a storm. Every machine runs {@code machine}, between one plan and one report. */
@Command(
    name = "storm",
    description = "Reconnects a whole fleet within a few minutes, on any number of machines.",
    subcommands = {
      PlanCommand.class,
      MachineCommand.class,
      ReportCommand.class,
      RehearseCommand.class
    })
public final class StormCommand {}
