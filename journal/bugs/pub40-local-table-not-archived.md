# Local table not archived

Found by an independent, model-run test of the operator's tools. A migration dropped an `--unreplicated` table without an archive
or a count in the plan.

**Cause.** Both came from the catalog, which has only replicated tables.

**Fix.** `LocalRemovals` finds the local tables from which the steps can remove data, also through renames, triggers and cascades.
Headquarters archives them whole, under the write lock.

**Tests.** `repro/operations/unreplicated_table_not_archived.py`, `MigrationWorkflowTest`.
