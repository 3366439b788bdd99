package io.syncline.sim.simulation.runtime;

/**
 * The properties of every connection in a {@link SimulatedNetwork}.
 *
 * @param minLatencyMicros the least one-way delay of a frame
 * @param maxLatencyMicros the greatest one-way delay of a frame
 * @param bytesPerSecond the bandwidth of one direction of one connection
 * @param sendBufferBytes a connection is writable while fewer bytes are unacknowledged
 */
public record NetworkSettings(
    int minLatencyMicros, int maxLatencyMicros, long bytesPerSecond, int sendBufferBytes) {
  /** 5 to 25 ms one way at 100 Mbit/s. */
  public static final NetworkSettings DEFAULT =
      new NetworkSettings(5_000, 25_000, 12_500_000, 256 << 10);
}
