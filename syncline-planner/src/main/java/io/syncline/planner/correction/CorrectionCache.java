package io.syncline.planner.correction;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.storage.batch.LateEditQueue.Part;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeptRows} of each migration, and what runs and reviews pass to each other. One process
 * has one instance, which one corrector and one reviewer may use at once.
 */
public final class CorrectionCache {
  private final Supplier<Path> directorySupplier;
  private final Mode mode;
  private final Map<Hash, Entry> entriesByHash = new HashMap<>();
  private final Map<RunKind, Long> runCounts = new EnumMap<>(RunKind.class);

  /** How much of each run the cache saves. */
  public enum Mode {
    /** Runs use the kept rows. */
    ROWS,
    /** Runs also execute the file on a {@link Slice}, if it has a plan. */
    SLICES,
    /** Each such run is also computed in full, and fails if the two differ. */
    VERIFIED_SLICES
  }

  /** How a committed run has computed its correction. */
  public enum RunKind {
    FULL,
    KEPT_ROWS,
    SLICE
  }

  private static final class Entry {
    final Set<RowId> flaggedRows = new HashSet<>();
    @Nullable KeptRows rows;
    long requestCount;

    /** That of the run that has withheld {@link #withheldEffects}. */
    long generation;

    List<CauseFinder.Effect> withheldEffects = List.of();
  }

  /**
   * Creates an empty cache.
   *
   * @param directorySupplier gives one private directory on the replica's file system, which the
   *     caller deletes after the last use
   */
  public CorrectionCache(Supplier<Path> directorySupplier, Mode mode) {
    this.directorySupplier = directorySupplier;
    this.mode = mode;
  }

  Mode getMode() {
    return mode;
  }

  public synchronized long getRunCount(RunKind kind) {
    return runCounts.getOrDefault(kind, 0L);
  }

  private Entry getEntry(Migration migration) {
    return entriesByHash.computeIfAbsent(migration.getHash(), hash -> new Entry());
  }

  private Path getDirectory(Hash migrationHash) {
    return directorySupplier.get().resolve(Long.toHexString(migrationHash.high()));
  }

  /**
   * Removes the rows until {@link #storeRows}, so that no run uses those of a failed one. They are
   * empty unless they fit the queue, and this process has made each of its {@code requestCount}
   * requests.
   */
  KeptRows takeRows(
      Migration migration,
      long generation,
      List<Part> correctionParts,
      long requestCount,
      Clock clock) {
    KeptRows rows;
    boolean isCurrent;
    synchronized (this) {
      Entry entry = getEntry(migration);
      rows =
          entry.rows != null
              ? entry.rows
              : new KeptRows(migration, getDirectory(migration.getHash()), clock);
      isCurrent = rows.isCurrent(generation, correctionParts) && requestCount <= entry.requestCount;
      rows.setFlaggedRows(Set.copyOf(entry.flaggedRows));
      entry.rows = null;
      entry.flaggedRows.clear();
      entry.requestCount = 0;
    }
    if (!isCurrent) {
      rows.clearRows();
    }
    return rows;
  }

  synchronized void storeRows(Migration migration, KeptRows rows) {
    getEntry(migration).rows = rows;
  }

  /**
   * Call after each committed run. The next review searches the causes of {@code withheldEffects}.
   */
  synchronized void recordRun(
      Migration migration,
      RunKind kind,
      long generation,
      List<CauseFinder.Effect> withheldEffects) {
    Entry entry = getEntry(migration);
    entry.generation = generation;
    entry.withheldEffects = withheldEffects;
    runCounts.merge(kind, 1L, Long::sum);
  }

  /** Returns empty unless this process has made the run that wrote {@code generation}. */
  synchronized Optional<List<CauseFinder.Effect>> findWithheldEffects(
      Migration migration, long generation) {
    Entry entry = getEntry(migration);
    return entry.generation == generation && generation > 0
        ? Optional.of(entry.withheldEffects)
        : Optional.empty();
  }

  /** Call before a review commits its request for a run. */
  synchronized void addRequest(Migration migration, Set<RowId> flaggedRows) {
    getEntry(migration).flaggedRows.addAll(flaggedRows);
    getEntry(migration).requestCount++;
  }

  /** Deletes the rows of all other migrations. Only the corrector may call it. */
  synchronized void retainMigrations(List<Migration> openMigrations) {
    for (Hash hash : List.copyOf(entriesByHash.keySet())) {
      if (openMigrations.stream().map(Migration::getHash).noneMatch(hash::equals)) {
        entriesByHash.remove(hash);
        Corrector.deleteFiles(getDirectory(hash));
      }
    }
  }
}
