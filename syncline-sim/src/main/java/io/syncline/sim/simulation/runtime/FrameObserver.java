package io.syncline.sim.simulation.runtime;

/** Sees each frame as it reaches the receiving host. It must not modify the frame. */
@FunctionalInterface
public interface FrameObserver {
  void observeFrame(String sourceHost, String destinationHost, byte[] frame);
}
