# Restore strands edits

A known limit of 0.2.0. `restore` left the unsent edits in `replaced-N`.

**Cause.** It carried nothing over.

**Fix.** Sealed batches and outbox records that the backup lacks are appended to it. So a restore no longer undoes an unsent edit.
Edits that drift withholds lose their cascades and get their published types, as in a repair. A backup that has drift itself
cannot merge, so the site [takes the edits over later](file17-replaced-only-depot.md). A revoked laptop still needs `export`: no
depot may accept its edits.

**Tests.** `repro/operations/restore_strands_unsent_edits.py`, `repro/limits/restore_loses_edit_withheld_by_drift.py`,
`SalvageFuzzTest`, `LostWorkTest`, `RunbookTest`.
