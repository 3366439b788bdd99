package io.syncline.sync.transport;

/**
 * What one listener admits.
 *
 * @param maxConnectionCount authenticated connections
 * @param maxHandshakeCount connections that have not authenticated yet; the oldest is evicted
 * @param maxSiteConnectionCount authenticated connections of one site; the oldest is evicted
 */
record ConnectionLimits(int maxConnectionCount, int maxHandshakeCount, int maxSiteConnectionCount) {
  static final ConnectionLimits DEFAULT = new ConnectionLimits(8192, 2048, 16);
}
