package io.syncline.planner.plan;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.Diagnostics;
import java.util.List;
import java.util.regex.Pattern;

/** Checks the names in a DDL statement before it runs on a draft. */
final class StatementRules {
  /** The tables in which migration tools record what they have run. */
  private static final Pattern HISTORY_TABLE =
      Pattern.compile(
          "(?i)_*((schema|drizzle|db|sqlx?)_)?migrations?(_(history|lock|log))?|(alembic|db|migrate|schema)_?versions?"
              + "|schema_info|versioninfo|databasechangelog");

  private final DraftObjects draft;
  private final Diagnostics diagnostics;

  StatementRules(DraftObjects draft, Diagnostics diagnostics) {
    this.draft = draft;
    this.diagnostics = diagnostics;
  }

  /** Records the statement's obstacle, or returns true. */
  boolean checkStatement(SqlStatement statement) {
    String name = statement.getObjectName();
    String newName = statement.findNewTableName().orElse(name);
    for (String usedName : List.of(name, statement.getTableName(), newName)) {
      if (SqlText.isReservedName(usedName)) {
        return refuseStatement(
            Text.format("the name %s is reserved", usedName),
            "use a name that does not start with _syncline_, syncline_ or sqlite_");
      }
    }
    if (statement.getTokens().get(0).matches("CREATE")
        && statement.isOutsideMainDatabase()
        && (draft.findLineage(name) != null || draft.isLocal(statement.getTableName()))) {
      return refuseStatement(
          Text.format("the temporary object %s has the name of a table or of a local object", name),
          "rename it");
    }
    if (draft.isLocal(name) != draft.isLocal(newName)) {
      return refuseStatement(
          Text.format(
              "only one of %s and %s belongs to one site, so the rename would start or stop replication",
              name, newName),
          Text.format(
              "create %s and fill it with INSERT ... SELECT%s",
              newName, draft.isLocal(name) ? " from the application on each site" : ""));
    }
    if (statement.getKind() == StatementKind.CREATE_VIRTUAL_TABLE && !draft.isLocal(name)) {
      return refuseStatement(
          "a virtual table cannot have the triggers that capture edits",
          Text.format(
              "fill it from a replicated table by triggers in the same migration; or pass --unreplicated %s and name the triggers that fill it local_*. Each site then maintains its own",
              name));
    }
    if (UniqueIndexes.collidesWithGeneratedIndex(draft.getDatabase(), statement)) {
      return refuseStatement(
          Text.format("the index of a UNIQUE constraint has the name %s", name),
          "rename the new index; to remove the constraint, drop its index without IF EXISTS");
    }
    if (createsKeylessHistoryTable(statement)) {
      draft.markUnreplicated(name);
    }
    return true;
  }

  /** Drizzle declares a primary key and leaves it NULL. */
  private boolean createsKeylessHistoryTable(SqlStatement statement) {
    return statement.getKind() == StatementKind.CREATE_TABLE
        && !statement.isOutsideMainDatabase()
        && HISTORY_TABLE.matcher(statement.getObjectName()).matches()
        && draft.findLineage(statement.getObjectName()) == null
        && (!statement.containsSequence("PRIMARY", "KEY")
            || statement.containsSequence("SERIAL", "PRIMARY", "KEY"));
  }

  private boolean refuseStatement(String problem, String fix) {
    diagnostics.addObstacle(problem, fix);
    return false;
  }
}
