# A published Alembic revision blocked every later export

**Found by** an independent, model-run test of the client fixes. It was a regression, and never released.

**Symptom.** An old revision that printed `rowcount` made the export fail.

**Cause.** The new refusals also applied to revisions whose files exist.

**Fix.** Such a revision runs without being recorded or checked.

**Cost.** None.

**Tests.** `alembic_published_revision_blocks_export.py`.
