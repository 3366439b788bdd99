# A trigger that a file changed missed the transforms of that file

**Found by.** An independent, model-run test of migrations.

**Symptom.** A file that converted a column, and renamed another or redefined the trigger, left the full-text index
stale on every site.

**Cause.** `StepPlanner` drops changed triggers before the transforms and creates them afterwards.

**Fix.** `TransformTriggers` records the local triggers that exist at each UPDATE of the file. The steps create them
around the redefinition of their table. Migrations that are already published keep their steps.

**Cost.** Such a migration now holds the write lock throughout.

**Tests.** `MigrationTriggerTest`, `repro/usage/rename_with_transform_skips_local_triggers.py`,
`repro/sizes/redefined_trigger_skips_transform.py`.
