package io.syncline.storage.merge;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.SchemaTable;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checks a local table's UNIQUE constraints only at the end of a merge. A batch has each row's last
 * value, so a trigger that mirrors a swap passes through a duplicate that its author avoided.
 *
 * <p>A unique index and a plain one have the same b-tree, so only sqlite_schema changes meanwhile.
 */
final class DeferredUniqueCheck {
  private static final Pattern UNIQUE_ERROR =
      Pattern.compile("UNIQUE constraint failed: ((?i:local_)[^.]*)\\.");

  private final MergeConnection connection;
  private final Database database;
  private final SchemaObject table;

  private record SchemaRow(long rowid, String name, Value sql) {}

  private DeferredUniqueCheck(MergeConnection connection, SchemaObject table) {
    this.connection = connection;
    database = connection.getDatabase();
    this.table = table;
  }

  /** Returns the check of the local table that {@code error} names, if it can be deferred. */
  static Optional<DeferredUniqueCheck> findCheck(
      MergeConnection connection, SynclineException error) {
    String message = String.valueOf(error.getMessage());
    return UNIQUE_ERROR
        .matcher(message)
        .results()
        .findFirst()
        .flatMap(match -> SchemaObject.find(connection.getDatabase(), "table", match.group(1)))
        .map(table -> new DeferredUniqueCheck(connection, table))
        .filter(check -> check.hasPlainConstraints() && !check.canTriggerMatchDuplicate(message));
  }

  /** Runs {@code work} in the open transaction, which the caller rolls back after an exception. */
  void runAndCheck(Runnable work) {
    if (!SchemaObject.find(database, "table", table.name()).equals(Optional.of(table))) {
      throw new ApplyException("another connection changed table " + table.name());
    }
    List<SchemaRow> rows =
        database.queryList(
            "SELECT rowid, name, sql FROM sqlite_schema WHERE tbl_name = ? COLLATE NOCASE AND rootpage > 0",
            row -> new SchemaRow(row.getLong(0), row.getString(1), row.getValue(2)),
            table.name());
    storeRows(rows.stream().map(this::removeUniqueness).toList());
    work.run();
    storeRows(rows);
    database.executeScript(
        "REINDEX main." + quoteIdentifier(table.name())); // Fails on a duplicate.
  }

  /** Returns whether each UNIQUE constraint has its own index in a rowid table, and aborts. */
  private boolean hasPlainConstraints() {
    SqlStatement statement = table.parseSql();
    return statement.getKind() == StatementKind.CREATE_TABLE
        && !statement.containsSequence("WITHOUT", "ROWID")
        && !statement.containsSequence("ON", "CONFLICT")
        && TableDefinition.parse(table.sql()).getConstraints(Constraint.Kind.UNIQUE).size()
            == TableInfo.readIndexNames(database, table.name(), "u").size();
  }

  /** Returns whether a trigger has a condition on a column that {@code message} names. */
  private boolean canTriggerMatchDuplicate(String message) {
    for (SchemaObject object : SchemaObject.readApplicationObjects(database)) {
      if (object.isTrigger() && object.containsName(table.name())) {
        boolean isCondition = false;
        for (Token token : object.parseSql().getTokens()) {
          isCondition = token.matches("WHERE") || (isCondition && !token.matches(";"));
          if (isCondition
              && token.isIdentifier()
              && Pattern.compile("(?i)\\." + Pattern.quote(token.getName()) + "[,)]")
                  .matcher(message)
                  .find()) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void storeRows(List<SchemaRow> rows) {
    SchemaTable.editRows(
        database,
        () ->
            rows.forEach(
                row ->
                    database.execute(
                        "UPDATE sqlite_schema SET name = ?, sql = ? WHERE rowid = ?",
                        row.name(),
                        row.sql(),
                        row.rowid())));
    connection.hideTriggers();
  }

  private SchemaRow removeUniqueness(SchemaRow row) {
    if (row.name().equals(table.name())) {
      TokenEditor editor = new TokenEditor(table.parseSql());
      for (Constraint constraint :
          TableDefinition.parse(table.sql()).getConstraints(Constraint.Kind.UNIQUE)) {
        constraint.tokens().forEach(token -> editor.replaceToken(token, ""));
        editor.replaceToken(constraint.tokens().get(0), " CHECK (1) ");
      }
      return new SchemaRow(row.rowid(), row.name(), Value.ofText(editor.getSql()));
    } else if (TableInfo.readIndexNames(database, table.name(), "pk").contains(row.name())) {
      return new SchemaRow(row.rowid(), "sqlite_autoindex_" + table.name() + "_1", Value.NULL);
    }
    SchemaObject index = SchemaObject.find(database, "index", row.name()).orElse(null);
    if (index != null) {
      return new SchemaRow(
          row.rowid(),
          row.name(),
          Value.ofText(index.sql().replaceFirst("^CREATE UNIQUE", "CREATE")));
    }
    String name = "_syncline_deferred_" + row.rowid();
    String terms =
        TableInfo.readIndexColumns(database, row.name()).stream()
            .map(
                column ->
                    quoteIdentifier(column.name())
                        + " COLLATE "
                        + quoteIdentifier(column.collation())
                        + (column.isDescending() ? " DESC" : ""))
            .collect(Collectors.joining(", "));
    return new SchemaRow(
        row.rowid(),
        name,
        Value.ofText(
            Text.format("CREATE INDEX %s ON %s(%s)", name, quoteIdentifier(table.name()), terms)));
  }
}
