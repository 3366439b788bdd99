package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.InternalTable;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Compares two copies of one site that had the same history, each through another writer. */
final class WriterComparison {
  private static final Set<String> WRITER_SPECIFIC_TABLES =
      Set.of("_syncline_meta", "_syncline_clock_run", "_syncline_clock_block");

  private WriterComparison() {}

  static void assertSitesAgree(Replica pageSite, Replica sqlSite) {
    assertSitesAgree(pageSite, sqlSite, Set.of(), clock -> clock);
    assertThat(pageSite.getStatus()).isEqualTo(sqlSite.getStatus());
  }

  /** Skips {@code ignoredTables}, and compares row clocks after {@code clockNormalizer}. */
  static void assertSitesAgree(
      Replica pageSite,
      Replica sqlSite,
      Set<String> ignoredTables,
      UnaryOperator<RowState> clockNormalizer) {
    assertThat(ReplicaFixture.queryRows(pageSite, "PRAGMA integrity_check"))
        .containsExactly("'ok'");
    Stream<String> internalTables =
        InternalTable.readTables(pageSite.getDatabase()).keySet().stream()
            .filter(
                name -> !WRITER_SPECIFIC_TABLES.contains(name) && !ignoredTables.contains(name));
    Stream<String> liveTables =
        sqlSite.getSchema().getCatalog().getLiveTables().stream().map(Table::getName);
    for (String table : Stream.concat(liveTables, internalTables).toList()) {
      assertThat(ReplicaFixture.queryRows(pageSite, "SELECT * FROM " + table))
          .as(table)
          .containsExactlyInAnyOrderElementsOf(
              ReplicaFixture.queryRows(sqlSite, "SELECT * FROM " + table));
    }
    assertThat(readClocks(pageSite, clockNormalizer))
        .containsExactlyElementsOf(readClocks(sqlSite, clockNormalizer));
  }

  private static List<RowState> readClocks(Replica site, UnaryOperator<RowState> normalizer) {
    List<RowState> clocks = new ArrayList<>();
    for (Table table : site.getSchema().getCatalog().getLiveTables()) {
      new RowClocks(site.getDatabase())
          .forEachClock(table, clock -> clocks.add(normalizer.apply(clock)));
    }
    return clocks;
  }
}
