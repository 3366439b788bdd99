package io.syncline.sync.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What one listener admits.
 *
 * @param maxConnectionCount authenticated connections
 * @param maxHandshakeCount connections that have not authenticated yet; the oldest is evicted
 * @param maxSiteConnectionCount authenticated connections of one site; the oldest is evicted
 */
record ConnectionLimits(int maxConnectionCount, int maxHandshakeCount, int maxSiteConnectionCount) {
  static final ConnectionLimits DEFAULT = new ConnectionLimits(8192, 2048, 16);

  /** Leaves a quarter of the process's file descriptors to its files and outgoing connections. */
  ConnectionLimits fitToDescriptorLimit() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return new ConnectionLimits(
        (int) Math.min(maxConnectionCount, descriptorCount / 2),
        (int) Math.min(maxHandshakeCount, descriptorCount / 4),
        maxSiteConnectionCount);
  }
}
