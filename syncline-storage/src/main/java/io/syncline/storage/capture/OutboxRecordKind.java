package io.syncline.storage.capture;

/**
 * The kinds of outbox record. A row's {@code operation} is {@code id << 4 | kind code}, where the
 * id is a column id for cells and a table id otherwise. Values beyond {@link #SLOT_COUNT} continue
 * in the next rows.
 *
 * <p>A BEFORE trigger writes a start record and an AFTER trigger the end record. A start without an
 * end is a write that was ignored, or one whose AFTER trigger was skipped.
 */
public enum OutboxRecordKind {
  /** More values of the previous record, or the row that keeps the last sequence from reuse. */
  CONTINUATION(0),
  /** Follows an update's start: the new value, then the old one if both are zero. */
  CELL(1),
  /** Follows an update's start: the old value of a column whose change SQL cannot determine. */
  PRIOR_CELL(2),
  /**
   * Follows an insert's start: the cells of the row that already has the key, or their {@link
   * ValueDigests}.
   */
  PRIOR_ROW(3),
  /**
   * The Julian day, then the key. An INTEGER PRIMARY KEY is followed by whether it was omitted or
   * -1, which a trigger cannot distinguish.
   */
  INSERT_START(4),
  /** The Julian day, then the key. */
  UPDATE_START(5),
  /** The Julian day, then the key. */
  DELETE_START(6),
  /** The key, then the cells. */
  INSERT_END(7),
  /** The key. */
  UPDATE_END(8),
  /** The key. */
  DELETE_END(9);

  public static final int SLOT_COUNT = 16;
  public static final String KIND_SQL = "(operation & 15)";
  public static final String IS_START_SQL = KIND_SQL + " BETWEEN 4 AND 6";

  /**
   * An {@link #INSERT_END} can have an application's schema version from this bit of its {@code
   * operation} on. That INSERT does not write the columns that were added after that version.
   */
  public static final int APPLICATION_VERSION_SHIFT = 36;

  private static final int KIND_BITS = 4;
  private static final int START_TO_END_DISTANCE = 3;
  private static final OutboxRecordKind[] KINDS_BY_CODE = values();

  public final int code;

  OutboxRecordKind(int code) {
    this.code = code;
  }

  public static OutboxRecordKind fromOperation(long operation) {
    return KINDS_BY_CODE[(int) operation & ((1 << KIND_BITS) - 1)];
  }

  public static int getId(long operation) {
    return (int) (operation >> KIND_BITS);
  }

  public long toOperation(int id) {
    return (long) id << KIND_BITS | code;
  }

  public boolean isStart() {
    return code >= INSERT_START.code && code <= DELETE_START.code;
  }

  public boolean isEnd() {
    return code >= INSERT_END.code;
  }

  /** Returns the start kind that belongs to this end kind. */
  public OutboxRecordKind getStartKind() {
    return KINDS_BY_CODE[code - START_TO_END_DISTANCE];
  }
}
