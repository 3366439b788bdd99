package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Committed;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Read;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Commits a device's transactions and records each before and after its commit. Thread-safe. */
final class TransactionWriter {
  private final RecordedSite site;
  private final int author;
  private final Random random;
  private @Nullable SiteClient client;
  private volatile int schemaVersion;
  private volatile boolean isMissingOwnTransactions;
  private int requiredSequence;

  TransactionWriter(RecordedSite site, int author) {
    this.site = site;
    this.author = author;
    random = site.createRandom("edits");
    for (Event event : site.log().readEvents()) {
      if (event instanceof Event.DeviceRestore restore) {
        requiredSequence = Math.max(requiredSequence, restore.sequence());
      }
    }
  }

  /**
   * Commits nothing while the site lacks transaction {@code sequence}, whose number it would reuse.
   */
  synchronized void requireSequence(int sequence) {
    requiredSequence = Math.max(requiredSequence, sequence);
  }

  synchronized int getRequiredSequence() {
    return requiredSequence;
  }

  boolean isMissingOwnTransactions() {
    return isMissingOwnTransactions;
  }

  private boolean checkOwnTransactions(Read read) {
    int sequence = read.sequences().get(author);
    isMissingOwnTransactions = sequence < requiredSequence;
    return !isMissingOwnTransactions;
  }

  /**
   * Returns false after a lock timeout, and until a restored site has its own transactions. Any
   * other SQL error breaks a promise, and is thrown.
   */
  synchronized boolean commitTransaction(boolean isLast) throws IOException, SQLException {
    try {
      if (client == null) {
        client =
            site.openClient(CheckPlan.usesDriver(author) && !site.runner().usesPreviousRelease());
      }
      client.executeSql("BEGIN IMMEDIATE");
      Read read = client.readState(site.timeline(), BulkWorkload.SAMPLE_STRIDE);
      if (!checkOwnTransactions(read)) {
        closeClient();
        return false;
      }
      if (read.finishedAuthors().contains(author)) {
        closeClient();
        return true;
      }
      Prepared transaction = prepareTransaction(read, isLast, Duration.ZERO);
      client.executeAll(Workload.formatStatements(author, transaction, site.plan().bulkWorkload()));
      client.executeSql("COMMIT");
      recordCommit(transaction);
      return true;
    } catch (SQLException e) {
      closeClient();
      if (SiteClient.isLockTimeout(e)) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Commits through {@code syncline sql} with a shifted clock. The caller holds this object's
   * monitor and has stopped sync, so nothing changes between the read and the write.
   */
  synchronized void commitWithClockOffset(Duration clockOffset)
      throws IOException, InterruptedException, SQLException {
    closeClient();
    Read read = site.recordRead().orElseThrow();
    if (!checkOwnTransactions(read) || read.finishedAuthors().contains(author)) {
      return;
    }
    Prepared transaction = prepareTransaction(read, false, clockOffset);
    String script =
        String.join(
            ";\n", Workload.formatStatements(author, transaction, site.plan().bulkWorkload()));
    int exitCode =
        site.runner().startCommand(clockOffset, "sql", site.directory(), script).waitFor();
    if (exitCode == 0) {
      recordCommit(transaction);
    } else {
      site.recordFailure(
          Text.format("sql with clockOffset=%s ended with exit code %d", clockOffset, exitCode));
    }
  }

  /** Returns the version that the latest transaction was written under. */
  int getSchemaVersion() {
    return schemaVersion;
  }

  synchronized void closeClient() throws SQLException {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private Prepared prepareTransaction(Read read, boolean isLast, Duration clockOffset)
      throws IOException {
    schemaVersion = read.schemaVersion();
    int sequence = read.sequences().get(author) + 1;
    Prepared transaction =
        new Prepared(
            sequence,
            read,
            Workload.generateEdits(random, author, sequence, read, isLast || random.nextBoolean()),
            isLast,
            clockOffset.toMillis() + site.timeline().measureClockOffsetMillis());
    site.log().appendEvent(transaction);
    return transaction;
  }

  private void recordCommit(Prepared transaction) throws IOException {
    site.log().appendEvent(new Committed(transaction.sequence(), site.timeline().getTimeMillis()));
  }
}
