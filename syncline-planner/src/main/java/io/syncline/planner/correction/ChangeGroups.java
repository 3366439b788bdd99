package io.syncline.planner.correction;

import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Proposes the changes that a file may accept only together, such as a rotation of UNIQUE values.
 * {@link ChangeBisection} tests each proposal.
 */
final class ChangeGroups {
  private ChangeGroups() {}

  /** A late change, with the values of its row by column id. */
  record Change(
      int id, int columnId, Map<Integer, Value> previousRow, Map<Integer, Value> currentRow) {
    List<Value> listValues() {
      return List.of(
          previousRow.getOrDefault(columnId, Value.NULL),
          currentRow.getOrDefault(columnId, Value.NULL));
    }
  }

  /**
   * Returns groups of ids that contain the first of {@code changes}. A constraint on several
   * columns confines a rotation to the rows that share a value.
   */
  static List<List<Integer>> proposeGroups(List<Change> changes) {
    List<List<Change>> scopes = new ArrayList<>(List.of(changes));
    changes
        .get(0)
        .currentRow
        .forEach(
            (columnId, value) ->
                scopes.add(
                    changes.stream()
                        .filter(change -> value.equals(change.currentRow.get(columnId)))
                        .toList()));
    return scopes.stream()
        .flatMap(scope -> Stream.of(selectRotation(scope), scope))
        .map(group -> group.stream().map(Change::id).toList())
        .distinct()
        .toList();
  }

  /** Returns the changes that exchange values with the first, directly or through others. */
  private static List<Change> selectRotation(List<Change> changes) {
    Set<Value> values = new HashSet<>(changes.get(0).listValues());
    Predicate<Change> isLinked =
        change ->
            change.columnId == changes.get(0).columnId
                && change.listValues().stream().anyMatch(values::contains);
    for (int valueCount = 0; valueCount < values.size(); ) {
      valueCount = values.size();
      changes.stream().filter(isLinked).forEach(change -> values.addAll(change.listValues()));
    }
    return changes.stream().filter(isLinked).toList();
  }
}
