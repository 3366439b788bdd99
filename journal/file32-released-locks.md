# file32: closing a descriptor released the locks unnoticed

- **Found by:** a model-run review of the manual's caveats.
- **Symptom:** An application read `data.db-shm` during a transaction. Another process then committed, and the application's commit overwrote that.
- **Cause:** POSIX releases all of a process's locks on a file when it closes any descriptor of it.
- **Fix:** `LockMonitor` reads SQLite's two permanent read locks from `/proc/self/fdinfo` before each transaction, write and commit of the driver, the replica and the page writer, and every second. It takes a missing lock again, and fails the transactions that were open. If the WAL was deleted meanwhile, writes fail. **Still open:** a release during a running statement or commit, and systems other than Linux. Only open-file-description locks prevent that. The bundled SQLite has no such VFS, and Java 17 cannot take them.
- **Cost:** One read of `/proc` per write statement, and four per transaction. A prepared insert inside a transaction took 11 to 16 µs of CPU instead of 5 to 6 (three alternating runs on a loaded machine, with the other driver fixes).
- **Tests:** `LockTest`; `repro/limits/closed_descriptor_releases_locks.py`. `closed_descriptor_in_statement.py` shows what remains.
