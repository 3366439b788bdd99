package io.syncline.sim.simulation;

import io.syncline.sim.simulation.fleet.PreviousRelease;
import io.syncline.sim.simulation.regional.RegionalLayout;
import io.syncline.sync.files.DurableFiles;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs seeds in a scratch directory. Thread-safe: each seed runs on its caller's thread. */
public final class Simulator {
  private final Path directory;
  private final FleetTemplates templates;

  private final AtomicLong runCount = new AtomicLong();
  private boolean checksFeeds;
  private boolean isRegional;

  /** The caller deletes {@code directory}. One in a RAM file system makes fsync free. */
  public Simulator(Path directory) {
    this(directory, null, false);
  }

  /**
   * Each fleet starts under {@code previousRelease}, if there is one, and is upgraded during its
   * run.
   */
  Simulator(Path directory, @Nullable PreviousRelease previousRelease, boolean isPartitioned) {
    this.directory = directory;
    templates = new FleetTemplates(directory, previousRelease, isPartitioned);
  }

  /** Makes each site keep a mirror from a feed. Call it before the first seed. */
  Simulator setChecksFeeds(boolean checksFeeds) {
    this.checksFeeds = checksFeeds;
    return this;
  }

  /** Makes the depots of a partitioned fleet regional. */
  Simulator setRegional(boolean isRegional) {
    this.isRegional = isRegional;
    return this;
  }

  /** Returns the same result for the same {@code seed} and code. */
  public RunResult runSeed(long seed) {
    Path runDirectory = directory.resolve("run-" + runCount.incrementAndGet());
    try {
      Simulation simulation =
          new Simulation(
              seed,
              runDirectory,
              templates.isPartitioned(),
              isRegional ? RegionalLayout.selectLayout(seed) : null);
      if (checksFeeds) {
        simulation.enableFeeds();
      }
      return simulation.runAndCheck(templates);
    } finally {
      DurableFiles.deleteRecursively(runDirectory);
    }
  }
}
