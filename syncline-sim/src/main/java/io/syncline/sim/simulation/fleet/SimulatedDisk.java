package io.syncline.sim.simulation.fleet;

import io.syncline.sync.control.ControlStore;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A site's real directory, and the knowledge of which SQLite commits in it were not fsynced.
 *
 * <p>In WAL mode an fsync covers all earlier frames, so a power loss can only remove frames after
 * the last fsynced commit and the last checkpoint. An image cuts the WAL at a random frame in that
 * range, also inside a transaction, and SQLite's own recovery reads the result.
 */
final class SimulatedDisk {
  private record CommitFrame(Path databaseFile, long salt, int frameNumber) {}

  private final Path directory;
  private final RandomGenerator random;
  private final Set<CommitFrame> unsyncedCommits = new HashSet<>();
  private final Map<Path, CommitFrame> lastCommits = new HashMap<>();
  private int lostCommitCount;

  SimulatedDisk(Path directory, RandomGenerator random) {
    this.directory = directory;
    this.random = random;
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the number of commits that power losses have undone. */
  int getLostCommitCount() {
    return lostCommitCount;
  }

  /** A transaction that changed nothing wrote no frame, and neither fsyncs nor can be lost. */
  void recordCommit(Path databaseFile, boolean isDurable) {
    try {
      WalIndex.readIndex(databaseFile)
          .ifPresent(
              index -> {
                CommitFrame commit =
                    new CommitFrame(databaseFile, index.salt(), index.frameCount());
                if (commit.equals(lastCommits.put(databaseFile, commit))) {
                  return;
                }
                if (isDurable) {
                  unsyncedCommits.removeIf(earlier -> earlier.databaseFile().equals(databaseFile));
                } else {
                  unsyncedCommits.add(commit);
                }
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void clearUnsyncedWrites() {
    unsyncedCommits.clear();
  }

  /** Copies the files as a crash at this instant would leave them. */
  void writeImage(Path imageDirectory, boolean losesUnsyncedWrites) {
    try {
      copyDirectory(directory, imageDirectory);
      if (losesUnsyncedWrites && Files.exists(directory)) {
        for (Path file : DurableFiles.listDirectory(directory).stream().sorted().toList()) {
          truncateWal(file, imageDirectory.resolve(file.getFileName() + "-wal"));
        }
        unsyncedCommits.clear();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Moves a crash image back. No file may be open. The incarnation marker keeps its inode, as it
   * does in a real crash; a new inode would tell headquarters that it was restored.
   */
  void recoverFromImage(Path imageDirectory) {
    try {
      Files.createDirectories(directory);
      for (Path file : listFilesExceptMarker(directory)) {
        DurableFiles.deleteRecursively(file);
      }
      for (Path file : listFilesExceptMarker(imageDirectory)) {
        Files.move(file, directory.resolve(file.getFileName()));
      }
      DurableFiles.deleteRecursively(imageDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces every file with a copy of those in {@code sourceDirectory}. No file may be open. */
  void replaceFiles(Path sourceDirectory) {
    DurableFiles.deleteRecursively(directory);
    unsyncedCommits.clear();
    try {
      copyDirectory(sourceDirectory, directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void truncateWal(Path databaseFile, Path walCopy) throws IOException {
    WalIndex index = WalIndex.readIndex(databaseFile).orElse(null);
    if (index == null || !Files.exists(walCopy)) {
      return;
    }
    try (FileChannel wal =
        FileChannel.open(walCopy, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      int syncedFrameCount = index.frameCount();
      while (syncedFrameCount > index.checkpointedFrameCount()
          && (!index.isCommitFrame(wal, syncedFrameCount)
              || unsyncedCommits.contains(
                  new CommitFrame(databaseFile, index.salt(), syncedFrameCount)))) {
        syncedFrameCount--;
      }
      double keptFraction =
          Math.max(0, random.nextDouble(-1, 1)); // Half the time, nothing is kept.
      int keptFrameCount =
          syncedFrameCount + (int) (keptFraction * (index.frameCount() - syncedFrameCount + 1));
      for (int frameNumber = keptFrameCount + 1; frameNumber <= index.frameCount(); frameNumber++) {
        lostCommitCount += index.isCommitFrame(wal, frameNumber) ? 1 : 0;
      }
      wal.truncate(index.getWalLength(keptFrameCount));
    }
  }

  private static List<Path> listFilesExceptMarker(Path directory) throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .filter(file -> !file.endsWith(ControlStore.MARKER_FILE_NAME))
        .toList();
  }

  /** Omits WAL indexes, which SQLite rebuilds. */
  private static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : Files.exists(source) ? DurableFiles.listDirectory(source) : List.<Path>of()) {
      if (Files.isDirectory(file)) {
        copyDirectory(file, target.resolve(file.getFileName()));
      } else if (!file.toString().endsWith("-shm")) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }
}
