package io.syncline.planner.plan;

import io.syncline.core.migration.CorrectionRecipe;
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
 * @param oldestCompatibleVersion the least that {@code PRAGMA syncline_compatible_from} can name,
 *     or 0
 */
public record MigrationPlan(
    Migration migration,
    @Nullable DataScript dataScript,
    List<String> changes,
    List<String> notes,
    int oldestCompatibleVersion) {
  /**
   * A file that headquarters runs on its own rows before it publishes.
   *
   * @param writtenTables the tables of the new version whose rows the file can change
   * @param usedColumnIds by table id, what residual statements use of the previous version
   * @param correctionRules null unless headquarters runs the file again for late edits
   */
  public record DataScript(
      String sql,
      List<Table> writtenTables,
      Map<Integer, Set<Integer>> usedColumnIds,
      @Nullable CorrectionRules correctionRules) {}

  /** The parts of a {@link CorrectionRecipe} that do not depend on rows. */
  public record CorrectionRules(
      List<Integer> lookupTableIds,
      List<CorrectionRecipe.Assignment> assignments,
      boolean usesRandomValues) {}
}
