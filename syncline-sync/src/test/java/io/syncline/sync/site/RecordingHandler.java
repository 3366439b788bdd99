package io.syncline.sync.site;

import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Exposes a connection's events to a test thread. */
public class RecordingHandler implements ConnectionHandler {
  private static final long TIMEOUT_SECONDS = 60;

  private final CompletableFuture<Connection> opened = new CompletableFuture<>();
  private final CompletableFuture<Optional<RuntimeException>> closed = new CompletableFuture<>();
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

  public Connection awaitOpen() {
    return ControlFleet.awaitResult(opened);
  }

  public Optional<RuntimeException> awaitClose() {
    return ControlFleet.awaitResult(closed);
  }

  public byte[] awaitFrame() throws InterruptedException {
    return Objects.requireNonNull(frames.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "no frame");
  }

  public boolean hasFrame() {
    return !frames.isEmpty();
  }

  @Override
  public void onOpen(Connection connection) {
    opened.complete(connection);
  }

  @Override
  public void onFrame(byte[] frame) {
    frames.add(frame);
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClose(RuntimeException failure) {
    opened.completeExceptionally(failure == null ? new IllegalStateException("closed") : failure);
    closed.complete(Optional.ofNullable(failure));
  }
}
