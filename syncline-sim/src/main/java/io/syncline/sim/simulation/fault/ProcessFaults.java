package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Crashes and pauses. Ending them restarts every site that is down, for whatever reason. */
final class ProcessFaults implements FaultGroup {
  private static final int MAX_COMMITS_UNTIL_CRASH = 12;
  private static final int MAX_ABSENCE_COUNT = 2;
  private static final List<Duration> ABSENCES =
      List.of(Duration.ofMinutes(10), Duration.ofHours(3), Duration.ofDays(1), Duration.ofDays(36));

  private final FaultContext context;
  private int absenceCount;

  ProcessFaults(FaultContext context) {
    this.context = context;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.KILL,
            () ->
                context.applyToSite(
                    SimulatedSite::isRunning, site -> crashSite(site, CrashKind.KILL)),
        Fault.POWER_LOSS,
            () ->
                context.applyToSite(
                    SimulatedSite::isRunning, site -> crashSite(site, CrashKind.POWER_LOSS)),
        Fault.CRASH_BETWEEN_COMMITS,
            () -> context.applyToSite(SimulatedSite::isRunning, this::armCrash),
        Fault.PAUSE, () -> context.applyToSite(SimulatedSite::isRunning, this::pauseSite),
        Fault.LONG_ABSENCE, this::pauseFleet);
  }

  @Override
  public void endFaults(double probability) {
    for (SimulatedSite site : context.fleet.getSites()) {
      if (probability >= 1) {
        site.armCrash(CrashKind.KILL, 0);
      }
      if (site.getHost().isPaused() && context.drawOutcome(2 * probability)) {
        resumeSite(site);
      }
      if (site.isDown()
          && !context.destroyedSites.contains(site)
          && context.drawOutcome(3 * probability)) {
        context.startSite(site);
      }
    }
  }

  private void crashSite(SimulatedSite site, CrashKind kind) {
    context.recordStep(site + " crashes: " + kind);
    site.crash(kind);
  }

  private void armCrash(SimulatedSite site) {
    CrashKind kind = context.chooseElement(List.of(CrashKind.values()));
    site.armCrash(kind, 1 + context.random.nextInt(MAX_COMMITS_UNTIL_CRASH));
  }

  private void pauseSite(SimulatedSite site) {
    context.recordStep(site + " pauses");
    site.getHost().pause();
  }

  /** A device's pause is a sleep half the time. */
  private void resumeSite(SimulatedSite site) {
    if (!site.isDepot() && context.random.nextBoolean()) {
      context.recordStep(site + " resumes from suspend");
      site.getHost().resumeFromSuspend();
    } else {
      context.recordStep(site + " resumes");
      site.getHost().resume();
    }
  }

  private boolean pauseFleet() {
    if (++absenceCount > MAX_ABSENCE_COUNT) {
      return false;
    }
    Duration absence = context.chooseElement(ABSENCES);
    context.recordStep("every host pauses for " + absence);
    context.fleet.skipTime(absence);
    return true;
  }
}
