# A late edit replaced a later value while a third write was held

- **Found by** an independent, model-run test of the replication fixes. No release had it.
- **Symptom.** A pinned laptop kept the stale value, and `sync` exited with 0.
- **Cause.** `HistoryRestoration` counted the third write as applying with the late edit. The replay then held it for a missing
  row (the fix of sync13) or for a regained batch (that of sync12).
- **Fix.** At first a revert. Now a late batch stores the writes that it needs, and commits only with or after them.
- **Cost.** The late batch waits as long as those writes do.
- **Tests.** `AwaitedWriteTest`, `repro/history/awaiting_write_exposes_stale_value.py`.
