package io.syncline.sim.bench;

import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.feed.FeedConsumer;
import io.syncline.storage.feed.ReloadReason;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;

/** A feed on one site, which a {@code syncline feed read} process reads. */
final class FeedProbe {
  private static final String FEED_NAME = "bench";

  private final Path directory;
  private final String cursor;

  /** Creates the feed of {@code tableNames}, or of all tables, and skips its first reload. */
  FeedProbe(Path directory, String... tableNames) {
    this.directory = directory;
    try (Replica replica = Replica.open(FleetBuilder.getDatabaseFile(directory), Clock.SYSTEM)) {
      replica.getFeeds().createFeed(FEED_NAME, List.of(tableNames));
      cursor =
          replica.openFeedReader(FEED_NAME, null).readChanges(new DiscardingConsumer()).cursor();
    }
  }

  /** Times a process that reads the changes since the creation, from its start to its exit. */
  ResultLine measureRead() throws IOException {
    long startNanos = System.nanoTime();
    Process process = startReader();
    long lineCount = 0;
    long byteCount = 0;
    try (ProcessMemory memory = new ProcessMemory(process.toHandle());
        InputStream output = process.getInputStream()) {
      byte[] buffer = new byte[1 << 16];
      for (int length = output.read(buffer); length > 0; length = output.read(buffer)) {
        byteCount += length;
        for (int index = 0; index < length; index++) {
          lineCount += buffer[index] == '\n' ? 1 : 0;
        }
      }
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new SynclineException("syncline feed read exited with exitCode=" + exitCode);
      }
      double seconds = Timer.getSecondsSince(startNanos);
      return new ResultLine("run feed_read")
          .addField("seconds", seconds)
          .addField("lines", lineCount)
          .addField("lines_per_s", lineCount / seconds)
          .addField("bytes", byteCount)
          .addField("peak_private_mb", memory.getPeakBytes() / 1_000_000);
    }
  }

  /**
   * Starts a process that follows the feed, and waits for its first commit. For each later upsert,
   * {@code lineNanos} gets the time at which its commit line arrived.
   */
  Process followFeed(BlockingQueue<Long> lineNanos) throws IOException {
    Process process = startReader("--follow");
    BufferedReader lines = process.inputReader(StandardCharsets.UTF_8);
    Objects.requireNonNull(lines.readLine(), "feed read has printed no commit");
    int[] upsertCount = {0};
    Thread thread =
        new Thread(
            () ->
                lines
                    .lines()
                    .forEach(
                        line -> {
                          if (line.startsWith("{\"operation\":\"commit\"")) {
                            lineNanos.addAll(
                                Collections.nCopies(upsertCount[0], System.nanoTime()));
                            upsertCount[0] = 0;
                          } else {
                            upsertCount[0]++;
                          }
                        }),
            "feed-probe");
    thread.setDaemon(true);
    thread.start();
    return process;
  }

  private Process startReader(String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("feed", "read", directory.toString(), FEED_NAME, "--after", cursor));
    arguments.addAll(List.of(options));
    return WorkerProcess.restrictCores(
            SynclineLauncher.createProcessBuilder(List.of(), arguments)
                .redirectError(ProcessBuilder.Redirect.INHERIT))
        .start();
  }

  private static final class DiscardingConsumer implements FeedConsumer {
    @Override
    public void retainTables(List<String> tableNames) {}

    @Override
    public void reloadTable(Table table, ReloadReason reason) {}

    @Override
    public void upsertRow(Table table, List<Value> key, List<Value> row) {}

    @Override
    public void deleteRow(Table table, List<Value> key) {}
  }
}
