# The two snapshot loads seal different replacement flags

- **Found by** `SnapshotLoadFuzzTest`, seed 28.
- **Symptom.** The flag that `duplicate_rows` uses differs.
- **Cause.** The seal read the stored clock to decide whether an inserted row had existed. For a shadowed row, that clock is the result of a later merge.
- **Fix.** It reads the state that `SeenRows` recorded before the unsealed edits.
- **Cost.** None.
- **Tests.** `SnapshotLoadFuzzTest`.
