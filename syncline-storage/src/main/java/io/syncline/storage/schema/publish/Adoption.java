package io.syncline.storage.schema.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.definition.LocalObjectRules;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.plan.MigrationPlanner;
import io.syncline.storage.schema.plan.MigrationScript;
import io.syncline.storage.schema.plan.SchemaDraft;
import io.syncline.storage.schema.plan.StepPlanner;
import io.syncline.storage.schema.plan.TableRewriter;
import io.syncline.storage.schema.plan.TargetSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Turns a copy of an existing SQLite database into version 1 of a fleet. The source is only read.
 */
public final class Adoption {
  private static final int MAX_BASELINE_VERSION = 10_000;
  private static final List<String> CREATION_ORDER = List.of("table", "index", "view", "trigger");

  private final Database source;
  private final Database target;
  private final Diagnostics diagnostics = new Diagnostics();
  private final List<String> unreplicatedTables;
  private Map<String, String> replacedIndexNames = Map.of();

  /**
   * A database to adopt.
   *
   * @param baselineVersion normally 1; a greater value continues the numbering of existing
   *     migration files, and the versions after 1 are then empty
   * @param unreplicatedTables the tables whose rows stay at headquarters
   */
  public record Request(Path sourceFile, int baselineVersion, List<String> unreplicatedTables) {}

  /** What keeps a database from being adopted, and what will behave differently afterwards. */
  public record CheckResult(List<Obstacle> obstacles, List<String> warnings) {}

  /** Derives the replicated schema of {@code source} in the empty database {@code target}. */
  private Adoption(Database source, Database target, Request request) {
    this.source = source;
    this.target = target;
    this.unreplicatedTables = request.unreplicatedTables();
  }

  /** Checks the database without copying it. */
  public static CheckResult checkDatabase(Request request) {
    try (Database source = openSource(request.sourceFile());
        Database draftDatabase = Database.createInMemory()) {
      Adoption adoption = new Adoption(source, draftDatabase, request);
      adoption.planFirstVersion(0);
      return new CheckResult(
          adoption.diagnostics.getObstacles(), adoption.diagnostics.getWarnings());
    }
  }

  /**
   * Copies the database to the new file {@code targetFile}, rewritten for replication. The caller
   * creates a replica in that file, adds the returned migrations and applies them.
   *
   * @throws SchemaRefusedException with every obstacle; {@code targetFile} is not created
   */
  public static List<Migration> adoptDatabase(Request request, Path targetFile, Clock clock) {
    int baselineVersion = request.baselineVersion();
    if (baselineVersion < 1 || baselineVersion > MAX_BASELINE_VERSION) {
      throw new SynclineException(
          Text.format(
              "baselineVersion=%d must be between 1 and %d",
              baselineVersion, MAX_BASELINE_VERSION));
    }
    if (Files.exists(targetFile)) {
      throw new SynclineException(targetFile + " already exists; adopt into a new directory");
    }
    try (Database source = openSource(request.sourceFile());
        Database draftDatabase = Database.createInMemory()) {
      Adoption adoption = new Adoption(source, draftDatabase, request);
      Migration first = source.callInSnapshot(() -> adoption.copyDatabase(targetFile, clock));
      return appendEmptyVersions(first, baselineVersion);
    }
  }

  /** Adopts every table of {@code sourceFile} as a replicated one. */
  public static List<Migration> adoptDatabase(
      Path sourceFile, Path targetFile, int baselineVersion, Clock clock) {
    return adoptDatabase(new Request(sourceFile, baselineVersion, List.of()), targetFile, clock);
  }

  private static Database openSource(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new SynclineException(file + " is not a file; pass an existing SQLite database");
    }
    Database source = Database.openReadOnly(file);
    try {
      source.queryLong("SELECT count(*) FROM sqlite_schema");
      return source;
    } catch (StorageException e) {
      source.close();
      throw new SynclineException(
          Text.format("cannot read %s as a SQLite database: %s", file, e.getCause()), e);
    }
  }

  private static List<Migration> appendEmptyVersions(Migration first, int baselineVersion) {
    List<Migration> migrations = new ArrayList<>(List.of(first));
    for (int version = 2; version <= baselineVersion; version++) {
      migrations.add(
          new Migration(
              createHeader(
                  first.getHeader().createdAtMillis(), migrations.get(version - 2).getHash()),
              List.of(),
              new Catalog(
                  version,
                  first.getCatalog().getTables(),
                  first.getCatalog().getUserVersion(),
                  first.getCatalog().getLocalObjectNames())));
    }
    return migrations;
  }

  private static Migration.Header createHeader(long createdAtMillis, Hash previousHash) {
    return new Migration.Header("adopted", createdAtMillis, true, Hash.ZERO, previousHash);
  }

  private Migration copyDatabase(Path targetFile, Clock clock) {
    Migration migration = planFirstVersion(clock.getEpochMillis());
    if (diagnostics.hasObstacles()) {
      throw new SchemaRefusedException("adopting " + source.getFile(), diagnostics.getObstacles());
    }
    try {
      DatabaseFiles.copyFile(source, targetFile);
      try (Database copy = Database.open(targetFile, clock)) {
        new InPlaceRewrite(copy, target, replacedIndexNames).rewriteSchema();
        migration
            .getCatalog()
            .getLiveTables()
            .forEach(table -> AdoptedValues.normalizeRecords(copy, table.getName()));
      }
    } catch (RuntimeException e) {
      DatabaseFiles.deleteDatabase(targetFile);
      throw e;
    }
    return migration;
  }

  private Migration planFirstVersion(long createdAtMillis) {
    if (SchemaObject.find(source, "table", "_syncline_migration").isPresent()) {
      throw new SynclineException(
          source.getFile()
              + " is already a Syncline replica; use `syncline join` or `syncline restore`");
    }
    checkEncoding();
    List<SchemaObject> objects = SchemaObject.readAll(source);
    for (String tableName : unreplicatedTables) {
      if (objects.stream().noneMatch(object -> object.isTable() && object.belongsTo(tableName))) {
        throw new SynclineException(
            Text.format(
                "--unreplicated '%s' names no table of %s; repeat the option for each table",
                tableName, source.getFile()));
      }
    }
    SchemaDraft.Settings settings =
        new SchemaDraft.Settings(unreplicatedTables, createdAtMillis, false);
    try (SchemaDraft draft = new SchemaDraft(target, Catalog.EMPTY, settings, diagnostics)) {
      adoptObjects(objects, draft);
      draft.applyStatement(
          MigrationScript.Entry.of(
              SqlStatement.parse(
                  "PRAGMA user_version = " + source.queryLong("PRAGMA user_version"))));
      TargetSchema schema = draft.finishSchema();
      replacedIndexNames = schema.replacedIndexNames();
      diagnostics.addObstacles(
          List.copyOf(LocalObjectRules.findHarmfulObjects(objects, schema.catalog()).values()));
      schema
          .catalog()
          .getLiveTables()
          .forEach(table -> checkNullKeys(TableInfo.readTable(source, table.getName())));
      schema.catalog().getLiveTables().forEach(this::checkCopiedDefinition);
      Migration migration =
          new Migration(
              createHeader(createdAtMillis, Hash.ZERO),
              new StepPlanner(target, Catalog.EMPTY, schema, diagnostics).planSteps(draft),
              schema.catalog(),
              ResidualEffects.NONE);
      schema.catalog().getLiveTables().forEach(table -> checkRowOrder(table.getName()));
      MigrationPlanner.checkSize(migration, diagnostics);
      return migration;
    }
  }

  private void adoptObjects(List<SchemaObject> objects, SchemaDraft draft) {
    Set<String> shadowTables =
        Set.copyOf(
            source.queryList(
                "SELECT name FROM pragma_table_list WHERE type = 'shadow'",
                row -> row.getString(0)));
    Set<SchemaObject> shippedObjects = selectShippedLocalObjects(objects);
    List<String> failedTables = new ArrayList<>();
    for (SchemaObject object : sortForCreation(objects)) {
      diagnostics.setLocation(object.getKey());
      boolean isSkipped =
          (object.isLocal() && !shippedObjects.contains(object))
              || object.name().startsWith("sqlite_")
              || shadowTables.contains(object.name())
              || failedTables.stream().anyMatch(object::belongsTo);
      if (!isSkipped
          && !draft.applyStatement(MigrationScript.Entry.of(object.parseSql()))
          && object.isTable()) {
        failedTables.add(object.name());
      }
    }
  }

  /**
   * Returns the local_* triggers that write an unreplicated virtual table, and the local objects
   * that they need. Returns none if they read local rows that other sites would lack.
   */
  private Set<SchemaObject> selectShippedLocalObjects(List<SchemaObject> objects) {
    List<SchemaObject> virtualTables =
        objects.stream()
            .filter(
                object ->
                    isUnreplicated(object)
                        && object.parseSql().getKind() == StatementKind.CREATE_VIRTUAL_TABLE)
            .toList();
    List<SchemaObject> localObjects = objects.stream().filter(SchemaObject::isLocal).toList();
    Deque<SchemaObject> pending = new ArrayDeque<>();
    for (SchemaObject object : localObjects) {
      if (object.isTrigger()
          && virtualTables.stream().anyMatch(table -> writesTable(object, table))) {
        pending.add(object);
      }
    }
    Set<SchemaObject> selected = new HashSet<>();
    while (!pending.isEmpty()) {
      SchemaObject object = pending.remove();
      if (selected.add(object)) {
        localObjects.stream()
            .filter(
                other ->
                    SqlText.isLocalName(other.tableName())
                        && object.containsName(other.tableName()))
            .forEach(pending::add);
      }
    }
    for (SchemaObject table : objects) {
      if (table.isTable()
          && (table.isLocal() || isUnreplicated(table))
          && isOnlyRead(table, selected)) {
        diagnostics.setLocation(table.getKey());
        diagnostics.addWarning(
            Text.format(
                "other sites lack the rows of %s, so they get none of the local triggers that fill unreplicated virtual tables",
                table.name()));
        return Set.of();
      }
    }
    return selected;
  }

  private boolean isUnreplicated(SchemaObject object) {
    return unreplicatedTables.stream().anyMatch(object::belongsTo);
  }

  private static boolean isOnlyRead(SchemaObject table, Set<SchemaObject> objects) {
    return objects.stream()
            .anyMatch(
                object -> !object.belongsTo(table.name()) && object.containsName(table.name()))
        && objects.stream().noneMatch(object -> object.isTrigger() && writesTable(object, table));
  }

  private static boolean writesTable(SchemaObject trigger, SchemaObject table) {
    return trigger.parseSql().findWrittenTables().stream().anyMatch(table::belongsTo);
  }

  private static List<SchemaObject> sortForCreation(List<SchemaObject> objects) {
    return objects.stream()
        .sorted(Comparator.comparingInt(object -> CREATION_ORDER.indexOf(object.type())))
        .toList();
  }

  private void checkEncoding() {
    String encoding = source.queryFirst("PRAGMA encoding", row -> row.getString(0)).orElse("");
    if (!encoding.equals("UTF-8")) {
      diagnostics.setLocation("database");
      diagnostics.addObstacle(
          "its encoding is " + encoding + ", and Syncline needs UTF-8",
          "convert it with `sqlite3 old.db .dump | sqlite3 new.db`");
    }
  }

  /** SQLite orders a key like an earlier UNIQUE on its columns, which the rewrite removes. */
  private void checkRowOrder(String tableName) {
    if (target.queryLong("SELECT count(*) FROM pragma_table_list(?) WHERE wr", tableName) != 0
        && !TableInfo.readTable(source, tableName)
            .key()
            .equals(TableInfo.readTable(target, tableName).key())) {
      diagnostics.setLocation("table " + tableName);
      diagnostics.addObstacle(
          "a UNIQUE constraint repeats the primary key in another sort order, and the rows are stored in that order",
          "rebuild the table without that UNIQUE, which the key implies");
    }
  }

  /** Searches the key's index, and only for columns that allow NULL. */
  private void checkCopiedDefinition(Table table) {
    for (String name : TableInfo.readIndexNames(source, table.getName(), "c")) {
      String indexSql = SchemaObject.find(source, "index", name).orElseThrow().sql();
      if (indexSql.startsWith("CREATE INDEX")
          && indexSql.contains(TableRewriter.REMOVED_UNIQUE_COMMENT)) {
        diagnostics.setLocation("index " + name);
        diagnostics.addObstacle(
            "its definition was copied from a replica, which stores a UNIQUE index as a plain one",
            "create it with CREATE UNIQUE INDEX");
      }
    }
    String sql = SchemaObject.find(source, "table", table.getName()).orElseThrow().sql();
    long removedCount =
        Pattern.compile(TableRewriter.REMOVED_UNIQUE_COMMENT, Pattern.LITERAL)
            .matcher(sql)
            .results()
            .count();
    if (removedCount > table.getUniqueConstraints().size()) {
      diagnostics.setLocation("table " + table.getName());
      diagnostics.addObstacle(
          "its definition was copied from a replica, which stores UNIQUE constraints elsewhere",
          "use the application's CREATE statements, or replace each "
              + TableRewriter.REMOVED_UNIQUE_COMMENT
              + " with its constraint, or with nothing if that was dropped");
    }
  }

  private void checkNullKeys(TableInfo table) {
    diagnostics.setLocation("table " + table.name());
    for (TableInfo.ColumnInfo column : table.columns()) {
      if (column.isKey() && !column.isNotNull() && !table.hasRowidAlias()) {
        long rowCount =
            source.queryLong(
                Text.format(
                    "SELECT count(*) FROM %s WHERE %s IS NULL",
                    quoteIdentifier(table.name()), quoteIdentifier(column.name())));
        if (rowCount > 0) {
          diagnostics.addObstacle(
              Text.format("%d rows have NULL in the key column %s", rowCount, column.name()),
              "give these rows a key, or delete them");
        }
      }
    }
  }
}
