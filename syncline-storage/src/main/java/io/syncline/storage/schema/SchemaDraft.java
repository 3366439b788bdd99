package io.syncline.storage.schema;

import io.syncline.core.Text;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The next schema version while it is being planned. SQLite runs each statement on a database
 * without rows, and the draft reads the effect back, so names resolve exactly as on a site.
 */
final class SchemaDraft {
  private final Database database;
  private final Findings findings;
  private final CatalogBuilder catalog;
  private final UniqueIndexes uniqueIndexes;
  private final List<String> statements = new ArrayList<>();
  private boolean hasDroppedReferencedTable;

  /** Starts from {@code database}, which holds the replicated objects of {@code previous}. */
  SchemaDraft(Database database, Catalog previous, Findings findings) {
    this.database = database;
    this.findings = findings;
    this.catalog = new CatalogBuilder(previous);
    this.uniqueIndexes = new UniqueIndexes(database, previous);
  }

  /** Returns the rewritten statements that every site runs. */
  List<String> getStatements() {
    return List.copyOf(statements);
  }

  List<Table> getLiveTables() {
    return catalog.getLiveTables();
  }

  boolean hasDroppedReferencedTable() {
    return hasDroppedReferencedTable;
  }

  /** Runs one DDL statement and records its obstacles. Returns false if it could not run. */
  boolean applyStatement(SqlStatement statement) {
    try {
      if (!new StatementRules(database, findings).checkStatement(statement)) {
        return false;
      }
      switch (statement.getKind()) {
        case CREATE_TABLE -> createTable(statement);
        case CREATE_INDEX -> createIndex(statement, UniqueIndexes.DEFAULT_ACTION);
        case CREATE_VIEW -> createObject("view", statement);
        case CREATE_TRIGGER -> createObject("trigger", statement);
        case ALTER_TABLE -> alterTable(statement);
        default -> dropObject(statement);
      }
      return true;
    } catch (StorageException e) {
      String error = Findings.describeError(e);
      findings.addObstacle(error, suggestFix(error));
    } catch (SqlSyntaxException e) {
      findings.addObstacle("the statement is incomplete or malformed", "correct its syntax");
    }
    return false;
  }

  /** Checks the references between objects and returns the resulting catalog. */
  Catalog finishCatalog() {
    findings.addObstacles(ReferenceRules.findObstacles(database));
    List<SchemaObject> objects = SchemaObject.readApplicationObjects(database);
    return catalog.buildCatalog(table -> uniqueIndexes.readConstraints(table, objects));
  }

  private static String suggestFix(String error) {
    if (error.contains("after drop column")) {
      return "drop that index, view or trigger earlier in the migration";
    } else if (error.contains("Cannot add a UNIQUE column")) {
      return "add the column without UNIQUE, then CREATE UNIQUE INDEX on it";
    } else if (error.contains("no such collation") || error.contains("no such function")) {
      return "use SQLite's built-in functions and collations, which every client has";
    }
    return "correct the statement";
  }

  /** Runs a CREATE statement and returns the new object; IF NOT EXISTS can make it a no-op. */
  private Optional<SchemaObject> executeCreate(String type, SqlStatement statement) {
    long schemaCookie = database.readSchemaCookie();
    database.executeScript(statement.getSql());
    return database.readSchemaCookie() == schemaCookie
        ? Optional.empty()
        : SchemaObject.find(database, type, statement.getObjectName());
  }

  private void createObject(String type, SqlStatement statement) {
    executeCreate(type, statement).ifPresent(this::recordCreation);
  }

  private void recordCreation(SchemaObject object) {
    statements.add(object.sql());
    findings.addChange("create " + object.getKey());
  }

  private void createTable(SqlStatement statement) {
    SchemaObject declared = executeCreate("table", statement).orElse(null);
    if (declared == null) {
      return;
    }
    TableInfo table = TableInfo.readTable(database, declared.name());
    TableRules rules = new TableRules(database, table, findings);
    rules.checkNewTable();
    if (table.key().isEmpty()) {
      return;
    }
    List<List<IndexColumn>> uniqueColumnLists =
        TableInfo.readIndexNames(database, table.name(), "u").stream()
            .map(name -> TableInfo.readIndexColumns(database, name))
            .toList();
    declared.drop(database);
    createObject(
        "table", SqlStatement.parse(TableRewriter.rewriteTable(rules.getDefinition(), table)));
    catalog.addTable(table);
    if (table.hasRowidAlias()) {
      findings.addNote(
          "Keys that the database assigns to INTEGER PRIMARY KEY columns are large and not"
              + " consecutive; read them as 64-bit integers.");
    }
    for (List<IndexColumn> columns : uniqueColumnLists) {
      createIndex(
          SqlStatement.parse(uniqueIndexes.createIndexSql(table.name(), columns)),
          UniqueIndexes.findConflictAction(rules.getDefinition(), columns));
    }
  }

  private void createIndex(SqlStatement statement, String onConflict) {
    SchemaObject index = executeCreate("index", statement).orElse(null);
    if (index == null) {
      return;
    }
    TableInfo table = TableInfo.readTable(database, index.tableName());
    IndexDefinition definition = IndexDefinition.parse(index.parseSql());
    new TableRules(database, table, findings).checkIndex(definition, hasOlderRows(table.name()));
    if (!definition.isUnique()
        || table.isKeyCoveredBy(TableInfo.readIndexColumns(database, index.name()))) {
      recordCreation(index);
      return;
    }
    index.drop(database);
    Token indexKeyword = index.parseSql().getTokens().get(2);
    String plainSql = "CREATE " + index.sql().substring(indexKeyword.start());
    database.executeScript(plainSql);
    statements.add(plainSql);
    findings.addChange("create unique " + index.getKey());
    uniqueIndexes.addIndex(index.name(), onConflict);
    findings.addNote(
        Text.format(
                "UNIQUE %s on %s is enforced by triggers. OR IGNORE and OR REPLACE work;",
                index.name(), table.name())
            + " ON CONFLICT(column) and foreign keys to it are errors. Existing and merged"
            + " duplicates stay, and `violations` lists them.");
  }

  private boolean hasOlderRows(String tableName) {
    return catalog
        .findLiveTable(tableName)
        .map(table -> table.getCreatedVersion() < catalog.getVersion())
        .orElse(false);
  }

  private void dropObject(SqlStatement statement) {
    String type = SqlText.foldCase(statement.getTokens().get(1).text());
    Optional<SchemaObject> object = SchemaObject.find(database, type, statement.getObjectName());
    database.executeScript(statement.getSql());
    if (object.isEmpty()) {
      return; // IF EXISTS must not drop a site's unreplicated table of that name.
    }
    statements.add(statement.getSql());
    findings.addChange("drop " + object.get().getKey());
    uniqueIndexes.removeDroppedIndexes();
    if (object.get().isTable()) {
      catalog.findLiveTable(object.get().name()).ifPresent(catalog::dropTable);
      addDropNote(object.get().name());
      hasDroppedReferencedTable |= ReferenceRules.isReferenced(database, object.get().name());
    }
  }

  private void alterTable(SqlStatement statement) {
    Table table = catalog.findLiveTable(statement.getObjectName()).orElse(null);
    TableInfo before = TableInfo.readTable(database, statement.getObjectName());
    database.executeScript(statement.getSql());
    statements.add(statement.getSql());
    if (table == null) {
      return; // The table has no primary key, which is already an obstacle.
    }
    Optional<String> newName = statement.findNewTableName();
    if (newName.isPresent()) {
      catalog.renameTable(table, newName.get());
      recordRename("table", table.getName(), newName.get());
      return;
    }
    TableInfo after = TableInfo.readTable(database, table.getName());
    Optional<ColumnInfo> removed = findColumnMissingFrom(before, after);
    Optional<ColumnInfo> added = findColumnMissingFrom(after, before);
    if (removed.isPresent() && added.isPresent()) {
      renameColumn(table, after, removed.get().name(), added.get());
    } else {
      removed.ifPresent(column -> dropColumn(table, column.name()));
      added.ifPresent(column -> addColumn(table, after, column));
    }
  }

  private static Optional<ColumnInfo> findColumnMissingFrom(TableInfo source, TableInfo other) {
    List<String> otherNames = other.columns().stream().map(ColumnInfo::name).toList();
    return source.columns().stream()
        .filter(column -> !otherNames.contains(column.name()))
        .findFirst();
  }

  private void renameColumn(Table table, TableInfo info, String oldName, ColumnInfo renamed) {
    new TableRules(database, info, findings).checkColumnName(renamed);
    CatalogBuilder.findLiveColumn(table, oldName)
        .ifPresent(column -> catalog.renameColumn(table, column, renamed.name()));
    recordRename("column", table.getName() + "." + oldName, renamed.name());
  }

  private void dropColumn(Table table, String name) {
    findings.addObstacles(ReferenceRules.findQuotedReferences(database, name));
    findings.addChange("drop column " + table.getName() + "." + name);
    CatalogBuilder.findLiveColumn(table, name)
        .ifPresent(column -> catalog.dropColumn(table, column));
    addDropNote(table.getName() + "." + name);
    findings.addNote(
        Text.format(
            "DROP COLUMN rewrites %s on every site, and local writes wait until it ends.",
            table.getName()));
  }

  private void addColumn(Table table, TableInfo info, ColumnInfo column) {
    TableRules rules = new TableRules(database, info, findings);
    rules.checkColumn(column, hasOlderRows(info.name()));
    Value defaultValue =
        new AddedColumnRules(rules.getDefinition(), column, findings).checkColumn(info.name());
    if (table.getColumns().size() >= Column.MAX_ID) {
      findings.addObstacle("the table has used all its column ids", "create a new table");
    } else if (!column.isGenerated()) {
      catalog.addColumn(table, info, column, defaultValue);
    }
    findings.addChange("add column " + table.getName() + "." + column.name());
  }

  private void recordRename(String type, String oldName, String newName) {
    findings.addChange(Text.format("rename %s %s to %s", type, oldName, newName));
    findings.addNote(
        Text.format(
            "SQL that names %s must change, or its site must stay pinned to version %d.",
            oldName, catalog.getVersion() - 1));
  }

  private void addDropNote(String name) {
    findings.addNote(
        Text.format(
            "Edits to %s that arrive after the drop are not applied; `quarantine` lists their values.",
            name));
  }
}
