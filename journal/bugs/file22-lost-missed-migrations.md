# Lost missed migrations

Found by an independent, model-run test of the operator's tools. The replacement of headquarters' corrupt file emptied its
`missed_migration` list.

**Cause.** No other site's snapshot has it.

**Fix.** The lists of missed edits, dropped values, conflicts, differences and restampings are copied.

**Tests.** `repro/operations/corrupt_file_drops_missed_migrations.py`.
