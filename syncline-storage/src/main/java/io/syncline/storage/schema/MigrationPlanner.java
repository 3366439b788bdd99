package io.syncline.storage.schema;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.StatementKind;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Set;

/**
 * Turns SQL text into consecutive migrations, or refuses it. The result depends only on the earlier
 * migrations and the text, never on a site's rows. Not thread-safe.
 */
public final class MigrationPlanner implements AutoCloseable {
  private static final Set<StatementKind> TABLE_CHANGES =
      Set.of(StatementKind.CREATE_TABLE, StatementKind.ALTER_TABLE, StatementKind.DROP_TABLE);

  private final Database database;
  private final Clock clock;
  private Catalog catalog = Catalog.EMPTY;
  private Hash previousHash = Hash.ZERO;

  /** Starts after {@code history}, which holds every version from 1 in order. */
  public MigrationPlanner(List<Migration> history, Clock clock) {
    this.database = createEmptyCopy(history);
    this.clock = clock;
    history.forEach(this::advanceTo);
  }

  /** Plans the one migration that follows {@code history}. */
  public static MigrationPlan planNext(List<Migration> history, String sql, Clock clock) {
    try (MigrationPlanner planner = new MigrationPlanner(history, clock)) {
      return planner.planMigration("migration", sql);
    }
  }

  /** Returns an in-memory database with the replicated objects after {@code history}. */
  static Database createEmptyCopy(List<Migration> history) {
    Database database = Database.createInMemory();
    history.forEach(migration -> migration.getStatements().forEach(database::executeScript));
    return database;
  }

  /**
   * Plans the next version. Later calls continue from it, unless it is refused.
   *
   * @throws SchemaRefusedException with the obstacles up to the first statement that cannot run
   */
  public MigrationPlan planMigration(String name, String sql) {
    String subject = Text.format("migration V%d__%s", catalog.getVersion() + 1, name);
    MigrationScript script;
    try {
      script = new MigrationScript(sql);
    } catch (SqlSyntaxException e) {
      throw new SchemaRefusedException(
          subject,
          List.of(new Obstacle("file", String.valueOf(e.getMessage()), "correct the text")));
    }
    MigrationPlan plan = database.callInTransaction(() -> planScript(subject, name, script));
    advanceTo(plan.migration());
    return plan;
  }

  @Override
  public void close() {
    database.close();
  }

  private void advanceTo(Migration migration) {
    catalog = migration.getCatalog();
    previousHash = migration.getHash();
  }

  private MigrationPlan planScript(String subject, String name, MigrationScript script) {
    Findings findings = new Findings();
    SchemaDraft draft = new SchemaDraft(database, catalog, findings);
    DataSchedule schedule = new DataSchedule(database, draft, findings);
    if (!applyStatements(script.selectStatements(findings), draft, schedule, findings)) {
      throw new SchemaRefusedException(subject, findings.getObstacles());
    }
    Catalog nextCatalog = draft.finishCatalog();
    List<DataStatement> dataStatements = schedule.finishSchedule(nextCatalog);
    Migration migration =
        new Migration(
            new Migration.Header(
                name, clock.getEpochMillis(), false, script.computeHash(), previousHash),
            draft.getStatements(),
            nextCatalog);
    checkSize(migration, findings);
    if (findings.hasObstacles()) {
      throw new SchemaRefusedException(subject, findings.getObstacles());
    }
    return new MigrationPlan(migration, dataStatements, findings.getChanges(), findings.getNotes());
  }

  static void checkSize(Migration migration, Findings findings) {
    int byteCount = migration.encode().length;
    if (byteCount > Migration.MAX_ENCODED_BYTES) {
      findings.setLocation("schema");
      findings.addObstacle(
          Text.format(
              "the DDL and the catalog take %d bytes, and the limit is %d",
              byteCount, Migration.MAX_ENCODED_BYTES),
          "split the DDL into several migrations");
    }
  }

  private static boolean applyStatements(
      List<SqlStatement> statements, SchemaDraft draft, DataSchedule schedule, Findings findings) {
    long tableChangeCount =
        statements.stream().map(SqlStatement::getKind).filter(TABLE_CHANGES::contains).count();
    for (SqlStatement statement : statements) {
      findings.setLocation("line " + statement.getLine());
      if (statement.getKind() == StatementKind.DATA_CHANGE) {
        schedule.addStatement(statement);
      } else if (!draft.applyStatement(statement)) {
        return false;
      } else if (TABLE_CHANGES.contains(statement.getKind()) && --tableChangeCount == 0) {
        schedule.closeTableChanges();
      }
    }
    return true;
  }
}
