package io.syncline.core.clock;

/**
 * A step of the time that all depots share.
 *
 * @param stepMillis the present time minus the previous one
 * @param endMillis when the previous time ended, by that time
 */
public record FleetStep(long stepMillis, long endMillis) {
  public static final FleetStep NONE = new FleetStep(0, 0);
}
