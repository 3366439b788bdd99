# A merge skipped log entries after a replacement or a restore

**Found by.** An independent, model-run test of faults under load.

**Symptom.** A device held every later edit of some authors as `predecessor`, while `sync` exited with 0.

**Cause.** Batches were selected outside the write lock. Another process, or SQLite's `.restore`, then lowered the
applied vector, and the merge raised it to the end of its selection.

**Fix.** Every transaction of a merge checks its `MergeStart`: the vector, the number of replacements, and that the
merge's earlier transactions are still there. Otherwise the batches are selected again.

**Cost.** One more read of the vector in each transaction; not measured.

**Tests.** `OutdatedMergeTest`, `repro/faults/rebuild_beside_watch_skips_edits.py`,
`repro/faults/live_restore_skips_edits.py`.
