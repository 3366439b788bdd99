package io.syncline.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.cli.output.JsonFormat;
import io.syncline.cli.output.Report;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.depot.DepotProgress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Answers each connection to the loopback port {@code SYNCLINE_PROGRESS_PORT} with the depot's
 * {@link DepotProgress} as JSON. It has no authentication, so it is off unless that environment
 * variable is set, as the barrier of the black-box tests does. See journal/flaky-tests.md.
 */
public final class ProgressServer implements AutoCloseable {
  private static final long READ_TIMEOUT_SECONDS = 2;

  private final ServerSocket listener;

  private ProgressServer(int port) throws IOException {
    listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
  }

  /** Connections wait from now until {@link #startServing}. */
  public static @Nullable ProgressServer bindIfRequested() throws IOException {
    String port = System.getenv("SYNCLINE_PROGRESS_PORT");
    return port == null ? null : new ProgressServer(Integer.parseInt(port));
  }

  public void startServing(DepotNode depot) {
    Thread thread = new Thread(() -> answerConnections(depot), "progress");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void answerConnections(DepotNode depot) {
    while (!listener.isClosed()) {
      try (Socket client = listener.accept()) {
        client.getOutputStream().write(JsonFormat.formatJson(createReport(depot)).getBytes(UTF_8));
      } catch (IOException | InterruptedException e) {
        LoggerFactory.getLogger(ProgressServer.class).debug("cannot report the progress", e);
      }
    }
  }

  private static Report createReport(DepotNode depot) throws InterruptedException {
    try {
      DepotProgress progress = depot.readProgress().get(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      return new Report()
          .addField("site_id", progress.siteId())
          .addField("heads", progress.heads())
          .addField("applied", progress.applied())
          .addField("control_digest", progress.controlDigest())
          .addField("linked_depot_ids", progress.linkedDepotIds())
          .addField("pending_work", progress.pendingWork())
          .addField("problem", progress.problem());
    } catch (ExecutionException | TimeoutException e) {
      return new Report().addField("failure", e.toString());
    }
  }
}
