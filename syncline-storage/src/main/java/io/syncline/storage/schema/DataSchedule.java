package io.syncline.storage.schema;

import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the data statements of a migration run. An edit belongs to a whole schema version,
 * so a statement runs before all DDL or after the last change to a table's columns or name. One
 * that stands between two such changes is deferred, provided that its meaning stays the same.
 */
final class DataSchedule {
  private final Database database;
  private final SchemaDraft draft;
  private final Findings findings;
  private final List<Entry> entries = new ArrayList<>();
  private int firstValidPosition;

  DataSchedule(Database database, SchemaDraft draft, Findings findings) {
    this.database = database;
    this.draft = draft;
    this.findings = findings;
  }

  /** Checks {@code statement} against the draft as it is now. */
  void addStatement(SqlStatement statement) {
    ReferenceRules.findCompileError(database, statement.getSql())
        .ifPresentOrElse(
            error -> findings.addObstacle(error, "correct the statement"),
            () -> addCompiledStatement(statement));
  }

  private void addCompiledStatement(SqlStatement statement) {
    if (statement.getTokens().stream().anyMatch(token -> token.type() == Token.Type.PARAMETER)) {
      findings.addObstacle("the statement has a parameter", "replace it with a literal");
    }
    if (statement.findWrittenTables().stream().anyMatch(SqlText::isReservedName)) {
      findings.addObstacle("the statement writes an internal table", "remove the statement");
    }
    entries.add(new Entry(statement, draft.getStatements().size(), findDependencies(statement)));
  }

  /** Called after the last statement that creates, alters or drops a table. */
  void closeTableChanges() {
    firstValidPosition = draft.getStatements().size();
    for (Entry entry : entries) {
      if (entry.position > 0 && entry.position < firstValidPosition) {
        entry.isDeferrable =
            entry.dependencies.equals(findDependencies(entry.statement))
                && ReferenceRules.findCompileError(database, entry.statement.getSql()).isEmpty();
      }
    }
  }

  /** Checks the statements against the final catalog and returns them in execution order. */
  List<DataStatement> finishSchedule(Catalog catalog) {
    List<DataStatement> statements = new ArrayList<>();
    for (Entry entry : entries) {
      findings.setLocation("line " + entry.statement.getLine());
      checkEntry(entry, catalog);
      int position = entry.position == 0 ? 0 : Math.max(entry.position, firstValidPosition);
      statements.add(
          new DataStatement(position, entry.statement.getLine(), entry.statement.getSql()));
    }
    if (!statements.isEmpty() && draft.hasDroppedReferencedTable()) {
      findings.addObstacle(
          "data statements enforce foreign keys, so DROP TABLE would delete or reject the rows that reference the table",
          "put the data statements into a separate migration");
    }
    if (!statements.isEmpty()) {
      findings.addChange(
          Text.format(
              "run %d data statement(s) at headquarters, replicated as edits", statements.size()));
      findings.addNote(
          "Data statements see only the rows that headquarters has now, and their edits win over"
              + " earlier edits to the same columns that are still offline.");
    }
    return statements;
  }

  private void checkEntry(Entry entry, Catalog catalog) {
    for (DataDependencies.Reference reference : entry.dependencies.references()) {
      Table table = catalog.getTable(reference.tableId());
      Column column = table.findColumn(reference.columnId());
      if (column == null ? table.isDropped() : column.isDropped()) {
        findings.addObstacle(
            Text.format(
                    "the statement uses %s, which this migration drops; offline edits to it would not",
                    reference.name())
                + " reach the copy",
            "use ALTER TABLE ... RENAME, or drop it in a later migration, once `fleet` shows that"
                + " every site has synced on this version");
        return;
      }
    }
    if (!entry.isDeferrable) {
      findings.addObstacle(
          "later DDL in the file changes a table, view or trigger that the statement uses",
          "move the statement after that DDL, or move that DDL to the next migration");
    }
  }

  private DataDependencies findDependencies(SqlStatement statement) {
    return DataDependencies.findDependencies(
        statement, draft.getLiveTables(), SchemaObject.readApplicationObjects(database));
  }

  private static final class Entry {
    private final SqlStatement statement;
    private final int position;
    private final DataDependencies dependencies;
    private boolean isDeferrable = true;

    Entry(SqlStatement statement, int position, DataDependencies dependencies) {
      this.statement = statement;
      this.position = position;
      this.dependencies = dependencies;
    }
  }
}
