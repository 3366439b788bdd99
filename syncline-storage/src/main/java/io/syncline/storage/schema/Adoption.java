package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Turns a copy of an existing SQLite database into version 1 of a fleet. The source is only read,
 * and no table is rewritten.
 */
public final class Adoption {
  private static final int MAX_BASELINE_VERSION = 10_000;
  private static final List<String> CREATION_ORDER = List.of("table", "index", "view", "trigger");

  private final Database source;
  private final Database target;
  private final Findings findings = new Findings();
  private final SchemaDraft draft;

  /** Derives the replicated schema of {@code source} in the empty database {@code target}. */
  private Adoption(Database source, Database target) {
    this.source = source;
    this.target = target;
    this.draft = new SchemaDraft(target, Catalog.EMPTY, findings);
  }

  /** Returns everything that keeps {@code sourceFile} from being adopted. */
  public static List<Obstacle> findObstacles(Path sourceFile) {
    try (Database source = openSource(sourceFile);
        Database draftDatabase = Database.createInMemory()) {
      Adoption adoption = new Adoption(source, draftDatabase);
      adoption.planFirstVersion(0);
      return adoption.findings.getObstacles();
    }
  }

  /**
   * Copies {@code sourceFile} to the new file {@code targetFile}, rewritten for replication. The
   * caller creates a replica in that file, adds the returned migrations and applies them.
   *
   * @param baselineVersion normally 1; a greater value continues the numbering of existing
   *     migration files, and the versions after 1 are then empty
   * @throws SchemaRefusedException with every obstacle; {@code targetFile} is not created
   */
  public static List<Migration> adoptDatabase(
      Path sourceFile, Path targetFile, int baselineVersion, Clock clock) {
    if (baselineVersion < 1 || baselineVersion > MAX_BASELINE_VERSION) {
      throw new SynclineException(
          Text.format(
              "baselineVersion=%d must be between 1 and %d",
              baselineVersion, MAX_BASELINE_VERSION));
    }
    if (Files.exists(targetFile)) {
      throw new SynclineException(targetFile + " already exists; adopt into a new directory");
    }
    try (Database source = openSource(sourceFile);
        Database draftDatabase = Database.createInMemory()) {
      Adoption adoption = new Adoption(source, draftDatabase);
      Migration first = source.callInSnapshot(() -> adoption.copyDatabase(targetFile, clock));
      return appendEmptyVersions(first, baselineVersion);
    }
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
              new Catalog(version, first.getCatalog().getTables())));
    }
    return migrations;
  }

  private static Migration.Header createHeader(long createdAtMillis, Hash previousHash) {
    return new Migration.Header("adopted", createdAtMillis, true, Hash.ZERO, previousHash);
  }

  private Migration copyDatabase(Path targetFile, Clock clock) {
    Migration migration = planFirstVersion(clock.getEpochMillis());
    if (findings.hasObstacles()) {
      throw new SchemaRefusedException("adopting " + source.getFile(), findings.getObstacles());
    }
    try {
      DatabaseFiles.copyFile(source, targetFile);
      try (Database copy = Database.open(targetFile, clock)) {
        new InPlaceRewrite(copy, target).rewriteSchema();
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
    Set<String> shadowTables =
        Set.copyOf(
            source.queryList(
                "SELECT name FROM pragma_table_list WHERE type = 'shadow'",
                row -> row.getString(0)));
    List<String> failedTables = new ArrayList<>();
    for (SchemaObject object : sortForCreation(objects)) {
      findings.setLocation(object.getKey());
      boolean isSkipped =
          object.isLocal()
              || object.name().startsWith("sqlite_")
              || shadowTables.contains(object.name())
              || failedTables.stream().anyMatch(object::belongsTo);
      if (!isSkipped && !adoptObject(object) && object.isTable()) {
        failedTables.add(object.name());
      }
    }
    Catalog catalog = draft.finishCatalog();
    findings.addObstacles(
        List.copyOf(LocalObjectRules.findHarmfulObjects(objects, catalog).values()));
    Migration migration =
        new Migration(createHeader(createdAtMillis, Hash.ZERO), draft.getStatements(), catalog);
    MigrationPlanner.checkSize(migration, findings);
    return migration;
  }

  private static List<SchemaObject> sortForCreation(List<SchemaObject> objects) {
    return objects.stream()
        .sorted(Comparator.comparingInt(object -> CREATION_ORDER.indexOf(object.type())))
        .toList();
  }

  private boolean adoptObject(SchemaObject object) {
    boolean isCreated = draft.applyStatement(object.parseSql());
    if (isCreated && object.isTable()) {
      checkNullKeys(TableInfo.readTable(source, object.name()));
    }
    return isCreated;
  }

  private void checkEncoding() {
    String encoding = source.queryFirst("PRAGMA encoding", row -> row.getString(0)).orElse("");
    if (!encoding.equals("UTF-8")) {
      findings.setLocation("database");
      findings.addObstacle(
          "its encoding is " + encoding + ", and Syncline needs UTF-8",
          "convert it with `sqlite3 old.db .dump | sqlite3 new.db`");
    }
  }

  /** Searches the key's index, and only for columns that allow NULL. */
  private void checkNullKeys(TableInfo table) {
    for (TableInfo.ColumnInfo column : table.columns()) {
      if (column.isKey() && !column.isNotNull() && !table.hasRowidAlias()) {
        long rowCount =
            source.queryLong(
                Text.format(
                    "SELECT count(*) FROM %s WHERE %s IS NULL",
                    quoteIdentifier(table.name()), quoteIdentifier(column.name())));
        if (rowCount > 0) {
          findings.addObstacle(
              Text.format("%d rows have NULL in the key column %s", rowCount, column.name()),
              "give these rows a key, or delete them");
        }
      }
    }
  }
}
