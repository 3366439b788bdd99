# The Alembic export recorded a key of its empty database

**Found by** an independent, model-run test of the clients.

**Symptom.** A revision inserted a customer and used `inserted_primary_key`. The file had the literal 1, so jobs got another customer.

**Cause.** The export refused only statements that return rows, while a generated key and a row count also reach Python.

**Fix.** Every generated key is a placeholder, and a statement that contains it is refused. So is reading `rowcount`, or selecting `last_insert_rowid()` or `changes()`.
Comparing two runs with different keys was rejected, because a revision may use the time or a UUID. The count that the ORM's `Query.update` returns is not detected.

**Cost.** Such a revision needs a subquery.

**Tests.** `alembic_export_records_scratch_key.py`.
