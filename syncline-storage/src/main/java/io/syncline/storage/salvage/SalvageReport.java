package io.syncline.storage.salvage;

import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Collects what a salvage could not carry over. */
final class SalvageReport {
  private final Set<String> losses = new LinkedHashSet<>();

  List<String> getLosses() {
    return List.copyOf(losses);
  }

  void addLoss(String description) {
    losses.add(description);
  }

  /** Like {@link #tryStep(Runnable)}, and lists {@code description} as lost if the step fails. */
  boolean tryStep(String description, Runnable step) {
    boolean isDone = tryStep(step);
    if (!isDone) {
      addLoss(description);
    }
    return isDone;
  }

  /**
   * Returns false if {@code step} fails, because damaged records can cause any exception. Throws if
   * the cause is a full or failing disk, after which a retry can keep more.
   */
  static boolean tryStep(Runnable step) {
    try {
      step.run();
      return true;
    } catch (RuntimeException e) {
      if (e.getCause() instanceof IOException
          || (e instanceof StorageException storage
              && !storage.isCorrupt()
              && !storage.isShortRead()
              && !storage.isStatementError())) {
        throw e;
      }
      LoggerFactory.getLogger(SalvageReport.class).debug("a step of the salvage failed", e);
      return false;
    }
  }
}
