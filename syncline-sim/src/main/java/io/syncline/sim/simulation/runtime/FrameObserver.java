package io.syncline.sim.simulation.runtime;

/** Sees frames between hosts. It must not modify them. */
@FunctionalInterface
public interface FrameObserver {
  void observeFrame(String sourceHost, String destinationHost, byte[] frame);
}
