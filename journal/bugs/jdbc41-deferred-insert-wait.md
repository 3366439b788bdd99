# A deferred INSERT did not wait for the lock

- **Found by** an independent, model-run test of the driver fixes. No release had it.
- **Symptom.** After SAVEPOINT or BEGIN DEFERRED, the first INSERT failed at once with "database is locked".
- **Cause.** The driver's query for the table's key started the read transaction, and SQLite does not wait to upgrade one.
- **Fix.** In such a transaction the site's own connection answers that query.
- **Cost.** Two more queries per prepared INSERT in a deferred transaction.
- **Tests.** `repro/clients/deferred_insert_does_not_wait.py`.
