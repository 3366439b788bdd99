package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.DeviceRestore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Restores an older backup over a device, and delivers the edits that the restore has displaced.
 */
record DeviceRestorer(RecordedSite site, int deviceIndex, TransactionWriter writer) {
  /**
   * Inserts a marker row before the first sync, which forks the device's edits. The caller has
   * stopped sync.
   */
  void restoreDevice() throws IOException, InterruptedException, SQLException {
    synchronized (writer) {
      writer.closeClient();
      int sequence = site.recordRead().orElseThrow().sequences().get(deviceIndex);
      if (sequence <= writer.getRequiredSequence()) {
        return; // Only a later transaction shows whether the last marker row has been delivered.
      }
      site.log().appendEvent(new DeviceRestore(sequence));
      writer.requireSequence(sequence);
      site.runner().requireSuccess("restore", site.directory(), site.getBackupFile());
      String marker = site.name() + "@" + site.timeline().getTimeMillis();
      try (SiteClient client = site.openClient(false)) {
        client.executeSql("INSERT INTO restore_marker VALUES ('" + marker + "')");
      }
      site.log().appendEvent(new Event.MarkerInsert(marker));
    }
  }

  /** Repeats a restore that a power loss has interrupted. */
  void resumeRestore() throws IOException, InterruptedException {
    Optional<Event> lastEvent =
        site.log().readEvents().stream()
            .filter(event -> !(event instanceof Event.Fault))
            .reduce((first, second) -> second);
    if (lastEvent.filter(DeviceRestore.class::isInstance).isPresent()
        && Files.exists(site.getBackupFile())) {
      site.runner().requireSuccess("restore", site.directory(), site.getBackupFile());
    }
  }

  /** Repeats while the device lacks its own edits, because a depot can lose them again. */
  void syncReplacedDirectories() throws IOException, InterruptedException {
    if (writer.isMissingOwnTransactions()) {
      try (DirectoryStream<Path> directories =
          Files.newDirectoryStream(site.directory(), "replaced-*")) {
        for (Path directory : directories) {
          site.runner().runCommand("sync", directory);
        }
      }
    }
  }
}
