package io.syncline.storage.row;

import io.syncline.core.Clock;
import io.syncline.core.row.RowState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the new rows of one table and inserts them in groups, if that is faster.
 *
 * <p>One statement for a group opens the table and its indexes once. But with an INTEGER PRIMARY
 * KEY it also copies each page that it changes to a statement journal, which costs more than that
 * saves if the rows are scattered in an index. The schema does not tell, so the first groups are
 * timed both ways. The table's contents do not depend on the choice.
 */
public final class InsertBuffer {
  private static final long MAX_ROW_BYTES = 32 << 10;
  private static final int TRIAL_COUNT = 7;

  private final TableRows rows;
  private final Clock clock;
  private final Consumer<RowState> upsert;
  private final List<RowState> group = new ArrayList<>();

  /** The times of the trials with one statement per row, and with one per group. */
  private final long[][] trialNanos = new long[2][TRIAL_COUNT];

  private int groupCount;

  /**
   * Creates an empty buffer.
   *
   * @param upsert writes one row. It must be idempotent: a group may have been inserted in part.
   */
  public InsertBuffer(TableRows rows, Clock clock, Consumer<RowState> upsert) {
    this.rows = rows;
    this.clock = clock;
    this.upsert = upsert;
  }

  /** Writes {@code row} by the next {@link #flushRows}. Nothing else may use its key until then. */
  public void addRow(RowState row) {
    boolean isDecided = groupCount == 2 * TRIAL_COUNT;
    if ((isDecided && !isGroupingFaster()) || row.estimateHeapBytes() > MAX_ROW_BYTES) {
      upsert.accept(row);
      return;
    }
    group.add(row);
    if (group.size() < TableRows.INSERT_GROUP_ROW_COUNT) {
      return;
    }
    if (isDecided) {
      writeGroup(true);
    } else {
      runTrial();
    }
  }

  public void flushRows() {
    writeGroup(false);
  }

  private void runTrial() {
    int method = groupCount % 2;
    long startNanos = clock.getMonotonicNanos();
    writeGroup(method == 1);
    trialNanos[method][groupCount / 2] = clock.getMonotonicNanos() - startNanos;
    if (++groupCount == 2 * TRIAL_COUNT) {
      Arrays.stream(trialNanos).forEach(Arrays::sort);
    }
  }

  private boolean isGroupingFaster() {
    return trialNanos[1][TRIAL_COUNT / 2] <= trialNanos[0][TRIAL_COUNT / 2];
  }

  private void writeGroup(boolean isOneStatement) {
    if (!isOneStatement || !rows.tryInsertGroup(group)) {
      group.forEach(upsert);
    }
    group.clear();
  }
}
