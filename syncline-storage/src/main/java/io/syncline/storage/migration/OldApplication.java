package io.syncline.storage.migration;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.DisplacedRowRecord;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.capture.ReplaceActionGuards;
import io.syncline.storage.localtrigger.TriggerFilter;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.outbox.ResetColumns;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schema version for which a pinned site's application was built. Compatible migrations can add
 * columns that it does not know, and its {@code INSERT OR REPLACE} resets these to their defaults.
 * This class gives the previous values to the row and to that INSERT, before it is sealed. The edit
 * of a REPLACE that keeps its key omits those columns.
 */
public final class OldApplication {
  private static final Logger LOGGER = LoggerFactory.getLogger(OldApplication.class);
  private static final String VERSION_NAME = DisplacedRowRecord.APPLICATION_VERSION_NAME;
  private static final String SEQUENCE_NAME = "application_checked_sequence";

  private final Database database;
  private final Metadata metadata;

  /** The connection must fire the capture triggers. */
  public OldApplication(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  /** Takes the version from the pin of an earlier release. */
  public static void upgradePin(Database database) {
    database.execute(
        "INSERT OR IGNORE INTO _syncline_meta SELECT ?, pin FROM _syncline_schema_state WHERE pin NOT NULL",
        VERSION_NAME);
  }

  /** Returns 0 unless a user has pinned the site. */
  public int getVersion() {
    return (int) metadata.getLong(VERSION_NAME);
  }

  /** Makes {@code version} apply to later edits. */
  public void setVersion(int version, Catalog catalog) {
    if (version != getVersion()) {
      restoreColumns(catalog);
      metadata.setValue(VERSION_NAME, version);
      ReplaceActionGuards.installGuards(database, catalog);
      markChecked();
    }
  }

  /**
   * Runs {@code transfer}, which adds edits that another file has checked under its own version.
   * This file's version applies only to its earlier edits, and to later ones.
   */
  public void addCheckedEdits(Catalog catalog, Runnable transfer) {
    restoreColumns(catalog);
    transfer.run();
    markChecked();
  }

  /** Removes the version from a copy of the file that becomes another site. */
  public void clear() {
    database.execute(
        "DELETE FROM _syncline_meta WHERE name IN (?, ?)", VERSION_NAME, SEQUENCE_NAME);
  }

  /**
   * Restores the reset values, and calls {@code seal} with a check to run before each of its
   * commits. Repeats both if an INSERT has reset another value in between.
   */
  public <T> T restoreAndSeal(Catalog catalog, Function<Runnable, T> seal) {
    if (!isOlderThan(catalog)) {
      return seal.apply(() -> {});
    }
    while (true) {
      restoreColumns(catalog);
      try {
        return seal.apply(
            () -> {
              if (!readResets(catalog).listRestorations().isEmpty()) {
                throw new ResetColumnException();
              }
            });
      } catch (ResetColumnException e) {
        LOGGER.debug("repeating a seal, because an INSERT has reset a column", e);
      }
    }
  }

  private static final class ResetColumnException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * Restores the reset values. Writes nothing unless the site has a version after the
   * application's.
   */
  public void restoreColumns(Catalog catalog) {
    if (!isOlderThan(catalog)) {
      return;
    }
    Runnable transaction =
        () ->
            database.runInTransaction(
                () -> {
                  ResetColumns resets = readResets(catalog);
                  boolean hasOmission = resets.omitColumns(this::findShadowedClock);
                  List<Runnable> restorations = resets.listRestorations();
                  if (!restorations.isEmpty()) {
                    updateRows(catalog, restorations);
                  }
                  if (hasOmission || !restorations.isEmpty()) {
                    new OutboxEditor(database, catalog)
                        .removeWrites(0, 0); // Invalidates every read position.
                  }
                  markChecked();
                });
    if (database.isInTransaction()) {
      transaction.run(); // Only the caller can repeat its transaction.
    } else {
      TriggerRetry.runWithRetries(transaction);
    }
  }

  /**
   * No user made these UPDATEs, so like a merge they fire only local triggers and ignore CHECK
   * constraints.
   */
  private void updateRows(Catalog catalog, List<Runnable> restorations) {
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    try {
      TriggerFilter.runCapturedWrites(
          database, catalog.getLiveTables().stream().map(Table::getName).toList(), restorations);
    } finally {
      database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    }
  }

  private boolean isOlderThan(Catalog catalog) {
    int version = getVersion();
    return version > 0 && version < catalog.getVersion();
  }

  private void markChecked() {
    metadata.setValue(SEQUENCE_NAME, database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE));
  }

  private @Nullable RowState findShadowedClock(Table table, RowKey key) {
    return new ShadowedRows(database).containsRow(table.getId(), key)
        ? new RowClocks(database).findClock(table, key)
        : null;
  }

  private ResetColumns readResets(Catalog catalog) {
    return new ResetColumns(database, catalog, getVersion(), metadata.getLong(SEQUENCE_NAME));
  }
}
