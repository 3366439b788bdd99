package io.syncline.sync.site;

import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.log.LogImport;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The log of a depot that a restore has replaced. It can hold the only copy of an acknowledged
 * edit, merged or not, so the restored depot imports it.
 *
 * <p>A restore keeps no publication, because it is also the remedy for a forked chain. Entries of a
 * schema version that the backup lacks therefore stay in {@code directory}, with a marker file,
 * until the depot has received that version.
 */
public record ReplacedLog(Path directory) {
  private static final String MARKER_NAME = "pending-log";

  /** Returns the subdirectories of {@code siteDirectory} whose import is incomplete. */
  public static List<ReplacedLog> listPending(Path siteDirectory) {
    try (Stream<Path> entries = Files.list(siteDirectory)) {
      return entries.sorted().map(ReplacedLog::new).filter(ReplacedLog::isPending).toList();
    } catch (IOException e) {
      throw FileFailures.describeFailure("list", siteDirectory, e);
    }
  }

  public boolean isPending() {
    return Files.isRegularFile(directory.resolve(MARKER_NAME));
  }

  /** Appends the entries whose schema version {@code store} has to {@code target}. Blocks. */
  public LogImport.Result importEntries(StreamLog target, ControlStore store, Clock clock) {
    Path file = new SiteLayout(directory).getLogFile();
    if (!DatabaseFiles.hasContent(file)) {
      return new LogImport.Result(false, false);
    }
    List<Long> schemaHashes =
        store.listMigrations(0).stream().map(migration -> migration.getHash().high()).toList();
    try (StreamLog source = StreamLog.open(file, clock)) {
      if (!new FleetIdentity(store).isOwnLog(file, clock)) {
        return new LogImport.Result(false, false);
      }
      return new LogImport(
              source,
              target,
              encoded -> schemaHashes.contains(Batch.decode(encoded).header().schemaHash()))
          .importStreams();
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return new LogImport.Result(/* hasPostponedEntries= */ false, /* hasLostEntries= */ true);
    }
  }

  /** Call once the import that returned {@code result} has committed. */
  public void updateMarker(LogImport.Result result) {
    if (result.hasPostponedEntries()) {
      DurableFiles.writePrivateFile(directory.resolve(MARKER_NAME), output -> {});
    } else {
      DurableFiles.deleteRecursively(directory.resolve(MARKER_NAME));
    }
  }

  public String formatWarning() {
    return Text.format(
        "%1$s has logged edits of a schema version that the restored backup lacks; keep it until 'syncline serve' has received that version from another site. If none has it, run 'syncline export %1$s FILE --missing-from %2$s' and delete %3$s",
        directory, directory.getParent(), directory.resolve(MARKER_NAME));
  }
}
