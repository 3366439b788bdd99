package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.FaultKind;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** A site's faults: the given kinds in rotation, at seeded intervals during the load phase. */
final class FaultSchedule {
  /** A site gets these only after its upgrade. The previous release has known bugs under them. */
  private static final Set<FaultKind> CURRENT_RELEASE_KINDS =
      Set.of(
          FaultKind.EMPTY, FaultKind.FLIPPED_BIT, FaultKind.FILE_RESTORE, FaultKind.CLOCK_OFFSET);

  private final RecordedSite site;
  private final List<FaultKind> kinds;
  private final Random random;
  private int kindIndex;
  private long dueMillis;
  private boolean hasReturnedFault;

  FaultSchedule(RecordedSite site, List<FaultKind> kinds, int firstKindIndex) {
    this.site = site;
    this.kinds = kinds;
    this.kindIndex = firstKindIndex;
    random = site.createRandom("faults");
  }

  /** On a slow machine, a scheduled first fault is injected even after the load phase. */
  boolean isFinished() {
    return (hasReturnedFault || dueMillis == 0) && site.timeline().hasReached(1);
  }

  /** Returns the fault that is due. The next interval starts at the following call. */
  Optional<FaultKind> pollFault() {
    long nowMillis = site.timeline().getTimeMillis();
    if (isFinished()) {
      return Optional.empty();
    }
    if (dueMillis == 0) {
      dueMillis =
          nowMillis + (long) (site.plan().faultIntervalSeconds() * random.nextDouble(500, 1500));
    }
    if (nowMillis < dueMillis && site.timeline().isLoadRunning()) {
      return Optional.empty();
    }
    dueMillis = 0;
    hasReturnedFault = true;
    FaultKind kind = kinds.get(kindIndex++ % kinds.size());
    boolean isUnsupported =
        site.runner().usesPreviousRelease() && CURRENT_RELEASE_KINDS.contains(kind);
    return Optional.of(isUnsupported ? FaultKind.KILL : kind);
  }

  /** Waits for the length of one outage: at most half of the fault interval. */
  void waitForOutage() throws InterruptedException {
    Thread.sleep(random.nextLong(site.plan().faultIntervalSeconds() * 500L));
  }

  void pauseProcess(Process process) throws IOException, InterruptedException {
    CommandRunner.sendSignal(process, "STOP");
    site.recordFault(FaultKind.PAUSE);
    waitForOutage();
    CommandRunner.sendSignal(process, "CONT");
  }
}
