# A REPLACE deleted its own row through a cascade

- **Found by** an independent, model-run test of the clients.
- **Symptom.** An INSERT that duplicated a primary key and its parent's UNIQUE value succeeded and left neither row. SQLite refuses it.
- **Cause.** With a replaced key, the AFTER trigger deletes the duplicate when the new row is already stored.
- **Fix.** In a table with `ON DELETE CASCADE`, the INSERT trigger aborts if the new row is gone. UPDATE stays open as [cap27](cap27-replace-cascade-deletes-updated-row.md).
- **Cost.** The result code is `SQLITE_CONSTRAINT_TRIGGER`, and the error is immediate even for a deferred foreign key.
- **Tests.** `repro/clients/replace_cascade_deletes_new_row.py`.
