package io.syncline.sim.history;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sim.history.HistoryLog.Counter;
import io.syncline.sim.history.StatementGenerator.GeneratedStatement;
import io.syncline.storage.outbox.Outbox;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.sqlite.SQLiteErrorCode;

/** Runs one generated transaction on an application's connection. An instance is used once. */
final class TransactionRunner {
  private static final int NO_SAVEPOINT = -1;

  private final ReplicaDriver driver;
  private final Database connection;
  private final Outbox outbox;
  private final SchemaVersion schema;
  private final HistoryLog log;
  private final List<StatementEffect> effects = new ArrayList<>();
  private final TableContents initialContents;
  private int savepointEffectCount = NO_SAVEPOINT;
  private boolean hasTemporaryTrigger;

  TransactionRunner(ReplicaDriver driver, SchemaVersion schema, HistoryLog log) {
    this.driver = driver;
    this.schema = schema;
    this.log = log;
    connection = driver.getApplicationConnection();
    outbox = new Outbox(connection, driver.getReplica().getSiteId(), driver.getClock());
    initialContents = TableContents.readTables(connection, schema);
  }

  /** Returns the effects of the statements that were committed and not rolled back. */
  List<StatementEffect> runTransaction(RandomSource random, int statementCount) {
    boolean rollsBack = random.nextBoolean(8);
    boolean isExplicit = rollsBack || statementCount > 1;
    hasTemporaryTrigger = random.nextBoolean(8) && createTemporaryTrigger(random);
    if (isExplicit) {
      executeSql("BEGIN IMMEDIATE");
    }
    for (int index = 0; index < statementCount; index++) {
      if (random.nextBoolean(20) && isExplicit) {
        toggleSavepoint();
      }
      runStatement(StatementGenerator.generateStatement(random, schema));
    }
    if (isExplicit) {
      executeSql(rollsBack ? "ROLLBACK" : "COMMIT");
    }
    if (hasTemporaryTrigger) {
      executeSql("DROP TRIGGER temp.local_temporary");
    }
    return rollsBack ? List.of() : effects;
  }

  /** A TEMP trigger fires before the capture triggers, and can keep them from firing. */
  private boolean createTemporaryTrigger(RandomSource random) {
    SchemaDraft draft = new SchemaDraft(random);
    schema.tables().forEach(draft::putTable);
    Optional<String> definition =
        new TriggerGenerator(random, draft)
            .generateDefinition(random.chooseElement(schema.tables()));
    definition.ifPresent(text -> executeSql("CREATE TEMP TRIGGER local_temporary " + text));
    return definition.isPresent();
  }

  private void toggleSavepoint() {
    if (savepointEffectCount == NO_SAVEPOINT) {
      executeSql("SAVEPOINT partial");
      savepointEffectCount = effects.size();
    } else {
      executeSql("ROLLBACK TO partial");
      effects.subList(savepointEffectCount, effects.size()).clear();
      savepointEffectCount = NO_SAVEPOINT;
    }
  }

  private void runStatement(GeneratedStatement statement) {
    TableContents before =
        effects.isEmpty() ? initialContents : effects.get(effects.size() - 1).after();
    long changeCount = 0;
    log.addCount(Counter.STATEMENTS, 1);
    try {
      executeSql(statement.sql());
      changeCount = connection.queryLong("SELECT changes()");
    } catch (StorageException e) {
      if (!isRejection(e)) {
        throw e;
      }
      log.addTraceLine("    -- " + e.getCause());
      log.addCount(Counter.REJECTED_STATEMENTS, 1);
    }
    effects.add(
        new StatementEffect(
            statement,
            changeCount,
            schema.hasIndirectWrites() || hasTemporaryTrigger,
            before,
            TableContents.readTables(connection, schema),
            outbox.getLastSequence(),
            driver.getClock().getEpochMillis()));
  }

  /** Returns whether a constraint rejected the values. Any other error is a defect. */
  static boolean isRejection(StorageException error) {
    int primaryCode =
        error.getCause() instanceof SQLException cause ? cause.getErrorCode() & 0xFF : 0;
    return primaryCode == SQLiteErrorCode.SQLITE_CONSTRAINT.code
        || primaryCode == SQLiteErrorCode.SQLITE_MISMATCH.code;
  }

  private void executeSql(String sql) {
    log.addTraceLine("    " + sql + ";");
    connection.executeScript(sql);
  }
}
