package io.syncline.cli.command;

import io.syncline.cli.command.RoundRequestFiles.LineKind;
import io.syncline.sync.files.FileLocks;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import org.slf4j.LoggerFactory;

/** Requests a round from a running watcher. See {@link RoundRequestFiles}. */
final class RoundRequestClient {
  /** A watcher that is silent for this long is paused or has exited. */
  private static final long TIMEOUT_MILLIS = 12 * RoundRequestFiles.HEARTBEAT_MILLIS;

  private static final long POLL_MILLIS = 5;

  private RoundRequestClient() {}

  /**
   * Returns the exit code, or empty if no watcher of exactly {@code depots} has completed a round.
   */
  static OptionalInt requestRound(
      Site site, List<Address> depots, BiConsumer<LineKind, String> lineHandler)
      throws InterruptedException {
    RoundRequestFiles files = RoundRequestFiles.ofSite(site);
    try {
      if (!isWatcherRunning(files)
          || !Files.readString(files.getDepotFile()).equals(depots.toString())) {
        return OptionalInt.empty();
      }
      String name =
          ProcessHandle.current().pid()
              + "-"
              + System.nanoTime()
              + RoundRequestFiles.REQUEST_SUFFIX;
      Path requestFile = Files.createFile(files.directory().resolve(name));
      try {
        return readResponse(RoundRequestFiles.getResponseFile(requestFile), lineHandler);
      } finally {
        Files.deleteIfExists(requestFile);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(RoundRequestClient.class).debug("cannot delegate the round", e);
      return OptionalInt.empty();
    }
  }

  private static boolean isWatcherRunning(RoundRequestFiles files) throws IOException {
    if (!Files.exists(files.getLockFile())) {
      return false;
    }
    try (FileChannel lock = FileLocks.tryLockFile(files.getLockFile())) {
      return lock == null;
    }
  }

  private static OptionalInt readResponse(Path file, BiConsumer<LineKind, String> lineHandler)
      throws IOException, InterruptedException {
    int offset = 0;
    for (long silentMillis = 0; silentMillis < TIMEOUT_MILLIS; silentMillis += POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
      byte[] content = file.toFile().length() > offset ? Files.readAllBytes(file) : new byte[0];
      for (int index = offset; index < content.length; index++) {
        if (content[index] != '\n') {
          continue;
        }
        String[] fields =
            new String(content, offset, index - offset, StandardCharsets.UTF_8).split(" ", 2);
        offset = index + 1;
        silentMillis = 0;
        LineKind kind = LineKind.valueOf(fields[0]);
        if (kind == LineKind.EXIT) {
          return OptionalInt.of(Integer.parseInt(fields[1]));
        } else if (kind == LineKind.REFUSAL) {
          return OptionalInt.empty();
        }
        lineHandler.accept(kind, fields[1]);
      }
    }
    return OptionalInt.empty();
  }
}
