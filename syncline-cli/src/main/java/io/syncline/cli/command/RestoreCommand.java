package io.syncline.cli.command;

import io.syncline.cli.process.ExitCode;
import io.syncline.core.util.Text;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.ReplacedLog;
import io.syncline.sync.site.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Recreate a site from a backup. It gets newer changes from the fleet.",
    footer = {"%nExample:", "  syncline restore hq /backup/hq-monday.backup"})
final class RestoreCommand extends BaseCommand {
  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "A missing or empty directory, or a stopped copy of the same site.")
  Path directory;

  @Parameters(index = "1", paramLabel = "FILE", description = "A file that 'backup' wrote.")
  Path file;

  @Mixin ReportOption reportOption;

  @Override
  public Integer call() {
    Optional<Backup.ReplacedFiles> replacedFiles =
        Backup.restoreBackup(directory, file, getContext().clock());
    try (Site site = Site.open(directory, getContext().clock())) {
      reportOption.printCreatedSite(getContext(), site);
      if (replacedFiles.isEmpty() && site.getIdentity().role() == Role.HEADQUARTERS) {
        printWarning(
            Text.format(
                "edits that headquarters made after this backup return only from sites that sync with it. If its previous directory OLD exists, keep it, and after those syncs carry over the others with 'syncline export OLD FILE --missing-from %s'",
                directory));
      }
    }
    replacedFiles.ifPresent(replaced -> printWarning(describeReplacedFiles(replaced)));
    ReplacedLog.listPending(directory).forEach(log -> printWarning(log.formatWarning()));
    return ExitCode.DONE;
  }

  private static String describeReplacedFiles(Backup.ReplacedFiles replaced) {
    List<String> parts = new ArrayList<>();
    parts.add("the previous files, with their local tables, are in " + replaced.directory());
    boolean isDeferred = Files.exists(replaced.directory().resolve(DeferredEditMarker.MARKER_NAME));
    if (isDeferred) {
      parts.add(
          "the site takes over their edits by itself, once it has synced and 'syncline repair' has undone any drift, so keep them while 'syncline status' names them");
    }
    if (!replaced.losses().isEmpty()) {
      parts.add("these were not kept: " + String.join("; ", replaced.losses()));
    } else if (!isDeferred) {
      return parts.get(0) + "; the site has kept their unsent edits";
    }
    return Text.format(
        "%2$s. To send the edits that only they hold now, run 'syncline sync %1$s' while the site is stopped,"
            + " or 'syncline export %1$s FILE' to write them as SQL",
        replaced.directory(), String.join("; ", parts));
  }
}
