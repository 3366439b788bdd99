package io.syncline.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Linux assigns a bound port to no other socket, but lets a server with SO_REUSEADDR listen on it.
 */
final class ReservedPorts {
  private static final List<Socket> SOCKETS = new ArrayList<>();

  private ReservedPorts() {}

  /** Returns a port that stays reserved until this JVM exits. */
  static synchronized int reservePort() {
    try {
      Socket socket = new Socket();
      SOCKETS.add(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return SOCKETS.get(SOCKETS.size() - 1).getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
