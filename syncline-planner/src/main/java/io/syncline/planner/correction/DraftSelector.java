package io.syncline.planner.correction;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Part;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one run's {@link CorrectionDraft} in the cheapest way that applies: on a {@link Slice},
 * with the {@link KeptRows}, or in full. All three give the same correction.
 */
final class DraftSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DraftSelector.class);

  private final Replica replica;
  private final Migration migration;
  private final @Nullable CorrectionCache cache;
  private final @Nullable KeptRows kept;
  private final CorrectionDraft.Options options;
  private final Function<Path, CorrectionDraft> draftFactory;
  private CorrectionCache.RunKind kind = CorrectionCache.RunKind.FULL;

  /** The merges of the run's edits into the kept rows; null until they start. */
  private @Nullable CompletableFuture<Void> merges;

  /** {@code kept} is null without {@code cache}, and if the run cannot leave rows to the next. */
  DraftSelector(
      Replica replica,
      Migration migration,
      @Nullable CorrectionCache cache,
      @Nullable KeptRows kept,
      CorrectionDraft.Options options,
      Function<Path, CorrectionDraft> draftFactory) {
    this.replica = replica;
    this.migration = migration;
    this.cache = cache;
    this.kept = kept;
    this.options = options;
    this.draftFactory = draftFactory;
  }

  /** {@code failureHandler} runs if the file fails whichever of {@code lateParts} it gets. */
  CorrectionDraft computeDraft(List<Part> lateParts, Path directory, Runnable failureHandler) {
    boolean allowsSlice = cache != null && cache.getMode() != CorrectionCache.Mode.ROWS;
    while (true) {
      CorrectionDraft draft = draftFactory.apply(directory);
      try {
        fillDraft(draft, lateParts, allowsSlice, failureHandler);
        if (kind != CorrectionCache.RunKind.FULL
            && Objects.requireNonNull(cache).getMode() == CorrectionCache.Mode.VERIFIED_SLICES) {
          compareWithFullRun(draft, lateParts, directory.resolveSibling("full"));
        }
        return draft;
      } catch (FullRunNeededException | SynclineException e) {
        awaitMerges();
        draft.close();
        if (kind == CorrectionCache.RunKind.FULL || e instanceof MismatchException) {
          throw e;
        }
        // Only a full run decides that an edit fails the file, or that the shadow is unusable.
        LOGGER.debug("a run of {} as {} has failed", migration, kind, e);
        allowsSlice = false;
        if (kind == CorrectionCache.RunKind.KEPT_ROWS
            || (e instanceof FullRunNeededException needed
                && needed.getScope() == FullRunNeededException.Scope.KEPT_ROWS)) {
          Objects.requireNonNull(kept).clearRows();
        }
      } catch (RuntimeException e) {
        awaitMerges();
        draft.close();
        throw e;
      }
    }
  }

  private void fillDraft(
      CorrectionDraft draft, List<Part> lateParts, boolean allowsSlice, Runnable failureHandler) {
    Slice slice = null;
    kind = CorrectionCache.RunKind.FULL;
    if (kept != null && kept.isFilled()) {
      KeptRows rows = kept;
      slice =
          allowsSlice
              ? draft
                  .findSlicePlan()
                  .flatMap(plan -> Slice.createSlice(plan, replica.getSchema(), migration, rows))
                  .orElse(null)
              : null;
      kind = slice == null ? CorrectionCache.RunKind.KEPT_ROWS : CorrectionCache.RunKind.SLICE;
      merges = merges != null ? merges : draft.startMerges(kept, lateParts);
    }
    try {
      draft.runFile(lateParts, slice);
    } catch (UnusableShadowException e) {
      if (kind == CorrectionCache.RunKind.FULL) {
        failureHandler.run();
      }
      throw e;
    }
    if (kind != CorrectionCache.RunKind.FULL
        && (!awaitMerges() || draft.getRun().hasRejectedRows())) {
      if (slice != null) {
        throw new FullRunNeededException(
            "a merge has failed", FullRunNeededException.Scope.KEPT_ROWS);
      }
      Objects.requireNonNull(kept).clearRows();
      kind = CorrectionCache.RunKind.FULL;
    }
    draft.buildCorrection(kept, options);
  }

  /** Returns false if a merge has failed. */
  private boolean awaitMerges() {
    return merges == null || merges.handle((unused, failure) -> failure == null).join();
  }

  /** Says that a shortcut has changed a correction. */
  private static final class MismatchException extends SynclineException {
    private static final long serialVersionUID = 1;

    MismatchException(String message) {
      super(message);
    }
  }

  /**
   * A full run also finds the sent edits that must yield to writes which no review has seen yet.
   * The two cannot be compared then, so a caller that needs each comparison reviews before each
   * run.
   */
  private void compareWithFullRun(CorrectionDraft draft, List<Part> lateParts, Path directory) {
    try (CorrectionDraft full = draftFactory.apply(directory)) {
      full.runFile(lateParts, null);
      full.buildCorrection(null, options);
      List<String> expected = full.describeResult();
      List<String> actual = draft.describeResult();
      CorrectionComputation.Exceptions found = draft.getExceptions();
      boolean hasSameRows =
          found
                  .expectedValues()
                  .keySet()
                  .containsAll(full.getExceptions().expectedValues().keySet())
              && found
                  .revivedDeleteTimes()
                  .keySet()
                  .containsAll(full.getExceptions().revivedDeleteTimes().keySet());
      if (!expected.equals(actual)
          && (hasSameRows
              || !new LateEditQueue(replica.getDatabase())
                  .hasUnreviewedMerges(migration.getVersion()))) {
        throw new MismatchException(
            Text.format(
                "a run of %s as %s gives %s, but a full run gives %s",
                migration,
                kind,
                actual.stream()
                    .filter(Predicate.not(new HashSet<>(expected)::contains))
                    .limit(10)
                    .toList(),
                expected.stream()
                    .filter(Predicate.not(new HashSet<>(actual)::contains))
                    .limit(10)
                    .toList()));
      }
    }
  }

  /** Call directly after the commit of {@code draft}. */
  void recordCommit(CorrectionDraft draft) {
    LOGGER.debug("corrected {} as {}", migration, kind);
    if (cache != null) {
      cache.recordRun(
          migration, kind, options.generation(), draft.getExceptions().withheldEffects());
    }
  }

  /** Call once headquarters has applied the correction of {@code draft}. */
  void storeRows(CorrectionDraft draft) {
    LateEditQueue queue = new LateEditQueue(replica.getDatabase());
    if (cache != null && kept != null && !queue.hasWaitingCorrection(migration.getVersion())) {
      kept.recordRun(
          options.generation(),
          queue.listCorrectionParts(migration.getVersion()),
          draft.getExceptions());
      cache.storeRows(migration, kept);
    }
  }
}
