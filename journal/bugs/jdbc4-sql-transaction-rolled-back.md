# Half of a transaction committed after SQLite rolled it back

**Found by** an independent, model-run test of the clients.

**Symptom.** After `BEGIN IMMEDIATE` and `RAISE(ROLLBACK)`, the next INSERT committed alone.

**Cause.** In auto-commit mode the driver forgot a transaction that SQLite had ended.

**Fix.** Statements fail until ROLLBACK or a new BEGIN. RELEASE and ROLLBACK TO end a transaction that SAVEPOINT began.

**Cost.** None measured.

**Tests.** `TransactionTest`; `repro/clients/sql_begin_half_transaction.py`.
