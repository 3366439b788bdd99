package io.syncline.sim.simulation.check;

/** A history contradicts a promise. */
final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ViolationException(String message) {
    super(message);
  }
}
