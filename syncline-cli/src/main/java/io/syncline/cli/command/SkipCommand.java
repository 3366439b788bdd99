package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.SiteNames;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Quarantine;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Declare a batch lost, at headquarters, so that its held successors apply.",
      "Use it only if every disk that held the batch is gone."
    },
    footer = {"%nExample:", "  syncline skip hq --site laptop-17 --batch HASH"})
final class SkipCommand extends SiteCommand {
  @Option(names = "--site", required = true, paramLabel = "NAME", description = "The author.")
  String authorName;

  @Option(
      names = "--batch",
      required = true,
      paramLabel = "HASH",
      description = "The missing predecessor that 'quarantine' shows.")
  String batchHash;

  @Mixin ReportOption reportOption;

  @Override
  void validateArguments() {
    checkUsage(
        batchHash.matches("\\p{XDigit}{" + 2 * Hash.BYTE_COUNT + "}"),
        Text.format("--batch must be %d hexadecimal digits", 2 * Hash.BYTE_COUNT));
  }

  @Override
  int runOnSite(Site site) {
    List<Integer> namedIds = new SiteNames(site).listSiteIds(authorName);
    Hash hash = Hash.fromBytes(HexFormat.of().parseHex(batchHash));
    List<Integer> awaitedIds;
    Map<Integer, Set<Hash>> hashesByAuthorId = new TreeMap<>();
    try (Replica replica = site.openReplica()) {
      var missingBatches = replica.getQuarantine().listMissingPredecessors();
      awaitedIds =
          namedIds.stream()
              .filter(
                  siteId ->
                      missingBatches.contains(new Quarantine.MissingPredecessor(siteId, hash)))
              .toList();
      // If only other sites hold the successors, any site that has had the name can be the author.
      for (int authorId : awaitedIds.isEmpty() ? namedIds : awaitedIds) {
        hashesByAuthorId.put(authorId, replica.getQuarantine().listHashesToSkip(authorId, hash));
      }
    }
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      hashesByAuthorId.forEach(
          (authorId, hashes) ->
              hashes.forEach(
                  skipped -> Futures.awaitResult(headquarters.skipPredecessor(authorId, skipped))));
    }
    if (awaitedIds.isEmpty()) {
      printWarning(
          "no batch that headquarters holds was waiting for this one; compare HASH with 'syncline quarantine' on the site that holds its successors");
    }
    reportOption.printOutcome(
        getContext(),
        new Report().addField("site", authorName).addField("skipped_batch", hash),
        Text.format(
            "Skipped batch %s of %s. Each site replays at its next sync.", hash, authorName));
    return ExitCode.DONE;
  }
}
