# A rebuild removed a row whose key was damaged in the snapshot

**Found by** an independent, model-run test of the repair fixes.

**Symptom.** Every device lost the intact row, and `sync` exited with 0.

**Cause.** `SnapshotCrossCheck` compared only rows that both sides show.

**Fix.** A rebuild holds a row if the snapshot has merged its insert, but has neither the row nor a tombstone. `compare --keep site` inserts it again; the row with the damaged key stays until a user deletes it. It is not restored automatically, because a revoked depot can have forged it.

**Cost.** As for [values](repair20-snapshot-spreads-flip.md), a row without a timestamp is not checked if one side has collected the timestamps of edits that the other lacks.

**Tests.** `repro/limits/rebuild_spreads_flipped_key.py`, `ContentComparisonTest`.
