package io.syncline.cli.command;

import io.syncline.cli.output.FeedLineWriter;
import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.feed.FeedReader;
import io.syncline.storage.feed.FeedStatus;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Give another program the changes of a site's rows.",
    subcommands = {
      FeedCommand.CreateCommand.class,
      FeedCommand.ReadCommand.class,
      FeedCommand.AcknowledgeCommand.class,
      FeedCommand.ListCommand.class,
      FeedCommand.DropCommand.class
    },
    footer = {
      "%nExamples:",
      "  syncline feed create hq billing --tables invoice,job",
      "  syncline feed read hq billing --follow"
    })
final class FeedCommand {
  private static final String NAME_DESCRIPTION = "The feed's name.";

  @Command(
      name = "create",
      description = "Start recording the changes of a site's tables.",
      footer = {"%nExample:", "  syncline feed create hq billing --tables invoice,job"})
  static final class CreateCommand extends ReplicaCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = NAME_DESCRIPTION)
    String name;

    @Option(
        names = "--tables",
        paramLabel = "TABLE",
        description = "Names between commas. Default: all tables, also later ones.")
    List<String> tableLists = new ArrayList<>();

    @Override
    int runOnReplica(Site site, Replica replica) {
      Catalog catalog = replica.getSchema().getCatalog();
      List<String> tableNames =
          tableLists.stream()
              .flatMap(
                  list ->
                      catalog.findLiveTable(list).isPresent()
                          ? Stream.of(list)
                          : Stream.of(list.split(",", -1))
                              .map(String::strip)
                              .filter(part -> !part.isEmpty()))
              .toList();
      checkUsage(tableLists.isEmpty() || !tableNames.isEmpty(), "--tables names no table");
      replica.getFeeds().createFeed(name, tableNames);
      reportOption.printOutcome(
          getContext(),
          new Report().addField("feed", name),
          Text.format("Created feed %1$s.%nNext: syncline feed read %2$s %1$s", name, directory));
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "read",
      description = "Print the changes after a cursor as JSON lines, and then the next cursor.",
      footer = {
        "%nExample:",
        "  syncline feed read hq billing --after 12-9f3c1a2b4d5e6f70 --follow"
      })
  static final class ReadCommand extends SiteCommand {
    private static final long POLL_MILLIS = 20;

    @Parameters(index = "1", paramLabel = "NAME", description = NAME_DESCRIPTION)
    String name;

    @Option(
        names = "--after",
        paramLabel = "CURSOR",
        description = "The cursor of a commit line. Default: the acknowledged one.")
    @Nullable String cursor;

    @Option(names = "--follow", description = "Keep printing changes as they are committed.")
    boolean follows;

    @Override
    int runOnSite(Site site) throws IOException, InterruptedException {
      try (Replica replica = site.openReplica();
          FeedLineWriter lines = new FeedLineWriter(directory)) {
        FeedReader reader = replica.openFeedReader(name, cursor);
        PrintWriter output = getContext().standardOutput();
        FeedReader.Commit printed = null;
        do {
          awaitCatchUp(site, replica);
          if (reader.hasNewCommit()) {
            FeedReader.Commit commit = reader.readChanges(lines);
            if (!commit.equals(printed)) {
              lines.printLines(commit, output);
              printed = commit;
            }
          }
          Thread.sleep(follows ? POLL_MILLIS : 0);
        } while (follows && !output.checkError());
        return ExitCode.DONE; // CommandRunner reports an error of the output.
      }
    }

    /** A consumer would act again on the old rows of a restored server. */
    private void awaitCatchUp(Site site, Replica replica) throws InterruptedException {
      if (!site.getIdentity().role().isDepot() || CatchUpState.isCaughtUp(replica.getDatabase())) {
        return;
      }
      String problem =
          directory + " has not caught up with the fleet since it was joined or restored";
      if (!follows) {
        throw new SynclineException(
            problem + "; run 'syncline serve' until 'syncline status' shows that it is caught up");
      }
      printWarning(problem + "; the feed continues once it has");
      while (!CatchUpState.isCaughtUp(replica.getDatabase())) {
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  @Command(
      name = "acknowledge",
      description = "Record that the consumer has stored the changes up to a cursor.",
      footer = {"%nExample:", "  syncline feed acknowledge hq billing 12-9f3c1a2b4d5e6f70"})
  static final class AcknowledgeCommand extends ReplicaCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = NAME_DESCRIPTION)
    String name;

    @Parameters(index = "2", paramLabel = "CURSOR", description = "The cursor of a commit line.")
    String cursor;

    @Override
    int runOnReplica(Site site, Replica replica) {
      replica.getFeeds().acknowledgeCursor(name, cursor);
      reportOption.printOutcome(
          getContext(),
          new Report().addField("feed", name).addField("acknowledged_cursor", cursor),
          Text.format("Acknowledged cursor %s of feed %s.", cursor, name));
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "list",
      description = "List a site's feeds, and how far each consumer is behind.",
      footer = {"%nExample:", "  syncline feed list hq"})
  static final class ListCommand extends ReplicaCommand {
    @Override
    int runOnReplica(Site site, Replica replica) {
      List<Report> feeds =
          replica.getFeeds().listFeeds().stream().map(ListCommand::describeFeed).toList();
      reportOption.printReport(
          getContext(), new Report().addField("feed_count", feeds.size()).addField("feeds", feeds));
      return ExitCode.DONE;
    }

    private static Report describeFeed(FeedStatus feed) {
      return new Report()
          .addField("name", feed.name())
          .addField("tables", feed.tableNames())
          .addField("acknowledged_cursor", feed.acknowledgedCursor())
          .addField("pending_key_count", feed.pendingKeyCount())
          .addField("lag_seconds", feed.lagMillis() / 1000)
          .addField("last_reload_reason", feed.lastReloadReason())
          .addField(
              "last_reload",
              feed.lastReloadReason() == null
                  ? null
                  : Instant.ofEpochMilli(feed.lastReloadMillis()));
    }
  }

  @Command(
      name = "drop",
      description = "Delete a feed, with its cursors and the changes that only it needs.",
      footer = {"%nExample:", "  syncline feed drop hq billing"})
  static final class DropCommand extends ReplicaCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = NAME_DESCRIPTION)
    String name;

    @Override
    int runOnReplica(Site site, Replica replica) {
      replica.getFeeds().dropFeed(name);
      reportOption.printOutcome(
          getContext(), new Report().addField("feed", name), "Dropped feed " + name + ".");
      return ExitCode.DONE;
    }
  }
}
