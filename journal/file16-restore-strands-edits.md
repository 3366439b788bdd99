# Restore strands edits

A known limit of 0.2.0. `restore` left the unsent edits in `replaced-N`.

**Cause.** It carried nothing over.

**Fix.** Sealed batches and outbox records that the backup lacks are appended to it. So a restore no longer undoes an unsent edit.
Headquarters carries none from a later schema version, because a restore also ends a forked chain; it reports them. A revoked
laptop still needs `export`.

**Tests.** `repro/operations/restore_strands_unsent_edits.py`, `SalvageFuzzTest`, `RunbookTest`.
