package io.syncline.cli.command;

import io.syncline.cli.input.EnrollmentCsv;
import io.syncline.cli.input.EnrollmentRow;
import io.syncline.cli.input.PartitionList;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.StatusReport;
import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Enroll sites, at headquarters, and write their credentials files.",
    footer = {
      "%nExamples:",
      "  syncline enroll hq --name laptop-17 --role device --depot depot1:7400 \\",
      "      --output laptop-17.credentials",
      "  syncline enroll hq --csv laptops.csv --depot depot1:7400 --output credentials"
    })
final class EnrollCommand extends SiteCommand {
  @Option(names = "--name", paramLabel = "NAME", description = "The new site's unique name.")
  @Nullable String name;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description =
          "Enroll every row of a file with the columns name and, optionally, role, depot, partitions.")
  @Nullable Path csvFile;

  @Option(names = "--role", paramLabel = "device|depot", description = "Default: device.")
  Role role = Role.DEVICE;

  @Option(
      names = "--depot",
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "The running depots that the site joins from and tries first.")
  List<Address> depots = new ArrayList<>();

  @Option(
      names = "--partitions",
      arity = "1..*",
      paramLabel = "PARTITION",
      description = "The partitions that a device holds. Default: all.")
  List<String> partitionNames = new ArrayList<>();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The credentials file; with --csv, the directory for NAME.credentials.")
  Path output;

  @Mixin HeadquartersOnlyOption headquartersOnlyOption;
  @Mixin ReportOption reportOption;

  @Override
  void validateArguments() {
    checkUsage((name == null) != (csvFile == null), "pass either --name or --csv");
    checkUsage(csvFile != null || !depots.isEmpty(), "--name needs --depot HOST:PORT");
  }

  @Override
  int runOnSite(Site site) throws IOException {
    PartitionList partitions =
        new PartitionList(site.getControlStore().getView().getPartitionRecords().getNames());
    Subscription subscription = partitions.parseSubscription(partitionNames);
    List<EnrollmentRow> rows =
        csvFile == null
            ? List.of(new EnrollmentRow(Objects.requireNonNull(name), role, depots, subscription))
            : new EnrollmentCsv(role, depots)
                .setPartitions(partitions, subscription)
                .readRows(csvFile);
    rows.forEach(EnrollCommand::checkRegionalDepotsEnabled);
    checkCoverage(site, rows);
    prepareOutput(site, rows);
    rows = enrollSites(site, rows);
    List<Report> reports = rows.stream().map(this::describeEnrollment).toList();
    List<String> lines = rows.stream().map(this::formatJoinCommand).toList();
    reportOption.printOutcome(
        getContext(),
        csvFile == null ? reports.get(0) : new Report().addField("sites", reports),
        Text.format(
            "Enrolled %s. Copy each credentials file privately to its machine, and run there:%n%s",
            TextFormat.formatCount(rows.size(), "site"), String.join("\n", lines)));
    return ExitCode.DONE;
  }

  /**
   * A regional depot stores and merges only its own partitions, so its cost does not grow with the
   * fleet. The switch is off until every command and runbook procedure supports such depots; see
   * journal/regional-depots.md.
   */
  private static void checkRegionalDepotsEnabled(EnrollmentRow row) {
    if (row.role().isDepot()
        && !row.subscription().isAll()
        && !Boolean.getBoolean("syncline.regionalDepots")) {
      throw new SynclineException(
          Text.format(
              "'%s' cannot have a subscription: only a device can, and depots hold all partitions",
              row.name()));
    }
  }

  private void checkCoverage(Site site, List<EnrollmentRow> rows) {
    FleetView view = site.getControlStore().getView();
    List<Subscription> newDepots =
        rows.stream().filter(row -> row.role().isDepot()).map(EnrollmentRow::subscription).toList();
    rows.stream()
        .filter(row -> !row.role().isDepot())
        .forEach(
            row ->
                headquartersOnlyOption.checkCoverage(
                    view, newDepots, row.name(), row.subscription()));
  }

  /** A name can be enrolled once, so every file must be writable before anything is enrolled. */
  private void prepareOutput(Site site, List<EnrollmentRow> rows) throws IOException {
    for (EnrollmentRow row : rows) {
      // An interrupted run can have written the file of an enrolled name.
      if (site.getControlStore()
          .findSite(row.name())
          .filter(known -> !known.isRevoked())
          .isEmpty()) {
        checkOutputIsAbsent(row);
      }
    }
    Path outputDirectory = DurableFiles.getParentDirectory(getOutputFile(rows.get(0)));
    if (!Files.isDirectory(outputDirectory)) {
      DurableFiles.createPrivateDirectory(outputDirectory);
    }
    Files.delete(Files.createTempFile(outputDirectory, "enroll", ".tmp"));
  }

  private void checkOutputIsAbsent(EnrollmentRow row) {
    if (Files.exists(getOutputFile(row))) {
      throw new SynclineException(getOutputFile(row) + " exists; choose another --output");
    }
  }

  /** Returns {@code rows} without those that were revoked after an interrupted enrollment. */
  private List<EnrollmentRow> enrollSites(Site site, List<EnrollmentRow> rows) throws IOException {
    List<Integer> enrolledIndexes = new ArrayList<>();
    List<EnrollmentRequest> requests =
        rows.stream()
            .map(row -> new EnrollmentRequest(row.name(), row.role(), row.subscription()))
            .toList();
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      // Each write waits for an fsync.
      headquarters.enrollSitesDurably(
          requests,
          files -> {
            IntStream.range(0, rows.size())
                .filter(index -> site.getControlStore().isEnrolled(files.get(index)))
                .forEach(enrolledIndexes::add);
            enrolledIndexes.parallelStream()
                .forEach(index -> writeCredentials(files.get(index), rows.get(index)));
          });
    }
    return enrolledIndexes.stream().map(rows::get).toList();
  }

  private void writeCredentials(CredentialsFile file, EnrollmentRow row) {
    if (Files.exists(getOutputFile(row))
        && !CredentialsFile.read(getOutputFile(row))
            .enrollmentRecord()
            .equals(file.enrollmentRecord())) {
      checkOutputIsAbsent(row);
    }
    new CredentialsFile(
            file.credentials(), file.enrollmentRecord(), file.initialRecords(), row.depots(), null)
        .write(getOutputFile(row));
  }

  private Report describeEnrollment(EnrollmentRow row) {
    return new Report()
        .addField("name", row.name())
        .addField("role", row.role())
        .addField("depots", row.depots())
        .addField("partitions", StatusReport.listPartitionNames(row.subscription()))
        .addField("credentials", getOutputFile(row))
        .addField("join_command", formatJoinCommand(row));
  }

  private String formatJoinCommand(EnrollmentRow row) {
    String file = getOutputFile(row).toString();
    boolean needsQuotes = !file.matches("[\\p{L}\\p{N}_@./:\\\\-]+");
    return Text.format(
        "syncline join %s --credentials %s",
        row.name(), needsQuotes ? "'" + file.replace("'", "'\\''") + "'" : file);
  }

  private Path getOutputFile(EnrollmentRow row) {
    return csvFile == null ? output : output.resolve(row.name() + ".credentials");
  }
}
