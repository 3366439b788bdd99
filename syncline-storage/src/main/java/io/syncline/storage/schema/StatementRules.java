package io.syncline.storage.schema;

import io.syncline.core.Text;
import io.syncline.core.schema.PortabilityRules;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.sqlite.Database;
import java.util.List;

/** Checks a DDL statement before it runs on a draft. */
final class StatementRules {
  private final Database database;
  private final Findings findings;

  StatementRules(Database database, Findings findings) {
    this.database = database;
    this.findings = findings;
  }

  /** Records the statement's obstacles, and returns whether the draft can run it nevertheless. */
  boolean checkStatement(SqlStatement statement) {
    if (!checkNames(statement) || !checkForm(statement)) {
      return false;
    }
    findings.addObstacles(
        PortabilityRules.findObstacles(
            findings.getLocation(), statement, name -> isFunction(statement, name)));
    return true;
  }

  private boolean checkNames(SqlStatement statement) {
    String name = statement.getObjectName();
    if (statement.isOutsideMainDatabase()) {
      return refuseStatement(
          Text.format("%s is not in the main database", name), "remove TEMP or the prefix");
    }
    for (String usedName :
        List.of(name, statement.getTableName(), statement.findNewTableName().orElse(name))) {
      if (SqlText.isReservedName(usedName)) {
        return refuseStatement(
            Text.format("the name %s is reserved", usedName),
            "use a name that does not start with _syncline_, syncline_ or sqlite_");
      }
      if (SqlText.isLocalName(usedName)) {
        return refuseStatement(
            Text.format("%s belongs to one site and cannot be part of a migration", usedName),
            "run the statement on each site that needs it, or remove the local_ prefix");
      }
    }
    return true;
  }

  private boolean checkForm(SqlStatement statement) {
    if (statement.getTokens().stream().anyMatch(token -> token.type() == Token.Type.PARAMETER)) {
      return refuseStatement("the statement has a parameter", "replace it with a literal");
    }
    if (statement.getKind() == StatementKind.CREATE_VIRTUAL_TABLE) {
      return refuseStatement(
          "a virtual table cannot have the triggers that capture edits",
          Text.format(
              "name it local_%s and fill it with local_* triggers on a replicated table",
              statement.getObjectName()));
    }
    if (statement.getKind() == StatementKind.CREATE_TABLE
        && statement.skipObjectName().isAt("AS")) {
      return refuseStatement(
          "CREATE TABLE AS has no primary key and copies different rows on each site",
          "declare the columns and a key, then fill the table with INSERT ... SELECT");
    }
    return statement.getKind() != StatementKind.ALTER_TABLE || checkAlterTable(statement);
  }

  private boolean checkAlterTable(SqlStatement statement) {
    TokenCursor action = statement.skipObjectName();
    if (action.isAt("ALTER") || action.isAt("DROP", "CONSTRAINT")) {
      return refuseStatement(
          "sites on different versions would disagree on which values are valid",
          "add a column with the new definition, and drop the old one in a later migration;"
              + " remove a UNIQUE constraint with DROP INDEX");
    }
    if (action.isAt("ADD", "CONSTRAINT") || action.isAt("ADD", "CHECK")) {
      return refuseStatement(
          "an added constraint holds or fails depending on a site's rows",
          "use CREATE UNIQUE INDEX, or validate in a BEFORE trigger");
    }
    return true;
  }

  /** A table may have the name of a function, and is then also followed by a parenthesis. */
  private boolean isFunction(SqlStatement statement, String name) {
    return !SqlText.isSameName(name, statement.getTableName())
        && database.queryLong(
                """
                SELECT (EXISTS (SELECT 1 FROM pragma_function_list WHERE name = ?1)
                        OR ?1 IN ('jsonb_each', 'jsonb_tree'))
                  AND NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE)
                """,
                name)
            != 0;
  }

  private boolean refuseStatement(String problem, String fix) {
    findings.addObstacle(problem, fix);
    return false;
  }
}
