package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.EditExporter;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Opens only {@code data.db}, so it also works on a revoked site and on a replaced directory. */
@Command(
    description = "Write a site's unsent edits as a SQL script to review and run on another site.",
    footer = {
      "%nExample:",
      "  syncline export laptop unsent.sql",
      "  syncline sql new-laptop < unsent.sql"
    })
final class ExportCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "The directory that has data.db.")
  Path directory;

  @Parameters(index = "1", paramLabel = "FILE", description = "The file to write.")
  Path file;

  @Option(
      names = "--unreplicated",
      description =
          "Add the edits that too few depots hold: fewer than three, or than all of a smaller fleet.")
  boolean includesUnreplicated;

  @Option(
      names = "--missing-from",
      paramLabel = "OTHER",
      description =
          "Write the edits, of any author, that the site in the directory OTHER lacks, and give it the revocations and other signed records.")
  @Nullable Path otherDirectory;

  @Mixin ReportOption reportOption;

  private long editCount;
  private long omittedWriteCount;

  @Override
  public Integer call() {
    Path databaseFile = directory.resolve("data.db");
    if (!Files.isRegularFile(databaseFile)) {
      throw new SynclineException(directory + " has no data.db; name the directory of a site");
    }
    DurableFiles.checkReplaceable(file, EditExporter.FIRST_LINE);
    try (Replica replica = Site.openReplicaOnly(directory, databaseFile, getContext().clock())) {
      new OldApplication(replica.getDatabase()).restoreColumns(replica.getSchema().getCatalog());
      DurableFiles.deleteAbandonedFiles(file);
      DurableFiles.writePrivateFile(file, stream -> writeScript(replica, stream));
    }
    reportOption.printOutcome(
        getContext(),
        new Report().addField("file", file).addField("edit_count", editCount),
        "Wrote " + TextFormat.formatCount(editCount, "edit") + " to " + file + ".");
    if (omittedWriteCount > 0) {
      printWarning(
          Text.format(
              "the script omits %s that would replace later ones in %s; review its comments 'Not repeated'",
              TextFormat.formatCount(omittedWriteCount, "write"), otherDirectory));
    }
    return ExitCode.DONE;
  }

  private long exportDeferredEdits(Replica replaced, PrintWriter output) throws IOException {
    Path siteDirectory = directory.resolve("..").toRealPath();
    Path databaseFile = siteDirectory.resolve("data.db");
    if (Files.isRegularFile(databaseFile)) {
      try (Replica restored =
          Site.openReplicaOnly(siteDirectory, databaseFile, getContext().clock())) {
        if (restored.getSiteId() == replaced.getSiteId()) {
          Path realDirectory = directory.toRealPath();
          boolean isRejected =
              DeferredEditMarker.listMarked(siteDirectory).stream()
                  .anyMatch(
                      edits ->
                          edits.directory().equals(realDirectory) && edits.rejectedHash() != 0);
          return EditExporter.exportDeferredEdits(
              replaced, restored, isRejected, includesUnreplicated, output, this::printWarning);
        }
      }
    }
    throw new SynclineException(
        Text.format(
            "%s has deferred edits, and its parent directory is not their site; move it back, or delete %s and export with --unreplicated",
            directory, directory.resolve(DeferredEditMarker.MARKER_NAME)));
  }

  /** No script can repeat a revocation, and the abandoned branch can have the only copy of one. */
  private void copySignedRecords(Site other) {
    if (Files.isRegularFile(directory.resolve("control.db"))) {
      try (Site site = Site.open(directory, getContext().clock())) {
        other.getControlStore().addUnorderedRecords(site.getControlStore());
      } catch (SynclineException e) {
        printWarning(
            Text.format(
                "%s can lack revocations, subscriptions and enrollments that only %s has, so repeat those commands: %s",
                otherDirectory, directory, e.getMessage()));
      }
    }
  }

  /** The script is made from {@code replica}, and a site merges an edit after it has logged it. */
  private void mergeLog(Replica replica) {
    SiteLayout layout = new SiteLayout(directory);
    if (Files.isRegularFile(layout.getLogFile()) && Files.isRegularFile(layout.getControlFile())) {
      try (Site site = Site.open(directory, getContext().clock())) {
        site.mergeLog(replica);
      } catch (SynclineException e) {
        printWarning(
            Text.format(
                "the script lacks any edit that only %s has: %s",
                layout.getLogFile(), e.getMessage()));
      }
    }
  }

  private void writeScript(Replica replica, OutputStream stream) throws IOException {
    PrintWriter output = new PrintWriter(stream, false, StandardCharsets.UTF_8);
    if (otherDirectory != null) {
      try (Site other = Site.open(otherDirectory, getContext().clock());
          Replica otherReplica = other.openReplica()) {
        if (!otherReplica.getSubscription().covers(replica.getSubscription())) {
          throw new SynclineException(
              Text.format(
                  "%s holds only the partitions %s; pass a depot with every partition of %s to --missing-from",
                  otherDirectory, otherReplica.getSubscription(), directory));
        }
        copySignedRecords(other);
        mergeLog(replica);
        editCount =
            EditExporter.exportMissingEdits(
                replica,
                new SiteLayout(directory).getLogFile(),
                otherReplica,
                output,
                () -> omittedWriteCount++,
                this::printWarning);
      }
    } else if (Files.exists(directory.resolve(DeferredEditMarker.MARKER_NAME))) {
      editCount = exportDeferredEdits(replica, output);
    } else {
      editCount = EditExporter.exportEdits(replica, includesUnreplicated, output);
    }
    if (output.checkError()) {
      throw new IOException("a write failed; check the free disk space");
    }
  }
}
