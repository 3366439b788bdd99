package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.partition.Partitions;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Seals the {@link CorrectionConfirmations} of headquarters. Which are due commits with the queue,
 * and their clocks follow from it, so no crash or restore can omit one. Each method needs a
 * transaction.
 */
public final class ConfirmationSender {
  static final String DUE_PREFIX = "confirmation_due:";

  /** Stands for every author. */
  private static final int ANY_SITE_ID = 0;

  private final Database database;

  public ConfirmationSender(Database database) {
    this.database = database;
  }

  /** Records that a late edit of {@code authorId} has left the queue of {@code version}. */
  void requestConfirmation(int version, int authorId) {
    int siteId = Migration.isReservedSiteId(authorId) ? Migration.AUTHOR_SITE_ID : authorId;
    new Metadata(database).setValue(formatPrefix(version) + siteId, siteId);
  }

  /**
   * Records that late edits of {@code version} were processed without passing through its queue.
   */
  public void requestAllConfirmations(int version) {
    requestConfirmation(version, ANY_SITE_ID);
  }

  /**
   * Seals the requested confirmations of {@code migration}. Call it after sealing their correction.
   */
  public void sendConfirmations(Migration migration, SchemaHistory history, long nowMillis) {
    int version = migration.getVersion();
    if (new LateEditQueue(database).hasWaitingCorrection(version)
        || new ShadowInputs(database).findRefill(version).isPresent()) {
      return;
    }
    Set<Integer> authorIds = new TreeSet<>();
    database.forEachRow(
        "DELETE FROM _syncline_meta WHERE name GLOB ? RETURNING value",
        row -> authorIds.add(row.getInt(0)),
        formatPrefix(version) + "*");
    List<List<Value>> rows =
        !authorIds.isEmpty() && migration.isConfirmedAt(nowMillis - 2 * Clock.MAX_SKEW_MILLIS)
            ? listNoticeRows(migration, authorIds)
            : List.of();
    if (!rows.isEmpty()) {
      Migration latest = history.findMigration(history.getVersion()).orElseThrow();
      SealedBatches sealed = new SealedBatches(database);
      Batch notice =
          new MissedWriteNotice(rows)
              .encode(sealed.getChainHead(), latest.getVersion(), latest.getHash().high());
      new CorrectionConfirmations(database)
          .storeNotice(
              sealed.appendCarrier(notice, latest.getCatalog(), Partitions.SHARED_ID, nowMillis));
    }
  }

  /** An author's confirmation ends before its first queued part, whose removal requests another. */
  private List<List<Value>> listNoticeRows(Migration migration, Set<Integer> authorIds) {
    int version = migration.getVersion();
    Map<Integer, Long> coveredClocks =
        new CorrectionConfirmations(database).getCoveredClocks(migration);
    Map<Integer, Long> waitingClocks = new LateEditQueue(database).findFirstWaitingClocks(version);
    if (waitingClocks.keySet().stream().anyMatch(Migration::isReservedSiteId)) {
      waitingClocks.put(Migration.AUTHOR_SITE_ID, 0L);
    }
    List<List<Value>> rows = new ArrayList<>();
    new TreeMap<>(new AppliedBatches(database).getMaxClocks())
        .forEach(
            (authorId, appliedClock) -> {
              long lastClock =
                  Math.min(appliedClock, waitingClocks.getOrDefault(authorId, Long.MAX_VALUE) - 1);
              if (!Migration.isReservedSiteId(authorId)
                  && (authorIds.contains(authorId) || authorIds.contains(ANY_SITE_ID))
                  && lastClock > coveredClocks.getOrDefault(authorId, 0L)) {
                rows.add(CorrectionConfirmations.encodeNoticeRow(version, authorId, lastClock));
              }
            });
    return rows;
  }

  private static String formatPrefix(int version) {
    return DUE_PREFIX + version + ":";
  }
}
