# file32: closing a descriptor released the locks unnoticed

- **Found by:** a model-run review of the manual's caveats.
- **Symptom:** An application read `data.db-shm` during a transaction. Another process then committed, and the application's commit overwrote that.
- **Cause:** POSIX releases all of a process's locks on a file when it closes any descriptor of it.
- **Fix:** `LockMonitor` reads SQLite's two permanent read locks from `/proc/self/fdinfo` before each transaction, write and commit of the driver, the replica and the page writer, and every second. It takes a missing lock again, and fails the transactions that were open. If the WAL was deleted meanwhile, writes fail. The driver keeps 64 MiB of changed pages in memory, so they reach the WAL only after the check. **Still open:** a release during a commit or a statement of a larger transaction, and systems other than Linux. Only open-file-description locks prevent that. The bundled SQLite has no such VFS, and Java 17 cannot take them.
- **Failed attempt:** `cache_spill = OFF` covers every statement but no commit, and a 600 MB insert then peaked at 855 MB of memory instead of 234 MB. Discarded.
- **Cost:** Up to 64 MiB for the writing connection. One read of `/proc` per write statement, and four per transaction. A prepared insert inside a transaction took 11 to 16 µs of CPU instead of 5 to 6 (three alternating runs on a loaded machine, with the other driver fixes).
- **Tests:** `LockTest`; `repro/limits/closed_descriptor_releases_locks.py`, `closed_descriptor_in_statement.py`. `closed_descriptor_in_large_statement.py` shows what remains.
- **Later:** the [review](../review-0.4.0.md) rejected the 64 MiB bound as a limit. A lost commit is worse than the memory, so the driver no longer spills where it can detect a loss, and `closed_descriptor_in_large_statement.py` passes. `syncline sql` still spills, because no application code runs in its process. A progress handler was not built: one instruction can write a whole BLOB. A loss that is found after a commit or a merge is recorded in a file beside the database, which that write can have damaged. The overwritten values cannot be listed. `closed_descriptor_in_commit.py` shows the same loss in plain SQLite.
