package io.syncline.cli.command;

import io.syncline.sync.site.Site;
import java.nio.file.Path;

/**
 * The files by which {@code sync} delegates its round to the {@code sync --watch} of the same site.
 *
 * <p>A request is an empty file. Each line of its response is a {@link LineKind}, a space and a
 * text.
 */
record RoundRequestFiles(Path directory) {
  static final String REQUEST_SUFFIX = ".request";
  static final String RESPONSE_SUFFIX = ".response";

  /** The watcher appends a line at least this often. */
  static final long HEARTBEAT_MILLIS = 250;

  enum LineKind {
    HEARTBEAT,
    /** The phase, doneCount and totalCount. */
    PROGRESS,
    TEXT_RESULT,
    JSON_RESULT,
    WARNING,
    /** The exit code. */
    EXIT,
    /** The requester must run the round itself. */
    REFUSAL
  }

  static RoundRequestFiles ofSite(Site site) {
    return new RoundRequestFiles(site.getDirectory().resolve("rounds"));
  }

  /** The watcher holds its lock. */
  Path getLockFile() {
    return directory.resolve("watcher.lock");
  }

  /** It lists the watcher's {@code --depot} arguments. */
  Path getDepotFile() {
    return directory.resolve("depots");
  }

  static Path getResponseFile(Path requestFile) {
    return Path.of(requestFile + RESPONSE_SUFFIX);
  }
}
