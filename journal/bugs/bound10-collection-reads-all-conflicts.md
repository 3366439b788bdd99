# Each step of a collection read all conflicts (bound10)

- **Found by** an independent, model-run stress test.
- **Symptom.** With conflicts in 300,000 rows, an idle watcher blocked writers for 16 s in all.
- **Cause.** `CollectionFilter` loaded the keys of all conflicts of the table for each step of 341 KiB, under the write lock.
- **Fix.** `ProtectedKeys` reads pages of the step's own key range.
- **Cost.** None.
- **Tests.** `BoundedWorkTest.collectionStepReadsOnlyTheConflictsOfItsKeys` counts instructions: 0.4 million, against 8 million before. It replaced a script that summed waiting times.
