package io.syncline.pages.sqlite;

/** Decides when the write transactions of a {@link Database} begin. */
public interface TransactionScheduler {
  /** Runs BEGIN IMMEDIATE on {@code database}. If it throws, no transaction is open. */
  void beginTransaction(Database database);

  /** Called before each commit; throws to roll the transaction back. */
  default void checkCommit(Database database) {}

  /** Called after the commit or rollback of each transaction that it began. */
  void endTransaction(Database database);
}
