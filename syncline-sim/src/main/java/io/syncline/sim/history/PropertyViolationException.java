package io.syncline.sim.history;

/** A replica differs from what the reference model or an invariant requires. */
final class PropertyViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PropertyViolationException(String message) {
    super(message);
  }
}
