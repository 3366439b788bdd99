package io.syncline.sim.bench.workload;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs an author's edits as SQL on a database, with its wall clock at each edit's time. */
public final class EditWriter {
  private EditWriter() {}

  /** Writes each transaction as the author would, with a clock {@code clockError} fast. */
  public static void writeEdits(Workload workload, Author author, Path file, Duration clockError) {
    SettableClock clock = new SettableClock();
    Map<String, Statement> statementsBySql = new HashMap<>();
    try (Database database = Database.open(file, clock)) {
      database.executeScript("PRAGMA synchronous=OFF; PRAGMA wal_autocheckpoint=50000");
      boolean startsTransaction = true;
      for (Edit edit : workload.generateEdits(author)) {
        if (startsTransaction) {
          database.execute("BEGIN IMMEDIATE");
        }
        clock.epochMillis = edit.getEpochMillis() + clockError.toMillis();
        RowStatement statement = RowStatement.of(edit);
        statement.execute(statementsBySql.computeIfAbsent(statement.sql, database::prepare));
        startsTransaction = edit.endsTransaction();
        if (edit.endsTransaction()) {
          database.execute("COMMIT");
        }
      }
    }
  }

  private static final class SettableClock implements Clock {
    private long epochMillis;

    @Override
    public long getEpochMillis() {
      return epochMillis;
    }

    @Override
    public long getMonotonicNanos() {
      return TimeUnit.MILLISECONDS.toNanos(epochMillis);
    }
  }
}
