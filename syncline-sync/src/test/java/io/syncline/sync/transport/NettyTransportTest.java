package io.syncline.sync.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.syncline.core.time.Clock;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.CertificateAuthority;
import io.syncline.sync.security.Credentials;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.RecordingHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NettyTransportTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final CertificateAuthority authority =
      new CertificateAuthority(Signer.generateKey(random));
  private final Credentials depot = issueCredentials(authority, 2);
  private final Credentials laptop = issueCredentials(authority, 3);
  private final NettyRuntime runtime = new NettyRuntime(2);
  private final Environment server =
      runtime.createEnvironment(Clock.SYSTEM, new ConnectionLimits(3, 4, 2));
  private final Environment client = runtime.createEnvironment(Clock.SYSTEM);
  private final BlockingQueue<RecordingHandler> accepted = new LinkedBlockingQueue<>();
  private final Address address = listen(new Address("127.0.0.1", 0));

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void deliversFramesInOrderAndFlushesOnClose() throws InterruptedException {
    byte[] largest = new byte[Transport.MAX_FRAME_BYTES];
    random.nextBytes(largest);
    Connection connection = connect(laptop).awaitOpen();
    client
        .getEventLoop()
        .execute(
            () -> {
              List.of(new byte[] {1}, largest, new byte[] {2}).forEach(connection::send);
              connection.close();
            });
    RecordingHandler peer = accepted.take();
    assertThat(peer.awaitOpen().getPeerCertificate()).isEqualTo(laptop.certificate());
    assertThat(connection.getPeerCertificate()).isEqualTo(depot.certificate());
    assertThat(peer.awaitFrame()).containsExactly(1);
    assertThat(Arrays.mismatch(peer.awaitFrame(), largest)).isEqualTo(-1);
    assertThat(peer.awaitFrame()).containsExactly(2);
    assertThat(peer.awaitClose()).isEmpty();
  }

  @Test
  void stopsBeingWritableWhilePeerDoesNotRead() throws InterruptedException {
    CompletableFuture<Void> writable = new CompletableFuture<>();
    RecordingHandler sender =
        new RecordingHandler() {
          @Override
          public void onWritable() {
            writable.complete(null);
          }
        };
    Connection connection = connect(laptop, sender).awaitOpen();
    Connection peer = accepted.take().awaitOpen();
    runOnLoop(server, () -> peer.setReadPaused(true));
    for (int index = 0; index < 8; index++) {
      runOnLoop(client, () -> connection.send(new byte[Transport.MAX_FRAME_BYTES]));
    }
    runOnLoop(client, () -> assertThat(connection.isWritable()).isFalse());
    runOnLoop(server, () -> peer.setReadPaused(false));
    ControlFleet.awaitResult(writable);
  }

  @Test
  void connectsToTheFirstAddressOfAHostThatAnswers() throws Exception {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (Socket unused = new Socket()) {
      unused.bind(new InetSocketAddress(address.host(), 0));
      InetSocketAddress listening = new InetSocketAddress(address.host(), address.port());
      SocketConnector connector =
          new SocketConnector(
              group.next(),
              new SocketConnector.Route(
                  address,
                  null,
                  List.of((InetSocketAddress) unused.getLocalSocketAddress(), listening)));

      assertThat(
              new NettyEventLoop(group.next())
                  .startOperation(connector::connectSocket)
                  .get()
                  .remoteAddress())
          .isEqualTo(listening);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  @Test
  void tunnelsThroughTheConfiguredProxy() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      System.setProperty("https.proxyHost", address.host());
      System.setProperty("https.proxyPort", Integer.toString(proxy.getLocalPort()));
      RecordingHandler handler = new RecordingHandler();
      runOnLoop(
          client,
          () -> client.getTransport().connect(laptop, new Address("depot.invalid", 7400), handler));
      try (Socket incoming = proxy.accept();
          Socket outgoing = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
        List<String> request =
            new BufferedReader(new InputStreamReader(incoming.getInputStream(), UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        incoming.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
        var unusedUpload =
            executor.submit(() -> incoming.getInputStream().transferTo(outgoing.getOutputStream()));
        var unusedDownload =
            executor.submit(() -> outgoing.getInputStream().transferTo(incoming.getOutputStream()));

        assertThat(request.get(0)).isEqualTo("CONNECT depot.invalid:7400 HTTP/1.1");
        assertThat(handler.awaitOpen().getPeerCertificate()).isEqualTo(depot.certificate());
      }
    } finally {
      System.clearProperty("https.proxyHost");
      System.clearProperty("https.proxyPort");
      executor.shutdown();
    }
  }

  @Test
  void readsProxyVariables() {
    Map<String, String> environment =
        Map.of(
            "HTTPS_PROXY",
            "http://name:p%40ss@proxy.invalid:3128/",
            "no_proxy",
            "a.invalid, .b.invalid");

    assertThat(HttpsProxy.findProxy(new Address("depot.invalid", 7400), environment))
        .contains(new HttpsProxy(new Address("proxy.invalid", 3128), "name:p@ss"));
    assertThat(List.of("a.invalid", "north.b.invalid", "127.0.0.1"))
        .allMatch(host -> HttpsProxy.findProxy(new Address(host, 7400), environment).isEmpty());
  }

  @Test
  void refusesOversizedFrameBeforeReadingIt() throws Exception {
    assertThat(sendRawBytes(new byte[] {0x7f, 0, 0, 0})).hasMessageContaining("oversized frame");
    assertThat(sendRawBytes(new byte[] {-1, -1, -1, -1})).hasMessageContaining("oversized frame");
    assertThat(sendRawBytes(new byte[4])).hasMessageContaining("empty frame");
  }

  @Test
  void reportsTruncatedFrame() throws Exception {
    assertThat(sendRawBytes(new byte[] {0, 0, 0, 9, 1, 2}))
        .matches(TransportException::isUnreachable)
        .hasMessageContainingAll("truncated frame", "2 of 9 bytes");
  }

  @Test
  void refusesClientCertificateOfAnotherFleet() {
    Credentials foreign = issueCredentials(new CertificateAuthority(Signer.generateKey(random)), 3);
    assertUnauthorized(
        new Credentials(
            depot.authorityKey(),
            foreign.certificate(),
            foreign.tlsPrivateKey(),
            foreign.signer()));
    assertUnauthorized(foreign);
  }

  @Test
  void refusesCertificateOfAnotherSiteWithoutItsKey() {
    assertThat(connect(laptop.replaceCertificate(depot.certificate())).awaitClose()).isPresent();
    assertThat(accepted).isEmpty();
  }

  @Test
  void refusesPlainText() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      socket.getInputStream().readAllBytes();
    }
    assertThat(accepted).isEmpty();
    assertThat(connect(laptop).awaitOpen().getPeer()).isEqualTo(depot.getIdentity());
  }

  @Test
  void evictsOldestConnectionOfSiteAtLimit() throws InterruptedException {
    connect(laptop);
    RecordingHandler oldest = accepted.take();
    connect(laptop);
    connect(laptop);
    assertThat(oldest.awaitClose().orElseThrow()).hasMessageContaining("limit of 2");
  }

  @Test
  void refusesConnectionAboveTotalLimit() throws InterruptedException {
    for (int siteId = 10; siteId < 13; siteId++) {
      connect(issueCredentials(authority, siteId));
      accepted.take();
    }
    connect(laptop).awaitClose();
    assertThat(accepted).isEmpty();
  }

  @Test
  void admitsPeerDespiteIdleSockets() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      sockets.add(new Socket(address.host(), address.port()));
    }
    assertThat(connect(laptop).awaitOpen().getPeer()).isEqualTo(depot.getIdentity());
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void reportsAddressInUse() {
    assertThatThrownBy(() -> listen(address)).hasMessageContaining("cannot listen on " + address);
  }

  private void assertUnauthorized(Credentials credentials) {
    assertThat(connect(credentials).awaitClose().orElseThrow())
        .isInstanceOfSatisfying(
            TransportException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(Reason.UNAUTHORIZED));
    assertThat(accepted).isEmpty();
  }

  /** Uses the JDK's TLS, which also shows that the fallback provider interoperates. */
  private RuntimeException sendRawBytes(byte[] bytes) throws Exception {
    JdkSslContext context =
        (JdkSslContext) TlsContexts.buildContext(laptop, false, SslProvider.JDK);
    try (SSLSocket socket =
        (SSLSocket)
            context.context().getSocketFactory().createSocket(address.host(), address.port())) {
      socket.getOutputStream().write(bytes);
      socket.shutdownOutput();
      RecordingHandler peer = accepted.take();
      RuntimeException failure = peer.awaitClose().orElseThrow();
      assertThat(peer.hasFrame()).isFalse();
      return failure;
    }
  }

  private Address listen(Address requested) {
    Supplier<ConnectionHandler> factory =
        () -> {
          RecordingHandler handler = new RecordingHandler();
          accepted.add(handler);
          return handler;
        };
    return ControlFleet.awaitResult(
            server
                .getEventLoop()
                .startOperation(
                    () -> server.getTransport().listen(() -> depot, requested, factory)))
        .getAddress();
  }

  private RecordingHandler connect(Credentials credentials) {
    return connect(credentials, new RecordingHandler());
  }

  private RecordingHandler connect(Credentials credentials, RecordingHandler handler) {
    runOnLoop(client, () -> client.getTransport().connect(credentials, address, handler));
    return handler;
  }

  private Credentials issueCredentials(CertificateAuthority issuer, int siteId) {
    return issuer.issueCredentials(
        new SiteIdentity(siteId, "site" + siteId, Role.DEPOT), 0, random);
  }

  private static void runOnLoop(Environment environment, Runnable task) {
    ControlFleet.awaitResult(CompletableFuture.runAsync(task, environment.getEventLoop()));
  }
}
