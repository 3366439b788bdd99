package io.syncline.sim.checker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One line of a site's record. Times are true times: they exclude any clock error of the site. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Read.class),
  @JsonSubTypes.Type(Event.Prepared.class),
  @JsonSubTypes.Type(Event.Committed.class),
  @JsonSubTypes.Type(Event.Round.class),
  @JsonSubTypes.Type(Event.Audit.class),
  @JsonSubTypes.Type(Event.Fault.class),
  @JsonSubTypes.Type(Event.Failure.class),
  @JsonSubTypes.Type(Event.ConflictList.class),
  @JsonSubTypes.Type(Event.DeviceRestore.class),
  @JsonSubTypes.Type(Event.MarkerInsert.class),
  @JsonSubTypes.Type(Event.MarkerList.class),
  @JsonSubTypes.Type(Event.Collection.class),
  @JsonSubTypes.Type(Event.MigrationAttempt.class)
})
sealed interface Event {
  /**
   * What one SQL transaction saw.
   *
   * @param sequences by device index, the highest transaction number in the ledger
   * @param ledgerRowCounts by device index, the number of ledger rows
   * @param finishedAuthors the devices whose last transaction is visible
   * @param sharedRows by key and column name, the values that are not NULL
   * @param bulkRows by device index, its rows of {@link BulkWorkload}, if it has any
   */
  record Read(
      long timeMillis,
      int schemaVersion,
      List<Integer> sequences,
      List<Integer> ledgerRowCounts,
      Set<Integer> finishedAuthors,
      Map<String, Map<String, String>> sharedRows,
      Map<Integer, BulkRows> bulkRows)
      implements Event {}

  /** A valid row is one that the transaction named in its {@code sequence} column wrote. */
  record BulkRows(int minSequence, int maxSequence, int rowCount, int validRowCount) {}

  /**
   * Precedes a commit. Without a {@link Committed} event, the site's next read gives the outcome.
   */
  record Prepared(
      int sequence, Read read, List<Edit> edits, boolean lastTransaction, long clockOffsetMillis)
      implements Event {}

  /** The commit returned. */
  record Committed(int sequence, long timeMillis) implements Event {}

  /**
   * A {@code sync} command ended.
   *
   * @param maxRoundTripMillis bounds the round trip of each clock check at {@code
   *     clockOffsetMillis}
   */
  record Round(long timeMillis, int exitCode, long clockOffsetMillis, long maxRoundTripMillis)
      implements Event {}

  /**
   * A site's whole contents and quarantine, after the faults have stopped.
   *
   * @param privateRowChecksums by device index, the sum of the checksums of its private rows
   * @param heldValues the values and ledger rows that the quarantine lists as held
   * @param snapshotMillis the time of the latest write in a snapshot that the site has loaded, or 0
   */
  record Audit(
      AuditStage stage,
      Read read,
      List<Long> privateRowChecksums,
      Set<String> heldValues,
      Set<String> droppedValues,
      long snapshotMillis)
      implements Event {}

  /**
   * A {@code migrate} command ended.
   *
   * @param sequences those of headquarters, read before any restore could lower them
   */
  record MigrationAttempt(int schemaVersion, boolean published, List<Integer> sequences)
      implements Event {}

  /**
   * The kinds in {@code syncline_conflicts} after the final audit, by {@code row_key=lost_value}.
   */
  record ConflictList(Map<String, String> kindsByValue) implements Event {}

  /**
   * Precedes the restore of a device that has committed the transactions up to {@code sequence}.
   */
  record DeviceRestore(int sequence) implements Event {}

  /** A restored device committed a row of {@code restore_marker} before its first sync. */
  record MarkerInsert(String marker) implements Event {}

  /** The rows of {@code restore_marker} after the final audit. */
  record MarkerList(Set<String> markers) implements Event {}

  /** {@code status} reported that the site has collected the row clocks before this time. */
  record Collection(long collectedBeforeMillis) implements Event {}

  /** The recorder injected a fault, or an operator's command succeeded. */
  record Fault(long timeMillis, FaultKind kind) implements Event {}

  /** Something that no promise allows: a failed local write, a crash or a stall. */
  record Failure(long timeMillis, String message) implements Event {}

  /** A row-level edit of the table {@code item}. A DELETE has no columns. */
  record Edit(Operation operation, String key, List<Integer> columnIds) {}

  enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  enum AuditStage {
    PINNED,
    FINAL,
    REVOKED
  }

  enum FaultKind {
    RECORDER_START,
    KILL,
    PAUSE,
    OFFLINE,
    EMPTY,
    RESTORE,
    FILE_RESTORE,
    UPGRADE,
    FLIPPED_BIT,
    REBUILD,
    CLOCK_OFFSET,
    MIGRATION,
    HEADQUARTERS_ROUND,
    REVOCATION,
    DEPOT_REVOCATION
  }
}
