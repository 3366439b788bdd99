package io.syncline.sim.bench.workload;

import io.syncline.core.value.Value;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A base database, three migrations and the edits of any number of sites, all pure functions of the
 * components. Sites edit the base concurrently during the offline week that starts at {@code
 * startMillis}. Immutable.
 */
public record Workload(Profile profile, List<TableSpec> tables, long seed, long startMillis) {
  public static final int LAPTOP_VERSION = 2;
  public static final int LATEST_VERSION = 4;

  public static final int BACKLOG_WRITER_COUNT = 25;
  public static final long OFFLINE_MILLIS = Duration.ofDays(7).toMillis();

  /** Latency measurements write to this table. It starts empty, and no author edits it. */
  private static final String PROBE_TABLE_DDL =
      "CREATE TABLE latency_probe (id INTEGER NOT NULL PRIMARY KEY, note TEXT)";

  /** Creates a workload whose base has {@code scale} times the full row count. */
  public static Workload create(Profile profile, double scale, long seed, long startMillis) {
    return new Workload(profile, profile.createTables(scale), seed, startMillis);
  }

  /** Returns the number of edits that a site makes in the offline week. */
  public static int scaleWeeklyEditCount(double scale) {
    return Math.max(10, (int) (20_000 * scale));
  }

  /** Returns the statements of one schema version. Version 1 creates the tables. */
  public List<String> createDdl(int version) {
    Stream<String> ddl = tables.stream().flatMap(table -> table.createDdl(version).stream());
    return (version == 1 ? Stream.concat(ddl, Stream.of(PROBE_TABLE_DDL)) : ddl).toList();
  }

  /** Returns the value of a column that no edit has written. */
  public Value generateBaseValue(TableSpec table, long rowIndex, int columnIndex) {
    ColumnSpec column = table.columns().get(columnIndex);
    long valueSeed = Seeds.deriveSeed(seed, table.getRowId(rowIndex));
    return column.existsAt(1) && rowIndex < table.rowCount()
        ? table.generateValue(columnIndex, valueSeed, rowIndex)
        : column.kind().getDefaultValue();
  }

  /** Returns a site with the profile's edit distribution. */
  public Author createAuthor(int siteId, int schemaVersion, int editCount) {
    return new Author(siteId, schemaVersion, editCount, profile.getEditMix());
  }

  /** Returns backlog writers, spread over the versions before, at and after the laptop's. */
  public List<Author> createWriters(List<Integer> siteIds, int editCount) {
    return IntStream.range(0, siteIds.size())
        .mapToObj(index -> createAuthor(siteIds.get(index), getWriterVersion(index), editCount))
        .toList();
  }

  private int getWriterVersion(int writerIndex) {
    return Math.max(profile.getMinWriterVersion(), 1 + writerIndex % LATEST_VERSION);
  }

  /** Returns the site's edits in commit order. */
  public List<Edit> generateEdits(Author author) {
    return new EditGenerator(this, author).generateEdits();
  }
}
