package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.BulkRows;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Statements over many rows, which make backlogs large enough for the long merge transactions, the
 * partial pulls and the snapshots that small transactions never cause.
 *
 * <p>Each of the first devices owns {@code rowCount} keys of the table {@code bulk}, and rewrites
 * all of them in some of its transactions. Such a transaction deletes one seventh of the keys and
 * inserts or updates the rest, so its sequence alone determines the author's rows.
 */
record BulkWorkload(int rowCount) {
  static final String TABLE_NAME = "bulk";

  /** A read during the load inspects the keys at this distance. An audit inspects all. */
  static final int SAMPLE_STRIDE = 101;

  /** The version whose migration transforms every payload. */
  static final int TRANSFORM_VERSION = 5;

  static final String TRANSFORM_SQL = "UPDATE bulk SET payload = 'p' || payload;\n";

  private static final int AUTHOR_COUNT = 4;
  private static final int SEQUENCE_PERIOD = 40;
  private static final int DELETION_PERIOD = 7;

  boolean isRewrite(int author, int sequence) {
    return findLastRewrite(author, sequence) == sequence;
  }

  /** Returns no statements for most transactions. */
  List<String> formatStatements(int author, int sequence, int schemaVersion) {
    if (!isRewrite(author, sequence)) {
      return List.of();
    }
    int firstId = author * rowCount;
    int lastId = firstId + rowCount - 1;
    String remainder = Text.format("(id + %d) %% %d", sequence, DELETION_PERIOD);
    return List.of(
        Text.format(
            "DELETE FROM bulk WHERE id BETWEEN %d AND %d AND %s = 0", firstId, lastId, remainder),
        Text.format(
            """
        %s INSERT INTO bulk SELECT id, %d, %s FROM ids WHERE %s != 0
        ON CONFLICT(id) DO UPDATE SET sequence = excluded.sequence, payload = excluded.payload""",
            formatIdSeries(firstId, lastId, 1),
            sequence,
            formatPayload(Integer.toString(sequence), schemaVersion),
            remainder));
  }

  /** The query's columns are the author and the components of {@link BulkRows}. */
  String formatQuery(int stride, int schemaVersion) {
    return Text.format(
        """
        %s SELECT id / %d, min(sequence), max(sequence), count(*),
          sum(payload IS %s AND (id + sequence) %% %d != 0)
        FROM ids CROSS JOIN bulk USING (id) GROUP BY 1""",
        formatIdSeries(0, AUTHOR_COUNT * rowCount - 1, stride),
        rowCount,
        formatPayload("sequence", schemaVersion),
        DELETION_PERIOD);
  }

  /** Returns the result of {@link #formatQuery} on a site that has exactly these transactions. */
  Map<Integer, BulkRows> computeExpectedRows(List<Integer> sequences, int stride) {
    Map<Integer, BulkRows> rowsByAuthor = new TreeMap<>();
    for (int author = 0; author < AUTHOR_COUNT; author++) {
      int sequence = findLastRewrite(author, sequences.get(author));
      int visibleCount = sequence > 0 ? countVisibleRows(author, sequence, stride) : 0;
      if (visibleCount > 0) {
        rowsByAuthor.put(author, new BulkRows(sequence, sequence, visibleCount, visibleCount));
      }
    }
    return rowsByAuthor;
  }

  private int countVisibleRows(int author, int sequence, int stride) {
    int firstId = (author * rowCount + stride - 1) / stride * stride;
    return (int)
        IntStream.iterate(firstId, id -> id < (author + 1) * rowCount, id -> id + stride)
            .filter(id -> (id + sequence) % DELETION_PERIOD != 0)
            .count();
  }

  /** Returns the author's last rewrite up to {@code sequence}, or a number below 1 for none. */
  private int findLastRewrite(int author, int sequence) {
    int phase = 1 + author * SEQUENCE_PERIOD / AUTHOR_COUNT;
    return rowCount > 0 && author < AUTHOR_COUNT
        ? sequence - Math.floorMod(sequence - phase, SEQUENCE_PERIOD)
        : 0;
  }

  private static String formatPayload(String sequenceSql, int schemaVersion) {
    return Text.format(
        "printf('%s%%x-%%d', id * 2654435761 %% 1000003, %s)",
        schemaVersion < TRANSFORM_VERSION ? "" : "p", sequenceSql);
  }

  private static String formatIdSeries(int firstId, int lastId, int stride) {
    return Text.format(
        "WITH RECURSIVE ids(id) AS (SELECT %d UNION ALL SELECT id + %d FROM ids WHERE id + %d <= %d)",
        firstId, stride, stride, lastId);
  }
}
