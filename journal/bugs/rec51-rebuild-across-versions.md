# A rebuild at another schema version removed a collected edit unlisted (rec51)

**Found by** a model-run review of [the fix for one version](rebuild-removes-collected-edit.md).

**Symptom.** A laptop without `log.db` removed a three-week-old row after a revocation, and no quarantine listed it.

**Cause.** The rows were compared only if the snapshot had the laptop's schema version.

**Fix.** A copy of the older file is migrated first. That version also listed the default of an added column as a removed UPDATE, in each row whose INSERT the snapshot lacked; the other cells of a dated INSERT no longer count as collected writes.

**Cost.** Such a rebuild copies and migrates one file; not measured.

**Tests.** `restore/rebuild_with_migration_removes_collected_edit.py`, `restore/rebuild_from_newer_snapshot_removes_collected_edit.py`.
