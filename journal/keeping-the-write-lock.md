# Keeping the write lock when a descriptor closes

**Problem.** POSIX releases all of a process's locks on a file when it closes any descriptor of it. An application that copied its site during a commit
let another process write, and then overwrote that commit. Detection came too late, and the driver could not spill a large transaction to the WAL.

| Option | Result |
|---|---|
| Replace SQLite's `fcntl` with a JNA callback that takes open-file-description locks | Not built. A callback that fails, as with `OutOfMemoryError`, returns 0, which SQLite reads as a granted lock |
| A VFS in C | Not built. It needs a native build for each platform |
| An open-file-description write lock beside SQLite's | Impossible. The two kinds conflict even within one process |
| Downgrade SQLite's write lock to a read lock, and add an open-file-description read lock | Chosen. Both exclude every writer, the downgrade is atomic, and SQLite never inspects its own lock |

`WriteLockKeeper` does that from a transaction's first write to its end, in the driver, the SQL writer and the page writer. It then checks for an earlier loss, so no instant is uncovered.
It repeats SQLite's read locks on the database and the wal-index too. Without them, another process could delete the WAL or truncate the wal-index.

**Cost.** Six more system calls for each write transaction of an embedding process, which also loads JNA when it opens a site. The automatic checkpoint of a driver's commit
now delays other writers. A `cache_spill` that the application sets lasts only until the driver changes it. None of this was measured.

**What remains** (open1). A downgrade is safe only if this connection holds the lock, and sqlite-jdbc does not expose `sqlite3_txn_state`. So `VACUUM`, and a deferred transaction that [changes no row](bugs/closed-descriptor-in-deferred-ddl.md) or runs beside TEMP or an attached database, only detect a loss.
macOS has such locks too, but nothing here could run them. A background checkpoint holds no write lock and is not covered.

**Later.** The read lock failed read-only clients, so the keeper [now upgrades it](bugs/driver-assumptions-about-the-platform.md).
