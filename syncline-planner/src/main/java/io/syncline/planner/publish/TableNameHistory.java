package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.planner.plan.MigrationScript;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Follows each table through the renames of a script, in which several tables can use one name in
 * turn.
 */
final class TableNameHistory {
  /** A rename, or a DROP TABLE if {@code newName} is null. The names are case-folded. */
  private record NameChange(String oldName, @Nullable String newName) {}

  /**
   * The life of one table in the script.
   *
   * @param names its case-folded names, from the first to the last
   * @param followsOtherTable whether its first name belonged to another table earlier in the script
   */
  record TableNames(List<String> names, boolean followsOtherTable, boolean isDropped) {}

  private final List<NameChange> changes;
  private int executedCount;

  TableNameHistory(MigrationScript script) {
    changes = script.streamEntries().flatMap(entry -> findChange(entry.parsed()).stream()).toList();
  }

  /** Call for each definition of the script, in order. */
  void recordStatement(SqlStatement statement) {
    findChange(statement).ifPresent(change -> executedCount++);
  }

  /** Returns the names of the table that is {@code tableName} after the recorded statements. */
  TableNames traceTable(String tableName) {
    List<String> names = new ArrayList<>(List.of(foldCase(tableName)));
    boolean followsOtherTable = false;
    for (int index = executedCount - 1; index >= 0 && !followsOtherTable; index--) {
      NameChange change = changes.get(index);
      followsOtherTable = names.get(0).equals(change.oldName());
      if (names.get(0).equals(change.newName())) {
        names.add(0, change.oldName());
      }
    }
    for (NameChange change : changes.subList(executedCount, changes.size())) {
      if (change.oldName().equals(names.get(names.size() - 1))) {
        if (change.newName() == null) {
          return new TableNames(names, followsOtherTable, /* isDropped= */ true);
        }
        names.add(change.newName());
      }
    }
    return new TableNames(names, followsOtherTable, /* isDropped= */ false);
  }

  private static Optional<NameChange> findChange(SqlStatement statement) {
    Optional<String> newName = statement.findNewTableName().map(SqlText::foldCase);
    return (newName.isPresent() || statement.getKind() == StatementKind.DROP_TABLE)
            && !statement.isOutsideMainDatabase()
        ? Optional.of(new NameChange(foldCase(statement.getObjectName()), newName.orElse(null)))
        : Optional.empty();
  }
}
