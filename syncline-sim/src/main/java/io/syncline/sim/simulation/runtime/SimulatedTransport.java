package io.syncline.sim.simulation.runtime;

import static io.syncline.sync.runtime.TransportException.Reason.UNAUTHORIZED;
import static io.syncline.sync.runtime.TransportException.Reason.UNREACHABLE;

import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.Credentials;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The sockets of one process. The handshake exchanges certificates and performs no TLS. */
final class SimulatedTransport implements Transport {
  private static final long CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int FIRST_EPHEMERAL_PORT = 49_152;

  private final SimulatedEnvironment environment;
  private final SimulatedNetwork network;
  private final List<ServerSocket> serverSockets = new ArrayList<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();

  private boolean isDisconnected;

  SimulatedTransport(SimulatedEnvironment environment, SimulatedNetwork network) {
    this.environment = environment;
    this.network = network;
  }

  @Override
  public Connection connect(Credentials credentials, Address address, ConnectionHandler handler) {
    SimulatedConnection client = createConnection(address, () -> handler);
    if (isDisconnected) {
      client.abandon(false);
      return client;
    }
    long handshakeMicros = network.drawLatencyMicros() * 3;
    network
        .getScheduler()
        .scheduleAfterMicros(
            handshakeMicros,
            () ->
                completeHandshake(
                    client, network.resolveCredentials(client.getHostName(), credentials)));
    client.scheduleConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    return client;
  }

  @Override
  public CompletableFuture<Listener> listen(
      Supplier<Credentials> credentials,
      Address address,
      Supplier<ConnectionHandler> handlerFactory) {
    int port = address.port() == 0 ? FIRST_EPHEMERAL_PORT + serverSockets.size() : address.port();
    ServerSocket socket =
        new ServerSocket(
            new Address(environment.getHost().getName(), port), credentials, handlerFactory);
    if (isDisconnected || !network.bindSocket(socket)) {
      return CompletableFuture.failedFuture(
          new SynclineException("cannot listen on " + socket.getAddress()));
    }
    serverSockets.add(socket);
    return CompletableFuture.supplyAsync(() -> socket, environment.getEventLoop());
  }

  void closeSockets(boolean notifiesPeers) {
    isDisconnected = true;
    serverSockets.forEach(ServerSocket::close);
    List.copyOf(connections).forEach(connection -> connection.abandon(notifiesPeers));
  }

  private SimulatedConnection createConnection(
      Address remoteAddress, Supplier<ConnectionHandler> handlerFactory) {
    SimulatedConnection connection =
        new SimulatedConnection(
            environment, network, remoteAddress, handlerFactory, connections::remove);
    connections.add(connection);
    return connection;
  }

  /** A blocked link or a paused server leaves the attempt to its timeout. */
  private void completeHandshake(SimulatedConnection client, Credentials credentials) {
    Address address = client.getRemoteAddress();
    if (client.isClosed()
        || !network.isLinkOpen(client.getHostName(), address.host())
        || !network.isLinkOpen(address.host(), client.getHostName())) {
      return;
    }
    network
        .findServerSocket(address)
        .ifPresentOrElse(
            socket -> socket.acceptConnection(client, credentials),
            () -> client.fail(new TransportException(UNREACHABLE, address + " is not listening")));
  }

  final class ServerSocket implements Listener {
    private final Address address;
    private final Supplier<Credentials> credentials;
    private final Supplier<ConnectionHandler> handlerFactory;

    ServerSocket(
        Address address,
        Supplier<Credentials> credentials,
        Supplier<ConnectionHandler> handlerFactory) {
      this.address = address;
      this.credentials = credentials;
      this.handlerFactory = handlerFactory;
    }

    @Override
    public Address getAddress() {
      return address;
    }

    @Override
    public void close() {
      network.unbindSocket(this);
    }

    private void acceptConnection(SimulatedConnection client, Credentials clientCredentials) {
      if (environment.getHost().isPaused()) {
        return;
      }
      Credentials serverCredentials = credentials.get();
      if (!serverCredentials.authorityKey().equals(clientCredentials.authorityKey())) {
        client.fail(new TransportException(UNAUTHORIZED, address + " belongs to another fleet"));
        return;
      }
      SimulatedConnection server =
          createConnection(new Address(client.getHostName(), FIRST_EPHEMERAL_PORT), handlerFactory);
      server.open(client, clientCredentials.certificate());
      client.open(server, serverCredentials.certificate());
    }
  }
}
