# A rebuild hid converted values from local triggers

**Found by.** An independent, model-run test of migrations.

**Symptom.** After a change of type or of NOT NULL, the full-text index did not have the present values.

**Cause.** Triggers fired on the old table, under its affinities, and only for values that fitted its constraints.

**Fix.** `TriggerReplay` gives each version of a row its own types. It also fires for changed keys and redefined
generated columns. See [the copy of a rewritten column](mig3-copy-read-rewritten-value.md).

**Cost.** As there.

**Tests.** `MigrationTriggerTest`, `repro/schema/rebuild_skips_local_triggers.py`.
