package io.syncline.storage.schema.plan;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A checked migration that is not published yet.
 *
 * @param migration lacks its residual effects, which depend on the rows at headquarters
 * @param dataScript null if the file neither reads nor writes replicated rows
 * @param changes one line per change, and then how each data statement treats late edits
 * @param notes what application developers must know
 */
public record MigrationPlan(
    Migration migration,
    @Nullable DataScript dataScript,
    List<String> changes,
    List<String> notes) {
  /**
   * A file that headquarters runs on its own rows before it publishes.
   *
   * @param writtenTables the tables of the new version whose rows the file can change
   * @param usedColumnIds by table id, what residual statements use of the previous version
   */
  public record DataScript(
      String sql, List<Table> writtenTables, Map<Integer, Set<Integer>> usedColumnIds) {}
}
