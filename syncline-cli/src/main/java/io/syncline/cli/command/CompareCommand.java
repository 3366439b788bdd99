package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Compare every row with a depot now, and repair the side that is wrong.",
      "'sync' and 'serve' do this in the background. Exits with 1 if a difference remains."
    },
    footer = {"%nExamples:", "  syncline compare laptop", "  syncline compare laptop --keep depot"})
final class CompareCommand extends SiteCommand {
  @Option(
      names = "--depot",
      paramLabel = "HOST:PORT",
      description = "Use only this depot; repeatable. Default: any known depot.")
  List<Address> depots = new ArrayList<>();

  @Option(
      names = "--keep",
      paramLabel = "site|depot|held",
      description =
          "For each row that the depot cannot decide: 'site' sends this site's row as a new edit, and 'depot' takes the depot's. 'held' sends the values that repairs have replaced.")
  @Nullable String keptSide;

  @Mixin ReportOption reportOption;

  @Override
  void validateArguments() {
    checkUsage(
        keptSide == null || keptSide.matches("site|depot|held"),
        "--keep must be site, depot or held");
  }

  @Override
  int runOnSite(Site site) {
    Resolution resolution =
        keptSide == null
            ? Resolution.AUTOMATIC
            : Resolution.valueOf("KEEP_" + keptSide.toUpperCase(Locale.ROOT));
    if (depots.isEmpty() && isOnlyFullCopy(site)) {
      throw new SynclineException(
          "no other depot holds every partition; run 'syncline compare' on a depot of each partition, which compares it with headquarters");
    }
    ComparisonResult result;
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        DeviceNode device = runtime.createDevice(site, SyncListener.NONE)) {
      result = Futures.awaitResult(device.compareContents(depots, resolution));
    }
    String problem =
        result.postponement() != null
            ? "the comparison is incomplete: " + result.postponement()
            : result.problem();
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("compared_byte_count", result.comparedByteCount())
            .addField("repaired_row_count", result.repairedRowCount())
            .addField("problem", problem),
        Text.format(
            "Compared %s and repaired %s.",
            TextFormat.formatBytes(result.comparedByteCount()),
            TextFormat.formatCount(result.repairedRowCount(), "row")));
    Stream.concat(result.warnings().stream(), Stream.ofNullable(problem))
        .distinct()
        .forEach(this::printWarning);
    return problem == null ? ExitCode.DONE : ExitCode.FAILED;
  }
}
