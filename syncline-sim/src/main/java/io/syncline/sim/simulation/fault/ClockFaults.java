package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Steps of wall clocks. Depots are wrong only among two or more, and one is always right. */
final class ClockFaults implements FaultGroup {
  private static final int MIN_DEPOT_COUNT = 2;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long MAX_TOLERATED_ERROR_MILLIS = Duration.ofMinutes(4).toMillis();
  private static final long YEAR_2099_MILLIS = Instant.parse("2099-01-01T00:00:00Z").toEpochMilli();

  private final FaultContext context;

  ClockFaults(FaultContext context) {
    this.context = context;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.DEVICE_CLOCK_STEP,
        () ->
            context.applyToSite(
                site -> !site.isDepot() && canStepClock(site), this::stepDeviceClock),
        Fault.DEPOT_CLOCK_STEP,
        () -> stepDepotClock(/* includesHeadquarters= */ false),
        Fault.HEADQUARTERS_CLOCK_STEP,
        () -> stepDepotClock(/* includesHeadquarters= */ true));
  }

  @Override
  public void endFaults(double probability) {
    for (SimulatedSite site : context.fleet.getSites()) {
      if (!hasRightClock(site) && context.drawOutcome(probability)) {
        setOffset(site, 0);
      }
    }
  }

  private void stepDeviceClock(SimulatedSite device) {
    if (device.isDown() && context.random.nextBoolean()) {
      context.recordStep(device + " reboots");
      device.getHost().reboot();
    }
    long sign = context.random.nextBoolean() ? 1 : -1;
    switch (context.random.nextInt(7)) {
      case 0 -> setOffset(device, sign * context.random.nextLong(MAX_TOLERATED_ERROR_MILLIS));
      case 1 ->
          setOffset(device, sign * context.random.nextLong(HOUR_MILLIS / 10, HOUR_MILLIS / 6));
      case 2 -> pauseVirtualMachine(device);
      default -> setOffset(device, drawLargeOffset());
    }
  }

  /** The wall clock is right afterwards, and has stepped forward against the uptime. */
  private void pauseVirtualMachine(SimulatedSite device) {
    context.recordStep("every host pauses for 8 hours, and the uptime of " + device + " with it");
    context.fleet.getSites().forEach(site -> site.getHost().pause());
    context.fleet.getScheduler().runFor(8 * HOUR_MILLIS);
    device.getHost().resumeFromSuspend();
    context.fleet.getSites().forEach(site -> site.getHost().resume());
  }

  private boolean stepDepotClock(boolean includesHeadquarters) {
    List<SimulatedSite> depots =
        context.fleet.getDepots().stream().filter(context::isMember).toList();
    // A depot that has not joined yet cannot dispute a clock.
    if (depots.stream().filter(SimulatedSite::hasDatabase).count() < MIN_DEPOT_COUNT
        || !depots.stream().allMatch(ClockFaults::canStepClock)) {
      return false;
    }
    long offsetMillis = drawLargeOffset();
    SimulatedSite first =
        includesHeadquarters ? context.fleet.getHeadquarters() : context.chooseElement(depots);
    SimulatedSite second = context.chooseElement(depots);
    boolean hasFirstRebooted = setDepotOffset(first, offsetMillis, true);
    // Two depots share a wrong time server.
    if (depots.size() > 2 && context.random.nextBoolean()) {
      // A majority that boots with one error is indistinguishable from a correct one.
      setDepotOffset(
          second, offsetMillis, depots.size() > 3 || !hasFirstRebooted || first.equals(second));
    }
    return true;
  }

  /** Returns whether {@code depot} has rebooted. */
  private boolean setDepotOffset(SimulatedSite depot, long offsetMillis, boolean canReboot) {
    boolean reboots = !depot.isDown() && context.random.nextBoolean() && canReboot;
    if (reboots) {
      context.recordStep(depot + " reboots");
      context.powerOff(depot);
      depot.getHost().reboot();
    }
    setOffset(depot, offsetMillis);
    if (reboots) {
      context.startSite(depot);
    }
    return reboots;
  }

  /** Two hosts are rarely wrong by the same amount, and never both in the year 2099. */
  private long drawLargeOffset() {
    long nowMillis = context.fleet.getScheduler().getEpochMillis();
    long errorMillis = context.random.nextLong(HOUR_MILLIS / 6, 3 * HOUR_MILLIS);
    boolean isYear2099Unused =
        context.fleet.getSites().stream()
            .allMatch(site -> site.getHost().getEpochMillis() < YEAR_2099_MILLIS);
    return switch (context.random.nextInt(8)) {
      case 0 -> -nowMillis;
      case 1 -> isYear2099Unused ? YEAR_2099_MILLIS - nowMillis : errorMillis;
      case 2, 3 -> -errorMillis;
      default -> errorMillis;
    };
  }

  private void setOffset(SimulatedSite site, long offsetMillis) {
    context.recordStep(site + " has clock offset " + Duration.ofMillis(offsetMillis));
    site.getHost().setWallOffsetMillis(offsetMillis);
    context.recorder.recordClockStep(site);
  }

  /** The previous release does not restamp within the checker's bounds. */
  private static boolean canStepClock(SimulatedSite site) {
    return hasRightClock(site) && !site.hasPreviousRelease();
  }

  private static boolean hasRightClock(SimulatedSite site) {
    return site.getHost().getWallOffsetMillis() == 0;
  }
}
