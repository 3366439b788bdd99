package io.syncline.cli.command;

import io.syncline.cli.process.ProcessContext;
import io.syncline.core.util.Release;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The parent of every command; holds the process context. */
@Command(
    name = "syncline",
    versionProvider = RootCommand.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    description = "An offline-first SQL database on plain SQLite files.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:done",
      "1:failed",
      "2:usage error",
      "3:refused for clock skew",
      "4:no depot reachable",
      "5:synced with an isolated depot"
    },
    footer = {
      "%nExamples:",
      "  syncline demo",
      "  syncline init hq --from app.db",
      "  syncline sync --help"
    })
public final class RootCommand {
  private final ProcessContext context;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version and exit.")
  boolean isVersionRequested;

  public RootCommand(ProcessContext context) {
    this.context = context;
  }

  ProcessContext getContext() {
    return context;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"syncline " + Release.NUMBER};
    }
  }
}
