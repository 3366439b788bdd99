# A late edit replaced a later value while a third write was held

- **Found by** an independent, model-run test of the replication fixes. No release had it.
- **Symptom.** A pinned laptop kept the stale value, and `sync` exited with 0.
- **Cause.** `HistoryRestoration` counted the third write as applying with the late edit. The replay then held it for a missing
  row (the fix of sync13) or for a regained batch (that of sync12).
- **Fix.** The fix of sync13 is reverted, and a replay of late batches awaits no regained batch.
- **Cost.** sync13 is open again, and sync12 for such a replay.
- **Tests.** `AwaitedWriteTest`, `repro/history/awaiting_write_exposes_stale_value.py`.
