package io.syncline.sync.format;

import io.syncline.core.time.Clock;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The production transport on the loopback interface, which records every received frame. It maps
 * the addresses stored in a fixture to this run's ports. Thread-safe.
 */
final class RecordingNetwork implements AutoCloseable {
  private static final String LOOPBACK_HOST = InetAddress.getLoopbackAddress().getHostAddress();

  private final NettyRuntime runtime = new NettyRuntime(2);
  private final Map<Address, Address> boundAddresses = new ConcurrentHashMap<>();
  private final Map<Route, List<byte[]>> framesByRoute = new ConcurrentHashMap<>();

  /** Bound without listening, so that it refuses the connections to a site that is not running. */
  private final Socket refusingSocket = new Socket();

  private record Route(String senderName, String receiverName) {}

  RecordingNetwork() throws IOException {
    refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  Environment createEnvironment(Clock clock) {
    return new MappedEnvironment(runtime.createEnvironment(clock));
  }

  /** Returns a live view of the frames that one site has received from another. */
  List<byte[]> getFrames(String senderName, String receiverName) {
    return framesByRoute.computeIfAbsent(
        new Route(senderName, receiverName), route -> new CopyOnWriteArrayList<>());
  }

  @Override
  public void close() throws IOException {
    runtime.close();
    refusingSocket.close();
  }

  private final class MappedEnvironment implements Environment, Transport {
    private final Environment delegate;

    MappedEnvironment(Environment delegate) {
      this.delegate = delegate;
    }

    @Override
    public Clock getClock() {
      return delegate.getClock();
    }

    @Override
    public RandomGenerator getRandom() {
      return delegate.getRandom();
    }

    @Override
    public EventLoop getEventLoop() {
      return delegate.getEventLoop();
    }

    @Override
    public Transport getTransport() {
      return this;
    }

    @Override
    public Executor createSerialExecutor(String name) {
      return delegate.createSerialExecutor(name);
    }

    @Override
    public Connection connect(Credentials credentials, Address address, ConnectionHandler handler) {
      Address refusingAddress = new Address(LOOPBACK_HOST, refusingSocket.getLocalPort());
      return delegate
          .getTransport()
          .connect(
              credentials,
              boundAddresses.getOrDefault(address, refusingAddress),
              new FrameRecorder(credentials, handler));
    }

    @Override
    public CompletableFuture<Listener> listen(
        Supplier<Credentials> credentials,
        Address address,
        Supplier<ConnectionHandler> handlerFactory) {
      return delegate
          .getTransport()
          .listen(
              credentials,
              new Address(LOOPBACK_HOST, 0),
              () -> new FrameRecorder(credentials.get(), handlerFactory.get()))
          .whenComplete((listener, failure) -> boundAddresses.put(address, listener.getAddress()));
    }
  }

  private final class FrameRecorder implements ConnectionHandler {
    private final String receiverName;
    private final ConnectionHandler delegate;
    private List<byte[]> frames;

    FrameRecorder(Credentials receiver, ConnectionHandler delegate) {
      this.receiverName = receiver.getIdentity().name();
      this.delegate = delegate;
    }

    @Override
    public void onOpen(Connection connection) {
      frames = getFrames(connection.getPeer().name(), receiverName);
      delegate.onOpen(connection);
    }

    @Override
    public void onFrame(byte[] frame) {
      frames.add(frame.clone());
      delegate.onFrame(frame);
    }

    @Override
    public void onWritable() {
      delegate.onWritable();
    }

    @Override
    public void onClose(RuntimeException failure) {
      delegate.onClose(failure);
    }
  }
}
