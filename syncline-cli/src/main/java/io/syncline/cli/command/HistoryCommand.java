package io.syncline.cli.command;

import io.syncline.cli.input.KeyArgument;
import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.WriteReports;
import io.syncline.core.SynclineException;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "On a depot: list the retained writes to a row, and what became of each.",
    footer = {
      "%nExamples:",
      "  syncline history hq work_order 4711",
      "  syncline history hq stock van-3 \"x'00ff'\" --json"
    })
final class HistoryCommand extends ReplicaCommand {
  @Parameters(index = "1", paramLabel = "TABLE", description = "The table's current name.")
  String tableName;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "One value per primary-key column. x'00ff' is a blob; '7' is text.")
  List<String> keyWords;

  @Override
  int runOnReplica(Site site, Replica replica) {
    checkDepot(site);
    Table table =
        replica
            .getSchema()
            .getCatalog()
            .findLiveTable(tableName)
            .orElseThrow(
                () ->
                    new SynclineException(
                        "no replicated table is named '" + tableName + "'; 'digest' lists them"));
    RowKey key = KeyArgument.parseKey(table, keyWords);
    if (!replica.getSubscription().containsRow(table, key)) {
      throw new SynclineException(
          Text.format(
              "this depot holds only the partitions %s, and the row is in another; run 'history' on a depot that holds it, or at headquarters",
              replica.getSubscription()));
    }
    WriteReports reports = new WriteReports(site, replica);
    List<Report> writes = reports.listRowWrites(table, key);
    boolean isComplete = reports.isLogComplete();
    reportOption.printReport(
        getContext(),
        new Report()
            .addField("table", table.getName())
            .addField("key", KeyVersions.toStoredValues(table, key))
            .addField("is_complete", isComplete)
            .addField("write_count", writes.size())
            .addField("writes", writes));
    if (!isComplete) {
      printWarning(
          "earlier writes to this row may exist: they are past the retention of this depot's log");
    }
    return ExitCode.DONE;
  }
}
