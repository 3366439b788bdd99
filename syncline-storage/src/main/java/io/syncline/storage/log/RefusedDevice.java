package io.syncline.storage.log;

/**
 * A device whose clock a depot has refused as fast.
 *
 * @param wallMillis the depot's time at the refusal
 * @param offsetMillis the device's time minus the depot's
 */
public record RefusedDevice(int siteId, long wallMillis, long offsetMillis) {}
