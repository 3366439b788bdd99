package io.syncline.sim.simulation.check;

/**
 * A pin, restore, clone or snapshot found a site at {@code oldVersion} and the fleet at {@code
 * newVersion}.
 */
public record VersionGap(String cause, int oldVersion, int newVersion) {}
