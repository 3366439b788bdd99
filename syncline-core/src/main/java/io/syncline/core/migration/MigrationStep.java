package io.syncline.core.migration;

/** One operation that every site runs, without capture, to apply a migration. */
public sealed interface MigrationStep {
  String sql();

  /** DDL that is already rewritten for replication, or a statement on a local table. */
  record ExecuteSql(String sql) implements MigrationStep {}

  /** SQL that runs after the residual edits are merged. No other kind of step follows it. */
  record ExecuteTrailingSql(String sql) implements MigrationStep {}

  /**
   * Gives a table a new definition with the same key, keeping its rowids, indexes and triggers. A
   * column with an old id keeps its values, and a new one gets its derived or default value.
   *
   * <p>Earlier steps must have given the table its new name, and not added or dropped its columns.
   *
   * @param sql the CREATE TABLE statement, rewritten for replication
   */
  record RedefineTable(int tableId, String sql) implements MigrationStep {}
}
