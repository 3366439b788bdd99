package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.sync.depot.ConfirmedClockRecords;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.time.OffsetDateTime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Confirm a depot's clock, so that it accepts edits without reaching a time authority.",
      "The confirmation lasts until the machine reboots or its clock steps. The depot may be running."
    },
    footer = {"%nExample:", "  syncline confirm-clock north 2027-01-09T08:30+01:00"})
final class ConfirmClockCommand extends SiteCommand {
  @Parameters(
      index = "1",
      paramLabel = "TIME",
      description = "The present time from another source, in ISO 8601 with its UTC offset.")
  OffsetDateTime time;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    checkDepot(site);
    Instant confirmedTime = ConfirmedClockRecords.confirmClock(site, time.toInstant());
    reportOption.printOutcome(
        getContext(),
        new Report().addField("confirmed_time", confirmedTime),
        "Confirmed the clock, which reads " + confirmedTime + ".");
    return ExitCode.DONE;
  }
}
