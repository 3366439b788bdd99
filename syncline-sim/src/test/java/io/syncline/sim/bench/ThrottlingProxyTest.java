package io.syncline.sim.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sync.runtime.Address;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ThrottlingProxyTest {
  @Test
  void deliversEveryByteNoSoonerThanTheLinkAllows() throws Exception {
    byte[] payload = new byte[100_000];
    new Random(1).nextBytes(payload);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 0, loopback);
        ThrottlingProxy proxy =
            new ThrottlingProxy(
                new Address(loopback.getHostAddress(), listener.getLocalPort()),
                new ThrottlingProxy.Link(8, 1, 40));
        Socket client = new Socket(loopback, proxy.getAddress().port())) {
      long startNanos = System.nanoTime();
      try (Socket server = listener.accept()) {
        server.getOutputStream().write(payload);
      }

      assertThat(client.getInputStream().readAllBytes()).isEqualTo(payload);
      assertThat(Timer.getSecondsSince(startNanos)).isGreaterThanOrEqualTo(0.1 + 0.02);
    }
  }
}
