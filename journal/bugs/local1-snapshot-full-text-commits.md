# A snapshot load discarded commits to a full-text table

Found by an independent, model-run test of local objects. Of 219 documents that an application inserted during a
catch-up, 200 remained.

**Cause.** The staged load assumed that only triggers write such a table, and replaced it with an earlier copy.

**Fix.** The exemption is gone. Full-text tables and tables with local triggers are watched, and the staged load aborts
if both sides change one.

**Cost.** Such a catch-up uses the log, or without one holds the write lock.

**Test.** `SnapshotLocalObjectsTest`, `repro/storage/snapshot_full_text_commits.py`.
