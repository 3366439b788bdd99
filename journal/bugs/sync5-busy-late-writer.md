# A busy writer on an old schema version failed other devices' rounds

**Found by.** An independent, model-run test of collected history.

**Symptom.** Readers applied none of its edits, and `sync` exited with 1.

**Cause.** The depot always had a newer write of the row, and each arriving batch discarded the earlier answers. The
round also waited for batches that were committed after it began.

**Fix.** Arriving batches extend the selection, and the first answer for a row stays valid while collection is
suspended. A round waits only for the batches of its first pull. One case remains: if every transaction overwrites a new
value of the one before, faster than a round trip, none applies until the writer pauses.

**Cost.** None measured.

**Tests.** `HistoryRestorationTest`, `repro/history/old_version_writer_fails_sync.py`.
