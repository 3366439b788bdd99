# A transform made a NOT NULL generated column NULL

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A laptop with such a late row could not migrate.
- **Cause.** `TransformGuards` tested generated columns for errors, but not for NULL.
- **Fix.** A NULL result fails the transform, which lists the edit. The fallback is a default or placeholder that the generated columns accept.
- **Open.** A column such as `AS (details ->> 'due') NOT NULL` accepts neither, and published migrations have no guard.
  Refusing that transform would also refuse every safe `json_set` of the column.
- **Cost.** The transform evaluates the generated expression once more per row.
- **Tests.** `GeneratedNullGuardTest`, `repro/schema/transform_nulls_generated_column.py`. The open part:
  `repro/schema/generated_column_rejects_every_fallback.py`.
