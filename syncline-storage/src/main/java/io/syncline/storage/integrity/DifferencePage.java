package io.syncline.storage.integrity;

import io.syncline.core.row.RowKey;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * As many rows of {@code _syncline_difference} as fit the heap, in ascending order.
 *
 * @param lastRow the row after which the next page starts; null for the last page
 */
public record DifferencePage(List<RowReference> rows, @Nullable RowReference lastRow) {
  /** Precedes every row. */
  public static final RowReference START = new RowReference(-1, RowKey.MINIMUM);

  private static final long MAX_BYTES = 8 << 20;
  private static final long ROW_OVERHEAD_BYTES = 200;

  /**
   * Reads the rows after {@code previousRow} whose {@code repaired_millis} is one of two states.
   */
  static DifferencePage readPage(
      Database database, long state, long otherState, RowReference previousRow) {
    List<RowReference> rows =
        database.queryPage(
            """
            SELECT table_id, row_key FROM _syncline_difference WHERE repaired_millis = ?1 AND (table_id, row_key) > (?3, ?4) UNION
            SELECT table_id, row_key FROM _syncline_difference WHERE repaired_millis = ?2 AND (table_id, row_key) > (?3, ?4) ORDER BY 1, 2""",
            row -> new RowReference(row.getInt(0), RowKey.fromBytes(row.getBytes(1))),
            DifferencePage::countBytes,
            MAX_BYTES,
            state,
            otherState,
            previousRow.tableId(),
            previousRow.key().getBytes());
    boolean isFull = rows.stream().mapToLong(DifferencePage::countBytes).sum() >= MAX_BYTES;
    return new DifferencePage(rows, isFull ? rows.get(rows.size() - 1) : null);
  }

  /** Returns the rows of all pages of {@code state}, and reads each page when it is needed. */
  static Stream<RowReference> streamRows(Database database, long state) {
    return Stream.iterate(
            Optional.of(readPage(database, state, state, START)),
            Optional::isPresent,
            page ->
                page.map(DifferencePage::lastRow).map(row -> readPage(database, state, state, row)))
        .flatMap(page -> page.orElseThrow().rows.stream());
  }

  public DifferencePage selectRows(Predicate<RowReference> filter) {
    return new DifferencePage(rows.stream().filter(filter).toList(), lastRow);
  }

  private static long countBytes(RowReference row) {
    return ROW_OVERHEAD_BYTES + row.key().getBytes().length;
  }
}
