package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The names that a migration takes from one table or column and gives to another. Sites run each
 * such move as ALTER TABLE RENAME, which rewrites the local objects. As in plain SQLite, an object
 * must keep its text unless the file itself renames. So must the triggers of an external-content
 * full-text index, which reads its content by name.
 */
public final class ReusedNames {
  /** A name of a column, or of the table if {@code columnName} is null. */
  private record Name(String tableName, @Nullable String columnName) {
    boolean isUsedBy(SchemaObject object) {
      return object.containsName(tableName)
          && (columnName == null || object.containsName(columnName));
    }

    boolean isRenamedBy(SqlStatement statement) {
      if (statement.getKind() != StatementKind.ALTER_TABLE) {
        return false;
      } else if (columnName == null) {
        return statement.findNewTableName().isPresent()
            && isSameName(statement.getObjectName(), tableName);
      }
      TokenCursor cursor = statement.skipObjectName();
      return (cursor.skipIfAt("RENAME", "COLUMN") || cursor.skipIfAt("RENAME"))
          && isSameName(cursor.readToken().getName(), columnName);
    }
  }

  /** Ends a step that renames what the file has copied. Sites have only the steps. */
  private static final String INFERRED_MARKER = " /* inferred */";

  private final List<Name> names = new ArrayList<>();

  /** The next name of each renamed column and table. A table follows its columns. */
  private final Map<Name, String> newNames = new LinkedHashMap<>();

  private final List<SqlStatement> statements;

  /**
   * @param statements those of the file that turns {@code previous} into {@code next}
   * @param isRenamed whether a step renames a column of {@code previous}. An UPDATE that moves
   *     values between columns renames none, and fires the triggers
   */
  public ReusedNames(
      Catalog previous,
      Catalog next,
      List<SqlStatement> statements,
      BiPredicate<Table, Column> isRenamed) {
    this.statements = statements;
    for (Table table : previous.getLiveTables()) {
      Table successor = next.getTable(table.getId());
      if (successor.isDropped()) {
        continue;
      }
      if (!isSameName(successor.getName(), table.getName())
          && next.findLiveTable(table.getName()).isPresent()) {
        names.add(new Name(table.getName(), null));
      }
      for (Column column : table.getLiveColumns()) {
        List<Column> holders = listHolders(column, successor);
        if (holders.isEmpty()
            || holders.stream().anyMatch(holder -> isSameName(holder.name(), column.name()))
            || !isRenamed.test(table, column)) {
          continue;
        }
        Name name = new Name(table.getName(), column.name());
        newNames.put(name, holders.get(0).name());
        if (successor.getLiveColumns().stream()
            .anyMatch(other -> isSameName(other.name(), column.name()))) {
          names.add(name);
        }
      }
      if (!isSameName(successor.getName(), table.getName())) {
        newNames.put(new Name(table.getName(), null), successor.getName());
      }
    }
  }

  /** Returns the names that {@code migration}, which follows {@code previous}, reuses. */
  public static ReusedNames ofMigration(Catalog previous, Migration migration) {
    List<String> steps =
        migration.getStatements().stream().filter(sql -> sql.startsWith("ALTER TABLE ")).toList();
    return new ReusedNames(
        previous,
        migration.getCatalog(),
        steps.stream()
            .filter(sql -> !sql.endsWith(INFERRED_MARKER))
            .map(SqlStatement::parse)
            .toList(),
        (table, column) ->
            steps.stream()
                .map(SqlStatement::parse)
                .anyMatch(new Name(table.getName(), column.name())::isRenamedBy));
  }

  /** Returns {@code step}, with a marker if it renames a reused name and the file does not. */
  public MigrationStep markInferredRename(MigrationStep step) {
    SqlStatement statement = SqlStatement.parse(step.sql());
    return names.stream().anyMatch(name -> name.isRenamedBy(statement) && isInferred(name))
        ? new MigrationStep.ExecuteSql(step.sql() + INFERRED_MARKER)
        : step;
  }

  private boolean isInferred(Name name) {
    return statements.stream().noneMatch(name::isRenamedBy);
  }

  /** A converted column has a new id, and a derivation whose source is the old one. */
  private static List<Column> listHolders(Column column, Table successor) {
    return successor.getLiveColumns().stream()
        .filter(
            other ->
                other.id() == column.id()
                    || (successor.getColumn(column.id()).isDropped()
                        && other.getSources().stream()
                            .anyMatch(source -> source.columnId() == column.id())))
        .toList();
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  /** Returns whether {@code object}, which is one of {@code objects}, must not follow a rename. */
  public boolean mustKeepText(SchemaObject object, List<SchemaObject> objects) {
    return names.stream().anyMatch(name -> mustKeepName(name, object, objects));
  }

  private boolean mustKeepName(Name name, SchemaObject object, List<SchemaObject> objects) {
    return names.contains(name)
        && name.isUsedBy(object)
        && (isInferred(name) || !listWrittenIndexes(object, objects).isEmpty());
  }

  /**
   * Returns the definition that {@code object} needs if it is absent while the renames run: it
   * follows each of them, except for the names that it must keep. SQLite resolves the names, in a
   * savepoint of {@code database}, which must have the object and the previous version.
   */
  public SchemaObject applyOtherRenames(Database database, SchemaObject object) {
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    Map<String, String> newNamesByPlaceholder = new HashMap<>();
    List<String> steps = new ArrayList<>();
    newNames.forEach(
        (name, newName) -> {
          if (object.containsName(name.columnName() == null ? name.tableName() : name.columnName())
              && !mustKeepName(name, object, objects)
              && !mustKeepName(new Name(name.tableName(), null), object, objects)) {
            String placeholder = "_syncline_renamed_" + steps.size();
            newNamesByPlaceholder.put(placeholder, newName);
            steps.add(
                Text.format(
                    "ALTER TABLE %s RENAME %s TO %s",
                    quoteIdentifier(name.tableName()),
                    name.columnName() == null ? "" : "COLUMN " + quoteIdentifier(name.columnName()),
                    placeholder));
          }
        });
    if (steps.isEmpty()) {
      return object;
    }
    List<SchemaObject> results = new ArrayList<>();
    try {
      database.runAndRollBack(
          () -> {
            steps.forEach(database::executeScript);
            SchemaObject.find(database, object.type(), object.name()).ifPresent(results::add);
          });
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
    }
    if (results.isEmpty()) {
      return object; // An object of the schema does not compile.
    }
    SchemaObject renamed = results.get(0);
    SqlStatement statement = renamed.parseSql();
    TokenEditor editor = new TokenEditor(statement);
    for (Token token : statement.getTokens()) {
      String newName = newNamesByPlaceholder.get(token.getName());
      if (newName != null) {
        editor.replaceToken(token, quoteIdentifier(newName));
      }
    }
    return new SchemaObject(
        object.type(),
        object.name(),
        newNamesByPlaceholder.getOrDefault(renamed.tableName(), renamed.tableName()),
        editor.getSql());
  }

  /** Returns the external-content indexes of its own table that {@code trigger} writes. */
  public static List<SchemaObject> listWrittenIndexes(
      SchemaObject trigger, List<SchemaObject> objects) {
    List<String> writtenNames =
        trigger.isTrigger() ? trigger.parseSql().findWrittenTables() : List.of();
    return objects.stream()
        .filter(index -> index.findContentTableName().filter(trigger::belongsTo).isPresent())
        .filter(index -> writtenNames.stream().anyMatch(index::belongsTo))
        .toList();
  }

  /** Returns whether {@code trigger} writes a table that no rebuild of an index refills. */
  public static boolean writesOtherTable(SchemaObject trigger, List<SchemaObject> objects) {
    List<SchemaObject> indexes = listWrittenIndexes(trigger, objects);
    return trigger.isTrigger()
        && trigger.parseSql().findWrittenTables().stream()
            .anyMatch(name -> indexes.stream().noneMatch(index -> index.belongsTo(name)));
  }
}
