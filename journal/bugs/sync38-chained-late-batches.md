# Chained late batches waited until their writer paused

- **Found by** an independent, model-run test of the replication fixes.
- **Symptom.** While a writer on an old schema version kept overwriting a value of its previous transaction, readers applied none
  of its edits and `sync` exited with 1.
- **Cause.** Each batch depended on the next write of its values, which might hide a collected timestamp. The chain ended at a
  write that had not arrived.
- **Fix.** A batch that is late only by its schema version follows every collected write, so it needs no such timestamp. It still
  awaits a write that hides the output, or another input, of a transform in an existing row.
- **Cost.** None measured.
- **Tests.** `repro/history/chained_old_version_writer_fails_sync.py`.
