package io.syncline.sim.bench.workload;

import io.syncline.core.row.Value;
import java.time.Duration;
import java.util.List;

/**
 * A base database, three migrations and the edits of any number of sites, all pure functions of the
 * components. Sites edit the base concurrently during the offline week that starts at {@code
 * startMillis}. Immutable.
 */
public record Workload(Profile profile, List<TableSpec> tables, long seed, long startMillis) {
  public static final int LAPTOP_VERSION = 2;
  public static final int LATEST_VERSION = 4;
  public static final long OFFLINE_MILLIS = Duration.ofDays(7).toMillis();

  /** Creates a workload whose base has {@code scale} times the full row count. */
  public static Workload create(Profile profile, double scale, long seed, long startMillis) {
    return new Workload(profile, profile.createTables(scale), seed, startMillis);
  }

  /** Returns the statements of one schema version. Version 1 creates the tables. */
  public List<String> createDdl(int version) {
    return tables.stream().flatMap(table -> table.createDdl(version).stream()).toList();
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

  /** Returns the site's edits in commit order. */
  public List<Edit> generateEdits(Author author) {
    return new EditGenerator(this, author).generateEdits();
  }
}
