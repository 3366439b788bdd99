package io.syncline.sync.warmup;

import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the code of a large sync while a watching device is idle, by running a
 * {@link ScratchFleet} on a thread of its own. See journal/cold-start.md. Thread-safe.
 */
public final class JitWarmUp implements SyncListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JitWarmUp.class);

  /** A smaller replica seldom has a backlog that repays the CPU time. */
  private static final long MIN_REPLICA_BYTES =
      Long.getLong("syncline.warmUp.minReplicaBytes", 128 << 20);

  private static final int MERGE_COUNT = 12;

  /** A round that merges this many edits compiles the same code. */
  private static final long WARMING_EDIT_COUNT = 100_000;

  /** Compiled code belongs to the process, so one warm-up serves all its sites. */
  private static volatile boolean isProcessWarm;

  private final Site site;
  private final SyncListener listener;
  private final Runnable afterWarmUp;
  private @Nullable Thread thread;
  private boolean isIdle;
  private boolean isClosed;

  /**
   * Must be the device's listener. It passes every event on to {@code listener}.
   *
   * @param afterWarmUp runs on the warm-up's thread, while the device is idle
   */
  public JitWarmUp(Site site, SyncListener listener, Runnable afterWarmUp) {
    this.afterWarmUp = afterWarmUp;
    this.listener = listener;
    this.site = site;
  }

  /** Returns whether {@code site} is large enough for a warm-up. */
  public static boolean isWorthwhile(Site site) {
    return site.getDatabaseFile().toFile().length() >= MIN_REPLICA_BYTES;
  }

  @Override
  public void onConnect() {
    setIdle(false);
    listener.onConnect();
  }

  @Override
  public void onProgress(SyncProgress progress) {
    listener.onProgress(progress);
  }

  @Override
  public void onMerge(MergeResult result, VersionVector appliedVector) {
    listener.onMerge(result, appliedVector);
  }

  @Override
  public boolean onFirstPartMerged() {
    return listener.onFirstPartMerged();
  }

  @Override
  public void onRoundComplete(SyncResult result) {
    if (result.pulledEditCount() >= WARMING_EDIT_COUNT) {
      isProcessWarm = true;
    }
    setIdle(true);
    listener.onRoundComplete(result);
  }

  @Override
  public void onFailure(RuntimeException failure) {
    setIdle(true);
    listener.onFailure(failure);
  }

  /** Starts or resumes the warm-up, or suspends it after its present step. */
  private synchronized void setIdle(boolean isIdle) {
    this.isIdle = isIdle;
    notifyAll();
    if (isIdle && thread == null && !isClosed && !isProcessWarm && isWorthwhile(site)) {
      thread = new Thread(this::runScratchFleet, "syncline-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void runScratchFleet() {
    try (ScratchDirectory directory = ScratchDirectory.createForExport(site)) {
      runMerges(new ScratchFleet(directory.path(), site.getClock(), this::awaitIdleDevice));
      awaitIdleDevice();
      isProcessWarm = true;
      afterWarmUp.run();
      LOGGER.debug("the warm-up is complete");
    } catch (CancellationException e) {
      LOGGER.trace("the warm-up was cancelled", e);
    } catch (IOException | RuntimeException e) {
      LOGGER.info("the warm-up failed, so the first large sync takes longer", e);
    }
  }

  private static void runMerges(ScratchFleet fleet) throws IOException {
    fleet.createBacklog();
    for (int index = 0; index < MERGE_COUNT; index++) {
      fleet.mergeBacklog();
    }
  }

  private synchronized void awaitIdleDevice() {
    try {
      while (!isIdle && !isClosed) {
        wait();
      }
    } catch (InterruptedException e) {
      isClosed = true;
    }
    if (isClosed || isProcessWarm) {
      throw new CancellationException();
    }
  }

  /** Waits until the present step has ended and the scratch files are deleted. */
  @Override
  public void close() {
    Thread startedThread;
    synchronized (this) {
      isClosed = true;
      notifyAll();
      startedThread = thread;
    }
    try {
      if (startedThread != null) {
        startedThread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
