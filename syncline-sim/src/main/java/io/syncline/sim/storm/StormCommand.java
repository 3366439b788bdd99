package io.syncline.sim.storm;

import picocli.CommandLine.Command;

/** The steps of a storm. Each machine runs one of them; none needs another channel. */
@Command(
    name = "storm",
    description = "Reconnects a whole fleet within a few minutes, on any number of machines.",
    subcommands = {
      PlanCommand.class,
      DepotCommand.class,
      LaptopCommand.class,
      ClientsCommand.class,
      ReportCommand.class,
      RehearseCommand.class
    })
public final class StormCommand {}
