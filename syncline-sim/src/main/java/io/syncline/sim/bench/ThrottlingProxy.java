package io.syncline.sim.bench;

import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A loopback TCP proxy that imposes a link's rates and round trip, the TCP handshake included. Its
 * connections share the rates. It models neither packet loss nor slow start.
 */
final class ThrottlingProxy implements AutoCloseable {
  private static final int MIN_CHUNK_BYTES = 8192;

  /** A fast link carries a chunk in about a millisecond. */
  private static final int CHUNK_BYTES_PER_MBIT = 128;

  /** A link as the client sees it. */
  record Link(double downloadMbitPerSecond, double uploadMbitPerSecond, int roundTripMillis) {
    static final Link DSL = new Link(35, 3, 50);
    static final Link GIGABIT = new Link(1000, 1000, 4);
    static final Link LOOPBACK = new Link(10_000, 10_000, 0);
  }

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Address target;
  private final Link link;

  /** Per direction, when the link has sent the last chunk that was read. */
  private final AtomicLong uploadEndNanos = new AtomicLong(System.nanoTime());

  private final AtomicLong downloadEndNanos = new AtomicLong(System.nanoTime());

  private final CompletableFuture<Long> firstConnectionNanos = new CompletableFuture<>();
  private volatile boolean isRefusing;

  ThrottlingProxy(Address target, Link link) throws IOException {
    this.target = target;
    this.link = link;
    threads.execute(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  /** Closes each new connection, until {@link #awaitFirstConnection}. */
  void refuseConnections() {
    isRefusing = true;
  }

  /** Accepts connections again, and returns the {@code System.nanoTime} of the first. */
  long awaitFirstConnection() {
    isRefusing = false;
    return firstConnectionNanos.orTimeout(5, TimeUnit.MINUTES).join();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        if (isRefusing) {
          client.close();
          continue;
        }
        firstConnectionNanos.complete(System.nanoTime());
        Socket server = new Socket(target.host(), target.port());
        Timer.sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(link.roundTripMillis()));
        threads.execute(
            () -> forwardBytes(client, server, link.uploadMbitPerSecond(), uploadEndNanos));
        threads.execute(
            () -> forwardBytes(server, client, link.downloadMbitPerSecond(), downloadEndNanos));
      }
    } catch (IOException e) {
      threads.shutdown(); // The listener is closed. Open connections end with their sockets.
    }
  }

  /** Reads at the link's rate, and writes each chunk half a round trip after it was sent. */
  private void forwardBytes(Socket source, Socket sink, double mbitPerSecond, AtomicLong endNanos) {
    ExecutorService writer = Executors.newSingleThreadExecutor();
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(link.roundTripMillis()) / 2;
    try {
      sink.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      byte[] buffer =
          new byte[Math.max(MIN_CHUNK_BYTES, (int) (mbitPerSecond * CHUNK_BYTES_PER_MBIT))];

      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        byte[] chunk = Arrays.copyOf(buffer, count);
        long sentNanos =
            endNanos.accumulateAndGet(
                (long) (count * 8000L / mbitPerSecond),
                (previousNanos, durationNanos) ->
                    Math.max(previousNanos, System.nanoTime()) + durationNanos);
        long arrivalNanos = sentNanos + delayNanos;
        writer.execute(() -> writeChunk(sink, chunk, arrivalNanos));
        Timer.sleepUntil(sentNanos - delayNanos);
      }
    } catch (IOException e) {
      // A reset ends this direction like an end of stream.
    } finally {
      writer.execute(() -> closeSocket(sink));
      writer.shutdown();
    }
  }

  private static void writeChunk(Socket sink, byte[] chunk, long arrivalNanos) {
    Timer.sleepUntil(arrivalNanos);
    try {
      sink.getOutputStream().write(chunk);
    } catch (IOException e) {
      closeSocket(sink);
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // The connection is gone either way.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
