# jdbc28: the commit point overwrote `changes()`

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** About every 200 edits, a statement that read `changes()` stored 1.
- **Cause:** The driver records a commit point with an INSERT on the application's connection.
- **Fix:** A second statement rewrites that row as many times as `changes()` was. SQLite has no setter, and another connection would need its own write lock.
- **Cost:** One upsert of a cached row for each row of the preceding statement, once per commit point. Not timed.
- **Tests:** `StatementTest.preservesChangesAcrossCommitPoint`; `repro/clients/driver_overwrites_changes.py`.
