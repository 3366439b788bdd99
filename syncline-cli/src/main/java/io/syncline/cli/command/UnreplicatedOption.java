package io.syncline.cli.command;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that define tables. */
final class UnreplicatedOption {
  @Option(
      names = "--unreplicated",
      paramLabel = "TABLE",
      description = "Do not replicate this new table; each site has its own rows. Repeatable.")
  List<String> tableNames = new ArrayList<>();
}
