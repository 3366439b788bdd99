package io.syncline.storage.integrity;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Findings about a replica's file that its user should know for a week, although sync continues.
 */
public final class FileWarnings {
  private static final long WARNING_MILLIS = Duration.ofDays(7).toMillis();
  private static final String COPY_START_MILLIS = "copy_start_millis";
  private static final String OTHER_COPY_MILLIS = "other_copy_millis";
  private static final String LOSS_MILLIS = "replacement_loss_millis";
  private static final String LOSS_TEXT = "replacement_loss";
  private static final String OVERSIZED_EDIT_PREFIX = "oversized_edit_millis:";

  private static final String FORK_MILLIS = "stream_fork_millis";
  private static final String FORK_DEPOT_ID = "stream_fork_depot_id";

  private FileWarnings() {}

  /** Records that another depot has different entries in a stream of {@code depotId}. */
  public static void recordForkedStream(Database database, int depotId, long nowMillis) {
    new Metadata(database).setValue(FORK_DEPOT_ID, depotId);
    new Metadata(database).setValue(FORK_MILLIS, nowMillis);
  }

  /** Records that edits of {@code tableNames} were too large to seal. */
  public static void recordOversizedEdits(
      Database database, Set<String> tableNames, long nowMillis) {
    tableNames.forEach(
        name -> new Metadata(database).setValue(OVERSIZED_EDIT_PREFIX + name, nowMillis));
  }

  /**
   * Records that the file was joined or restored at {@code nowMillis}. Earlier edits under its site
   * id are then expected.
   */
  public static void recordNewCopy(Database database, long nowMillis) {
    Metadata metadata = new Metadata(database);
    metadata.setValue(COPY_START_MILLIS, nowMillis);
    metadata.setValue(OTHER_COPY_MILLIS, 0);
    database.execute(
        "DELETE FROM _syncline_meta WHERE name IN (?, ?, ?)", LOSS_MILLIS, LOSS_TEXT, FORK_MILLIS);
    database.execute("DELETE FROM _syncline_meta WHERE name GLOB ? || '*'", OVERSIZED_EDIT_PREFIX);
  }

  /** Returns the time given to {@link #recordNewCopy} or {@link #expectEditsOfCopy}, or 0. */
  public static long getCopyStartMillis(Database database) {
    return new Metadata(database).getLong(COPY_START_MILLIS);
  }

  /** Records that a copy of the file seals the edits up to {@code nowMillis}, and is no clone. */
  public static void expectEditsOfCopy(Database database, long nowMillis) {
    new Metadata(database).setValue(COPY_START_MILLIS, nowMillis);
  }

  /** Records what was not kept of the replaced file, which is now in {@code directory}. */
  public static void recordReplacementLosses(
      Database database, Path directory, List<String> losses, long nowMillis) {
    if (!losses.isEmpty()) {
      Metadata metadata = new Metadata(database);
      metadata.setValue(LOSS_MILLIS, nowMillis);
      metadata.setValue(
          LOSS_TEXT,
          Text.format(
              "of the previous data.db in %s, these were not kept: %s",
              directory.getFileName(), String.join("; ", losses)));
    }
  }

  /**
   * Looks for a batch of {@code siteId} that this file did not seal, and that was written while
   * this file existed.
   */
  public static void checkForOtherCopy(
      Database database, int siteId, List<Batch> receivedBatches, long nowMillis) {
    Metadata metadata = new Metadata(database);
    for (Batch batch : receivedBatches) {
      if (batch.header().siteId() == siteId
          && batch.header().getMaxEpochMillis() > metadata.getLong(COPY_START_MILLIS)
          && !new SealedBatches(database).canContain(batch.toChainHead())) {
        database.runInTransaction(() -> metadata.setValue(OTHER_COPY_MILLIS, nowMillis));
        return;
      }
    }
  }

  /** Returns the most urgent warning first. */
  public static List<String> listWarnings(Database database, Catalog catalog, long nowMillis) {
    List<String> warnings = new ArrayList<>();
    new Differences(database).findProblem(catalog).ifPresent(warnings::add);
    if (new Metadata(database).getLong(FORK_MILLIS) > Math.max(0, nowMillis - WARNING_MILLIS)) {
      warnings.add(
          Text.format(
              "the depot with siteId=%d has signed two different histories; revoke it, and run 'syncline compare' on the other depots",
              new Metadata(database).getLong(FORK_DEPOT_ID)));
    }
    if (new Metadata(database).getLong(OTHER_COPY_MILLIS)
        > Math.max(0, nowMillis - WARNING_MILLIS)) {
      warnings.add(
          "another copy of this site writes under the same credentials; sync both, then enroll one of them as a new site and join it in a new directory");
    }
    if (new Metadata(database).getLong(LOSS_MILLIS) > Math.max(0, nowMillis - WARNING_MILLIS)) {
      database.forEachRow(
          "SELECT value FROM _syncline_meta WHERE name = ?",
          row -> warnings.add(row.getString(0)),
          LOSS_TEXT);
    }
    database.forEachRow(
        "SELECT substr(name, length(?1) + 1) FROM _syncline_meta WHERE name GLOB ?1 || '*' AND value > ?2",
        row ->
            warnings.add(
                Text.format(
                    "an edit of table %s exceeded 40 MiB and was not sent; only this site has its values, so copy them to smaller rows and delete that row",
                    row.getString(0))),
        OVERSIZED_EDIT_PREFIX,
        nowMillis - WARNING_MILLIS);
    warnings.addAll(new LateEditQueue(database).listClosings(nowMillis - WARNING_MILLIS));
    warnings.addAll(new ShadowInputs(database).listDelays());
    MissedEditStore.findWarning(database).ifPresent(warnings::add);
    new Differences(database).describeRepairs(nowMillis - WARNING_MILLIS).ifPresent(warnings::add);
    return warnings;
  }
}
