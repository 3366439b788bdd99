package io.syncline.sim.storm;

import io.syncline.sim.bench.Timer;
import io.syncline.sync.runtime.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/**
 * Gives all machines one start time, once each has built its sites. Machine 0 listens on the port
 * that headquarters opens afterwards. A machine sends its index as 4 bytes, and receives the start
 * time as 8. A machine that is replaced while it waits sends the same index again.
 */
final class StartBarrier {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private StartBarrier() {}

  /** Waits for every other machine, and returns the start time in epoch milliseconds. */
  static long releaseMachines(StormPlan plan, Address address, Duration timeout)
      throws IOException {
    Map<Integer, Socket> socketsByIndex = new HashMap<>();
    try (ServerSocket server =
        new ServerSocket(
            address.port(), plan.countMachines(), InetAddress.getByName(address.host()))) {
      server.setSoTimeout(Math.toIntExact(timeout.toMillis()));
      while (socketsByIndex.size() < plan.countMachines() - 1) {
        Socket socket = server.accept();
        socketsByIndex.put(new DataInputStream(socket.getInputStream()).readInt(), socket);
      }
    }
    long startMillis = (System.currentTimeMillis() + plan.leadMillis()) / 1000 * 1000;
    for (Socket socket : socketsByIndex.values()) {
      try (socket) {
        new DataOutputStream(socket.getOutputStream()).writeLong(startMillis);
      }
    }
    return startMillis;
  }

  /** Returns the start time in epoch milliseconds. */
  static long awaitRelease(Address address, int machineIndex, Duration timeout) throws Exception {
    AtomicLong startMillis = new AtomicLong();
    Timer.waitUntil(
        "machine 0 at " + address + " sent the start time",
        timeout,
        RETRY_INTERVAL,
        () -> {
          try (Socket socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
            new DataOutputStream(socket.getOutputStream()).writeInt(machineIndex);
            startMillis.set(new DataInputStream(socket.getInputStream()).readLong());
            return true;
          } catch (IOException e) {
            LoggerFactory.getLogger(StartBarrier.class).debug("machine 0 is not ready", e);
            return false;
          }
        });
    return startMillis.get();
  }
}
