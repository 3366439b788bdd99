package io.syncline.planner.plan;

import io.syncline.core.schema.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says that each row of a file's result depends on one row of a source table, and on the rows that
 * it looks up by key. The file then gives a row the same values on any subset that has those rows.
 *
 * @param sourceTables the previous version's tables whose rows the file updates or copies
 * @param extractedTables the new tables that have at most one row for each source row and INSERT
 * @param distinctTables the new tables that have the distinct values of source columns
 * @param canRemoveRows whether an UPDATE of a source row can remove a row of an extracted table
 */
public record SlicePlan(
    List<Table> sourceTables,
    List<Join> joins,
    List<Table> extractedTables,
    List<Table> distinctTables,
    boolean canRemoveRows) {
  /**
   * A subquery that looks up a row of {@code parent}, which is no source table.
   *
   * @param columnNames those of {@code child} that it compares with the key, in the key's order
   */
  public record Join(Table child, List<String> columnNames, Table parent) {}

  /** Returns the previous version's tables that the file reads. */
  public List<Table> listTables() {
    return Stream.concat(sourceTables.stream(), joins.stream().map(Join::parent))
        .distinct()
        .toList();
  }
}
