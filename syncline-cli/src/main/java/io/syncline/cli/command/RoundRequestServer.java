package io.syncline.cli.command;

import io.syncline.cli.command.RoundRequestFiles.LineKind;
import io.syncline.cli.output.Logging;
import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.LockWait;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileLocks;
import io.syncline.sync.files.SiteOwnership;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers, one at a time, the requests of {@link RoundRequestClient}s on a thread of its own. */
final class RoundRequestServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoundRequestServer.class);

  private final Site site;
  private final RoundRunner runner;
  private final Thread thread = new Thread(this::serveRequests, "syncline-round-requests");

  /** The watcher's side of a round. */
  interface RoundRunner {
    /** Returns the exit code, or throws to make the requester run the round itself. */
    int runRound(BiConsumer<LineKind, String> lineWriter);

    List<Address> getDepots();

    @Nullable SyncProgress takeProgress();

    /** Blocks while a thread of the watcher is blocked in a write to standard output or error. */
    void flushOutput();
  }

  RoundRequestServer(Site site, RoundRunner runner) {
    this.site = site;
    this.runner = runner;
    thread.setDaemon(true);
  }

  /** Has no effect if another watcher serves the site. */
  void startServing() {
    thread.start();
  }

  private void serveRequests() {
    RoundRequestFiles files = RoundRequestFiles.ofSite(site);
    try {
      DurableFiles.createPrivateDirectory(files.directory());
      SiteOwnership.transferToOwner(site.getDirectory(), /* includesFiles= */ false);
      try (FileChannel lock = FileLocks.tryLockFile(files.getLockFile());
          WatchService events = files.directory().getFileSystem().newWatchService()) {
        if (lock == null) {
          return;
        }
        files
            .directory()
            .register(
                events, StandardWatchEventKinds.ENTRY_CREATE, StandardWatchEventKinds.ENTRY_DELETE);
        Files.writeString(files.getDepotFile(), runner.getDepots().toString());
        while (true) {
          processFiles(files.directory());
          WatchKey key = events.take();
          key.pollEvents();
          key.reset();
        }
      }
    } catch (InterruptedException e) {
      LOGGER.trace("stopped serving round requests", e);
    } catch (IOException | SynclineException e) {
      LOGGER.info("each sync command runs its own round: {}", e.getMessage());
    }
  }

  /** Answers each new request, and deletes the responses to deleted ones. */
  private void processFiles(Path directory) throws IOException, InterruptedException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      String name = file.toString();
      if (name.endsWith(RoundRequestFiles.REQUEST_SUFFIX)
          && !Files.exists(RoundRequestFiles.getResponseFile(file))) {
        writeResponse(RoundRequestFiles.getResponseFile(file));
      } else if (name.endsWith(RoundRequestFiles.RESPONSE_SUFFIX)
          && !Files.exists(Path.of(name.substring(0, name.lastIndexOf('.'))))) {
        Files.deleteIfExists(file);
      }
    }
  }

  private void writeResponse(Path file) throws IOException, InterruptedException {
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      BiConsumer<LineKind, String> lineWriter =
          (kind, text) -> {
            output.print(kind + " " + text.replace('\n', ' ') + "\n");
            output.flush();
          };
      Set<String> sentWarnings = ConcurrentHashMap.newKeySet();
      Consumer<String> warningWriter =
          warning -> {
            if (sentWarnings.add(warning)) {
              lineWriter.accept(LineKind.WARNING, warning);
            }
          };
      Runnable endForwarding = Logging.forwardWarnings(warningWriter);
      try {
        runRound(lineWriter, warningWriter);
      } finally {
        endForwarding.run();
      }
    }
  }

  private void runRound(BiConsumer<LineKind, String> lineWriter, Consumer<String> warningWriter)
      throws InterruptedException {
    FutureTask<Integer> round = new FutureTask<>(() -> runner.runRound(lineWriter));
    Thread roundThread = new Thread(round, "syncline-requested-round");
    roundThread.start(); // It inherits the daemon status.
    while (true) {
      try {
        lineWriter.accept(
            LineKind.EXIT,
            round.get(RoundRequestFiles.HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS).toString());
        return;
      } catch (ExecutionException e) {
        lineWriter.accept(LineKind.REFUSAL, String.valueOf(e.getMessage()));
        return;
      } catch (TimeoutException e) {
        // A watcher that is blocked by a full pipe sends no heartbeat, so the requester times out.
        runner.flushOutput();
        // The watcher logs a lock once, perhaps before this request.
        LockWait.findProblem(site.getDatabaseFile()).ifPresent(warningWriter);
        SyncProgress progress = runner.takeProgress();
        lineWriter.accept(
            progress == null ? LineKind.HEARTBEAT : LineKind.PROGRESS,
            progress == null
                ? ""
                : progress.phase() + " " + progress.doneCount() + " " + progress.totalCount());
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
