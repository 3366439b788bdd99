package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Revoke a site, at headquarters. Depots disconnect and refuse it.",
    footer = {"%nExample:", "  syncline revoke hq laptop-17"})
final class RevokeCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The site to revoke, permanently.")
  String name;

  @Option(
      names = "--key-destroyed",
      description =
          "For a depot whose disk and backups nobody else can have: accept the edits that only devices got from it, and do not rebuild those devices.")
  boolean isKeyDestroyed;

  @Option(
      names = "--site-id",
      paramLabel = "ID",
      description = "Selects one of several sites that have had NAME.")
  @Nullable Integer siteId;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    int depotCount;
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      depotCount =
          Futures.awaitResult(
              headquarters.revokeSite(
                  name,
                  siteId == null ? OptionalInt.empty() : OptionalInt.of(siteId),
                  isKeyDestroyed));
    }
    reportOption.printOutcome(
        getContext(),
        new Report().addField("revoked_site", name).addField("notified_depot_count", depotCount),
        Text.format(
            "Revoked %s. %s confirmed it; the others receive it by gossip.",
            name, TextFormat.formatCount(depotCount, "depot")));
    if (depotCount == 0) {
      printWarning(
          "only headquarters has the revocation: no other depot confirmed it. Run 'serve' on headquarters so that they receive it, and back headquarters up");
    }
    return ExitCode.DONE;
  }
}
