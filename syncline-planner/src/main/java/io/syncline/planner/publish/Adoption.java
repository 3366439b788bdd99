package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.partition.Partitions;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.planner.plan.SchemaDraft;
import io.syncline.planner.plan.ScriptOptions;
import io.syncline.planner.plan.StepPlanner;
import io.syncline.planner.plan.TargetSchema;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.LocalObjectRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.PartitionStore;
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
import org.jspecify.annotations.Nullable;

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
  private final @Nullable String partitionColumn;
  private Map<String, String> replacedIndexNames = Map.of();

  /**
   * A database to adopt.
   *
   * @param baselineVersion normally 1; a greater value continues the numbering of existing
   *     migration files, and the versions after 1 are then empty
   * @param unreplicatedTables the tables whose rows stay at headquarters
   * @param partitionColumn null for a fleet without partitions
   */
  public record Request(
      Path sourceFile,
      int baselineVersion,
      List<String> unreplicatedTables,
      @Nullable String partitionColumn) {
    public Request(Path sourceFile, int baselineVersion, List<String> unreplicatedTables) {
      this(sourceFile, baselineVersion, unreplicatedTables, null);
    }
  }

  /**
   * What keeps a database from being adopted, and what will behave differently afterwards.
   *
   * @param partitionPlan for each table, whether it is partitioned or shared; empty without a
   *     partition column
   */
  public record CheckResult(
      List<ValidationError> obstacles, List<String> warnings, List<String> partitionPlan) {}

  /** Derives the replicated schema of {@code source} in the empty database {@code target}. */
  private Adoption(Database source, Database target, Request request) {
    this.source = source;
    this.target = target;
    this.unreplicatedTables = request.unreplicatedTables();
    this.partitionColumn = request.partitionColumn();
  }

  /** Checks the database without copying it. */
  public static CheckResult checkDatabase(Request request) {
    try (Database source = openSource(request.sourceFile());
        Database draftDatabase = Database.createInMemory()) {
      Adoption adoption = new Adoption(source, draftDatabase, request);
      Catalog catalog = adoption.planFirstVersion(0).getCatalog();
      return new CheckResult(
          adoption.diagnostics.getObstacles(),
          adoption.diagnostics.getWarnings(),
          catalog.isPartitioned()
              ? catalog.getLiveTables().stream().map(Partitions::describeTable).toList()
              : List.of());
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
              first.getCatalog().withVersion(version)));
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
        new SchemaDraft.Settings(unreplicatedTables, createdAtMillis, false, ScriptOptions.DEFAULT);
    Catalog empty =
        partitionColumn == null
            ? Catalog.EMPTY
            : Catalog.EMPTY.withPartitionColumns(partitionColumn, Map.of());
    try (SchemaDraft draft = new SchemaDraft(target, empty, settings, diagnostics)) {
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
      checkPartitions(schema.catalog());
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
      if (isSkipped
          && object.isTable()
          && object.isLocal()
          && !shadowTables.contains(object.name())) {
        diagnostics.addWarning(
            Text.format(
                "Only headquarters has the local table %s. To give it to every site, drop it and create it in a migration.",
                object.name()));
      }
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

  /** Returns the warning that {@code partitionColumn} may be misspelled. */
  public static String describeUnusedPartitionColumn(String partitionColumn) {
    return Text.format(
        "no replicated table has the column %s, so every site holds every row until a migration creates a table with it",
        partitionColumn);
  }

  private void checkPartitions(Catalog catalog) {
    if (partitionColumn == null || diagnostics.hasObstacles()) {
      return;
    }
    diagnostics.setLocation("--partition-column " + partitionColumn);
    if (!catalog.getTables().isEmpty()
        && catalog.getTables().stream().allMatch(table -> table.getPartitionColumn() == null)) {
      diagnostics.addWarning(describeUnusedPartitionColumn(partitionColumn));
    }
    try {
      PartitionStore.checkNames(PartitionStore.readUsedNames(source, catalog));
    } catch (StorageException e) {
      throw e;
    } catch (SynclineException e) {
      diagnostics.addObstacle(
          String.valueOf(e.getMessage()), "correct the rows, or choose another column");
    }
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
      if (indexSql.startsWith("CREATE INDEX") && indexSql.contains(UniqueComments.COMMENT)) {
        diagnostics.setLocation("index " + name);
        diagnostics.addObstacle(
            "its definition was copied from a replica, which stores a UNIQUE index as a plain one",
            "create it with CREATE UNIQUE INDEX");
      }
    }
    String sql = SchemaObject.find(source, "table", table.getName()).orElseThrow().sql();
    long removedCount =
        Pattern.compile(UniqueComments.COMMENT, Pattern.LITERAL).matcher(sql).results().count();
    if (removedCount > table.getUniqueConstraints().size()) {
      diagnostics.setLocation("table " + table.getName());
      diagnostics.addObstacle(
          "its definition was copied from a replica, which stores UNIQUE constraints elsewhere",
          "use the application's CREATE statements, or replace each "
              + UniqueComments.COMMENT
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
