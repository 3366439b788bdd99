package io.syncline.storage.conflict;

import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.sqlite.Metadata;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The time of those writes of this site that the file received inside a snapshot, as after a
 * restore or the loss of {@code data.db}. A snapshot has no lost values, so their conflicts are
 * unknown until a {@link LostWriteSearch} has found them.
 *
 * @param startMillis 0 if the period begins with the site's first write
 */
public record UnexaminedPeriod(long startMillis, long endMillis) {
  private static final String START_MILLIS = "unexamined_start_millis";
  private static final String END_MILLIS = "unexamined_end_millis";
  private static final String DETECTION_MILLIS = "unexamined_detection_millis";
  private static final String IS_SEARCHED = "unexamined_is_searched";

  /** The time of the last unexamined write of a dropped table, which a search does not cover. */
  private static final String UNSEARCHABLE_END_MILLIS = "unexamined_unsearchable_end_millis";

  /** The greatest clock of the site's batches that this file has received only in a snapshot. */
  private static final String MAX_REGAINED_CLOCK = "max_regained_clock";

  /**
   * Returns whether a snapshot can have brought the site's write at {@code time} without its batch.
   */
  static boolean mayLackBatch(Database database, Timestamp time) {
    return time.clock() <= new Metadata(database).getLong(MAX_REGAINED_CLOCK);
  }

  /** Returns the period for as long as its conflicts would have been listed. */
  public static Optional<UnexaminedPeriod> findPeriod(Database database, long nowMillis) {
    Metadata metadata = new Metadata(database);
    return metadata.getLong(DETECTION_MILLIS) > Math.max(0, nowMillis - Conflicts.RETENTION_MILLIS)
        ? Optional.of(
            new UnexaminedPeriod(metadata.getLong(START_MILLIS), metadata.getLong(END_MILLIS)))
        : Optional.empty();
  }

  /** Like {@link #findPeriod}, but empty after {@link #recordSearch}. */
  public static Optional<UnexaminedPeriod> findUnsearchedPeriod(Database database, long nowMillis) {
    return findPeriod(database, nowMillis)
        .filter(period -> new Metadata(database).getLong(IS_SEARCHED) == 0);
  }

  /**
   * Ends the stored period at {@code missingMillis}, or removes it if that is 0. Does nothing if a
   * snapshot has extended it meanwhile. Call it in a transaction.
   */
  public void recordSearch(Database database, long missingMillis, long nowMillis) {
    if (findPeriod(database, nowMillis).equals(Optional.of(this))) {
      long unsearchableMillis = new Metadata(database).getLong(UNSEARCHABLE_END_MILLIS);
      long remainingMillis =
          Math.max(missingMillis, unsearchableMillis >= startMillis ? unsearchableMillis : 0);
      new UnexaminedPeriod(startMillis, remainingMillis)
          .storePeriod(database, remainingMillis == 0 ? 0 : nowMillis);
      new Metadata(database).setValue(IS_SEARCHED, 1);
    }
  }

  /** Call it when a snapshot becomes the replica of {@code siteId}. */
  public static void recordNewReplica(Database database, int siteId, long nowMillis) {
    long endClock = new AppliedBatches(database).getMaxClock(siteId);
    new Metadata(database).setValue(MAX_REGAINED_CLOCK, endClock);
    new UnexaminedPeriod(0, Timestamp.toEpochMillis(endClock))
        .storePeriod(database, endClock == 0 ? 0 : nowMillis);
  }

  /**
   * Extends the period in {@code database} by the site's batches that only {@code snapshot} has,
   * and by its {@link MovedWrites}.
   */
  public static void recordSnapshot(
      Database database, Database snapshot, Catalog catalog, int siteId, long nowMillis) {
    new AppliedBatches(database)
        .findMissingClocks(snapshot, siteId)
        .ifPresent(
            range -> {
              Metadata metadata = new Metadata(database);
              metadata.setValue(
                  MAX_REGAINED_CLOCK,
                  Math.max(range.lastClock(), metadata.getLong(MAX_REGAINED_CLOCK)));
              new UnexaminedPeriod(
                      Timestamp.toEpochMillis(range.afterClock()),
                      Timestamp.toEpochMillis(range.lastClock()))
                  .addToStoredPeriod(database, /* isSearchable= */ true, nowMillis);
            });
    MovedWrites.extendUnexaminedPeriod(database, catalog, nowMillis);
  }

  /** Unless {@code isSearchable}, no search ends the stored period before this one's end. */
  void addToStoredPeriod(Database database, boolean isSearchable, long nowMillis) {
    UnexaminedPeriod previous = findPeriod(database, nowMillis).orElse(this);
    new UnexaminedPeriod(
            Math.min(previous.startMillis, startMillis), Math.max(previous.endMillis, endMillis))
        .storePeriod(database, nowMillis);
    Metadata metadata = new Metadata(database);
    if (!isSearchable && metadata.getLong(UNSEARCHABLE_END_MILLIS) < endMillis) {
      metadata.setValue(UNSEARCHABLE_END_MILLIS, endMillis);
    }
  }

  /** Takes the period of {@code source}, whose conflicts were copied, if it has each own batch. */
  public static void copyPeriod(Database source, Database database, int siteId) {
    if (new AppliedBatches(source).findMissingClocks(database, siteId).isEmpty()) {
      Stream.of(START_MILLIS, END_MILLIS, DETECTION_MILLIS, IS_SEARCHED, UNSEARCHABLE_END_MILLIS)
          .forEach(
              name -> new Metadata(database).setValue(name, new Metadata(source).getLong(name)));
    }
  }

  /** Names the period, and the way to search it for the writes of {@code siteName}. */
  public String describePeriod(String siteName) {
    return Text.format(
        "this site's writes %suntil %s or their winners arrived in a snapshot, so those that lost are not listed; on a depot, 'syncline conflicts DIR --site %s' finds the ones that its log still has",
        startMillis == 0 ? "" : "from " + Instant.ofEpochMilli(startMillis) + " ",
        Instant.ofEpochMilli(endMillis),
        siteName);
  }

  private void storePeriod(Database database, long detectionMillis) {
    Metadata metadata = new Metadata(database);
    metadata.setValue(START_MILLIS, startMillis);
    metadata.setValue(END_MILLIS, endMillis);
    metadata.setValue(DETECTION_MILLIS, detectionMillis);
    metadata.setValue(IS_SEARCHED, 0);
  }
}
