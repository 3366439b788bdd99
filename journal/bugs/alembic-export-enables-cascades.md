# An exported Alembic revision ran cascades

**Found by** an independent, model-run test of the clients.

**Symptom.** A revision reseeded a lookup table, and `migrate` deleted the jobs that referred to it. Alembic keeps them.

**Cause.** Alembic runs with foreign keys off, and `migrate` enforces them unless the file says otherwise.

**Fix.** Each exported file starts with `PRAGMA foreign_keys = OFF`.

**Cost.** None.

**Tests.** `alembic_export_enables_cascades.py`.
