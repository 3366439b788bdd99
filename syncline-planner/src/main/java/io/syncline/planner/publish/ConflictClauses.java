package io.syncline.planner.publish;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Applies the declared ON CONFLICT clauses of UNIQUE constraints to the data statements of a {@link
 * PlainScriptRun}. CREATE INDEX has no such clause, so the index becomes a table constraint until
 * the next statement that can name it.
 */
final class ConflictClauses {
  /** The original {@code table} and {@code index}, and the name of the constraint's index. */
  private record Conversion(SchemaObject table, SchemaObject index, String automaticName) {}

  private final Database database;
  private final Consumer<Runnable> schemaEditor;
  private final List<UniqueConstraint> constraints;

  /** Newest first. */
  private final Deque<Conversion> conversions = new ArrayDeque<>();

  /** {@code schemaEditor} runs its argument with a writable sqlite_schema. */
  ConflictClauses(Database database, Catalog catalog, Consumer<Runnable> schemaEditor) {
    this.database = database;
    this.schemaEditor = schemaEditor;
    // All constraints of a table are converted, so that SQLite checks them in the declared order.
    constraints =
        catalog.getLiveTables().stream()
            .map(table -> table.getUniqueConstraints())
            .filter(
                list -> list.stream().anyMatch(unique -> !unique.conflictAction().equals("abort")))
            .flatMap(List::stream)
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Call before {@code statement} runs. */
  void prepareStatement(SqlStatement statement) {
    if (statement.getKind() != StatementKind.DATA_CHANGE || namesConstraintIndex(statement)) {
      restoreIndexes();
      if (statement.getKind().isDefinition()) {
        // The previous statement may have dropped an index whose name this one reuses.
        constraints.removeIf(
            unique -> SchemaObject.find(database, "index", unique.indexName()).isEmpty());
      }
    } else if (conversions.isEmpty()) {
      for (UniqueConstraint unique : constraints) {
        SchemaObject.find(database, "index", unique.indexName())
            .ifPresent(index -> convertIndex(index, unique.conflictAction()));
      }
    }
  }

  /** Undoes every conversion. */
  void restoreIndexes() {
    while (!conversions.isEmpty()) {
      Conversion conversion = conversions.pop();
      replaceDefinitions(
          conversion.table.name(),
          conversion.table.sql(),
          conversion.automaticName,
          conversion.index.name(),
          conversion.index.sql());
    }
  }

  private boolean namesConstraintIndex(SqlStatement statement) {
    return statement.containsSequence("INDEXED", "BY")
        && constraints.stream()
            .anyMatch(
                unique ->
                    statement.getTokens().stream()
                        .anyMatch(
                            token -> SqlText.isSameName(token.getName(), unique.indexName())));
  }

  private void convertIndex(SchemaObject index, String action) {
    IndexDefinition definition = IndexDefinition.parse(index.parseSql());
    if (!definition.isUnique()
        || !definition.predicate().isEmpty()
        || database.queryLong("SELECT min(cid) FROM pragma_index_info(?)", index.name()) < 0) {
      return;
    }
    SchemaObject table = SchemaObject.find(database, "table", index.tableName()).orElseThrow();
    List<Token> body = table.parseSql().skipObjectName().readGroup();
    int bodyEnd = body.get(body.size() - 1).getEnd();
    String sql =
        Text.format(
            "%s, UNIQUE(%s) ON CONFLICT %s%s",
            table.sql().substring(0, bodyEnd),
            TableInfo.readIndexColumns(database, index.name()).stream()
                .map(TableInfo.IndexColumn::formatTerm)
                .collect(Collectors.joining(", ")),
            action,
            table.sql().substring(bodyEnd));
    List<String> names = new ArrayList<>(listAutomaticIndexNames(sql));
    names.removeAll(listAutomaticIndexNames(table.sql()));
    if (!names.isEmpty()) {
      replaceDefinitions(table.name(), sql, index.name(), names.get(0), "");
      conversions.push(new Conversion(table, index, names.get(0)));
    }
  }

  /** Returns none if two constraints on the same columns declare different actions. */
  private static List<String> listAutomaticIndexNames(String tableSql) {
    try (Database empty = Database.createInMemory()) {
      empty.executeScript(tableSql);
      return empty.queryList(
          "SELECT name FROM sqlite_schema WHERE type = 'index'", row -> row.getString(0));
    } catch (StorageException e) {
      if (e.isStatementError()) {
        return List.of();
      }
      throw e;
    }
  }

  /** {@code indexSql} is empty for the index of a constraint. */
  private void replaceDefinitions(
      String tableName, String tableSql, String oldIndexName, String indexName, String indexSql) {
    schemaEditor.accept(
        () -> {
          database.execute(
              "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
              tableSql,
              tableName);
          database.execute(
              "UPDATE sqlite_schema SET name = ?, sql = nullif(?, '') WHERE type = 'index' AND name = ?",
              indexName,
              indexSql,
              oldIndexName);
        });
    // The two kinds of index sort a descending WITHOUT ROWID key differently.
    if (TableInfo.readTable(database, tableName).key().stream()
        .anyMatch(TableInfo.IndexColumn::isDescending)) {
      database.executeScript("REINDEX main." + SqlText.quoteIdentifier(indexName));
    }
  }
}
