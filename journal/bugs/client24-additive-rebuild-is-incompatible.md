# A rebuild that only added columns could not be compatible

- **Symptom.** Alembic and Django write an added column as a table rebuild, for which `migrate` refused `syncline_compatible_from`. Pinned laptops then received no new row.
- **Fix.** `TableExtension` compares the two definitions. The old columns, constraints and options must be unchanged, and the appended columns optional.
- **Not compatible.** Django's `default=3` gives a NOT NULL column without an SQL default, on which the old application's INSERT fails.
- **Limit.** The planner has no earlier definitions of published files, so a published rebuild counts as additive only if it had the pragma.
- **Tests.** `CompatibleRebuildTest`, `pins/additive_rebuild_refused_as_incompatible.py`.
