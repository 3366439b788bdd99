package io.syncline.sim.simulation;

import io.syncline.sim.simulation.fleet.PreviousRelease;
import io.syncline.sync.files.DurableFiles;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs seeds in a scratch directory. Thread-safe: each seed runs on its caller's thread. */
public final class Simulator {
  private final Path directory;
  private final FleetTemplates templates;
  private final AtomicLong runCount = new AtomicLong();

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

  /** Returns the same result for the same {@code seed} and code. */
  public RunResult runSeed(long seed) {
    Path runDirectory = directory.resolve("run-" + runCount.incrementAndGet());
    try {
      return new Simulation(seed, runDirectory, templates.isPartitioned()).runAndCheck(templates);
    } finally {
      DurableFiles.deleteRecursively(runDirectory);
    }
  }
}
