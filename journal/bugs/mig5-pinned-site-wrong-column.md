# A pinned site wrote a newer edit to another column

**Found by.** An independent, model-run test of migrations.

**Symptom.** After `UPDATE job SET previous_owner = owner, owner = 'pool'`, a pinned site applied a write of
`previous_owner` to `owner`.

**Cause.** `CatalogTableBuilder` kept the id of a column whose values reached exactly one column, as for a rename.

**Fix.** The id is kept only for the same name, for RENAME COLUMN, and for a move from a name that disappears to a new
one. Otherwise the target is a derived copy, whose writes an older site holds. Migrations that are already published
keep their ids.

**Cost.** A pinned site holds those edits. Row clocks keep the source as a hidden column.

**Tests.** `CatalogDerivationTest`, `repro/schema/pinned_site_writes_other_column.py`.
