package io.syncline.storage.conflict;

import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;

/**
 * The horizon and the {@link CompletenessWatermark} of the file in which each unsealed edit was
 * made. They say what an edit has seen of a value without a clock, so they move with its {@link
 * SeenRows} to a file that takes the edit over.
 */
public final class EditHorizons {
  /** A JSON array of {@code [lastSequence, horizonClock, completeMillis]}, in sequence order. */
  private static final String CARRIED_RANGES = "carried_edit_horizons";

  /**
   * Describes the edits up to the outbox's {@code lastSequence} that no earlier range has.
   *
   * @param completeMillis -1 if the horizon implies it
   */
  record EditRange(long lastSequence, long horizonClock, long completeMillis) {
    private EditRange withLastSequence(long sequence) {
      return new EditRange(sequence, horizonClock, completeMillis);
    }
  }

  private EditHorizons() {}

  /**
   * Call it in a transaction of {@code database}, whose outbox has its own edits up to {@code
   * ownSequence}, and then those of {@code previous} up to {@code lastSequence}.
   *
   * @param offset was added to the sequences of {@code previous}
   */
  public static void copyRanges(
      Database previous, Database database, long ownSequence, long lastSequence, long offset) {
    List<EditRange> ranges = new ArrayList<>();
    for (EditRange range : listRanges(database)) {
      ranges.add(range.withLastSequence(Math.min(range.lastSequence, ownSequence)));
    }
    for (EditRange range : listRanges(previous)) {
      ranges.add(
          range.withLastSequence(Math.min(range.lastSequence, lastSequence - offset) + offset));
    }
    new Metadata(database)
        .setValue(
            CARRIED_RANGES,
            ranges.stream()
                .map(range -> List.of(range.lastSequence, range.horizonClock, range.completeMillis))
                .toList()
                .toString());
  }

  /** Call it when no edit is unsealed. */
  static void clearRanges(Database database) {
    database.execute("DELETE FROM main._syncline_meta WHERE name = ?", CARRIED_RANGES);
  }

  /** An edit belongs to the first range that ends at or after it. The last range has no end. */
  static List<EditRange> listRanges(Database database) {
    List<EditRange> ranges =
        new ArrayList<>(
            database.queryList(
                "SELECT item.value ->> 0, item.value ->> 1, item.value ->> 2 FROM main._syncline_meta AS meta, json_each(meta.value) AS item WHERE name = ?",
                row -> new EditRange(row.getLong(0), row.getLong(1), row.getLong(2)),
                CARRIED_RANGES));
    long horizonClock = GarbageCollectionHorizon.readHorizon(database).clock();
    CompletenessWatermark completeness = new CompletenessWatermark(database);
    long completeMillis = completeness.getCompleteMillis();
    long previousMillis = completeness.getPreviousMillis();
    long impliedMillis =
        completeMillis == 0
            ? Long.MIN_VALUE
            : DeliveryTimes.computeImpliedCompleteMillis(
                Timestamp.toEpochMillis(horizonClock),
                new Metadata(database).getLong(DeliveryTimes.HISTORY_MILLIS));
    ranges.add(
        new EditRange(
            completeness.getAdvanceSequence(),
            horizonClock,
            previousMillis < impliedMillis ? previousMillis : -1));
    ranges.add(
        new EditRange(
            Long.MAX_VALUE, horizonClock, completeMillis < impliedMillis ? completeMillis : -1));
    return ranges;
  }
}
