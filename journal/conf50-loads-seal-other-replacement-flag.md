# The two snapshot loads seal different replacement flags

- **Found by** `SnapshotLoadFuzzTest`, seed 28.
- **Symptom.** The flag that `duplicate_rows` uses differs.
- **Cause.** Not traced; probably conf44's test for a stored clock.
- **Fix.** None yet.
- **Cost.** None.
- **Tests.** `SnapshotLoadFuzzTest`, as an expected failure.
