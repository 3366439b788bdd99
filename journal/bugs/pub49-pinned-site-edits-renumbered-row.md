# A pinned site applied a newer edit to a renumbered row

- **Found by** an independent, model-run test of migrations with offline and pinned laptops.
- **Symptom.** It marked another step of a checklist as done until it was unpinned.
- **Cause.** A batch required only the versions of its columns, although the migration had changed the meaning of the table's
  keys.
- **Fix.** The catalog has each table's last version that assigns keys, or deletes and inserts rows. Every edit of the table
  requires it.
- **Cost.** One more field in the catalog of migration format 3. Sites below such a version hold more edits. A migration that
  0.2.0 published lacks the field.
- **Tests.** `MigrationRowsTest`, `repro/schema/pinned_site_edits_renumbered_row.py`.
