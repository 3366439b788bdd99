# One application's version decided every application's REPLACE

**Found by** an independent, model-run test of the driver.

**Symptom.** With two values of `schemaVersion` on one site, an old REPLACE erased an added column, or a new REPLACE that cleared one was reverted.

**Cause.** The site stores one application version, and only opening a connection set it.

**Fix.** Invariant: a connection commits edits only while the stored version is its own. `ApplicationVersion` compares them under the write lock. If they differ, it releases the lock, stores its version, which first restores the earlier edits' columns, and begins again. It leaves the pin alone. A deferred transaction stores the version at its start and checks it at its commit. An auto-commit write on a connection with TEMP or ATTACH locks only `data.db`.

A version in each outbox record would avoid the switch, but changes the format. A TEMP trigger on the outbox would slow every row. Neither was built.

**Cost.** One query for each write transaction with `schemaVersion`, and one more commit whenever the writing version changes; not measured. With two versions in use, BEGIN DEFERRED can wait for the write lock, and its commit can fail with 40001. With `schemaVersion` and a TEMP trigger on a TEMP or attached table, every auto-commit write takes the write lock. Plain clients still share the stored version.

**Tests.** `ApplicationVersionTest`, and in `tests/system/driver`, `new_application_makes_old_replace_erase_column.py` and `old_application_reverts_new_replace.py`.
