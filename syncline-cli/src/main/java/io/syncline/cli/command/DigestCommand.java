package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.storage.Replica;
import io.syncline.storage.report.Digest;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.DigestComparison;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Print a fingerprint of the replicated tables, or compare them with a depot's.",
      "A comparison reports equal, lagging or diverged, and exits with 1 if diverged."
    },
    footer = {
      "%nExamples:",
      "  syncline digest laptop",
      "  syncline digest laptop --depot depot1:7400"
    })
final class DigestCommand extends ReplicaCommand {
  @Option(names = "--depot", paramLabel = "HOST:PORT", description = "The depot to compare with.")
  @Nullable Address depot;

  @Override
  int runOnReplica(Site site, Replica replica) {
    warnIfRegional(site, "rows");
    return depot == null ? printDigest(replica.computeDigest()) : compareWithDepot(site, depot);
  }

  private int printDigest(Digest digest) {
    reportOption.printReport(
        getContext(),
        new Report()
            .addField("digest", digest.hash())
            .addField("schema_version", digest.schemaVersion())
            .addField(
                "tables", digest.tables().stream().map(DigestCommand::describeTable).toList()));
    return ExitCode.DONE;
  }

  private static Report describeTable(Digest.TableDigest table) {
    return new Report()
        .addField("name", table.name())
        .addField("row_count", table.rowCount())
        .addField("digest", table.hash());
  }

  private int compareWithDepot(Site site, Address address) {
    DigestComparison comparison;
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        DeviceNode device = runtime.createDevice(site, SyncListener.NONE)) {
      comparison = Futures.awaitResult(device.compareDigest(List.of(address)));
    }
    reportOption.printReport(
        getContext(),
        new Report()
            .addField("verdict", comparison.verdict())
            .addField("explanation", explainVerdict(comparison.verdict()))
            .addField("depot", comparison.depotName())
            .addField("schema_version", comparison.schemaVersion())
            .addField("depot_schema_version", comparison.depotSchemaVersion())
            .addField("differing_tables", comparison.differingTables()));
    return comparison.verdict() == DigestComparison.Verdict.DIVERGED
        ? ExitCode.FAILED
        : ExitCode.DONE;
  }

  private static String explainVerdict(DigestComparison.Verdict verdict) {
    return switch (verdict) {
      case EQUAL -> "both sites have the same rows";
      case LAGGING -> "the sites have applied different changes; sync, then compare again";
      case DIVERGED -> "the sites have applied the same changes but differ; see docs/runbook.md";
    };
  }
}
