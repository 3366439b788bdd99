# Four assumptions about the platform

A model-run comparison of the code with the sources of SQLite, the JDK and systemd found each, with a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With more waiting virtual threads than cores, nothing committed for ten minutes | The driver waited inside SQLite, where a virtual thread keeps its carrier | On a virtual thread the busy handler declines, and `VirtualThreadWait` repeats the statement | `driver/virtual_threads_deadlock.py` |
| A client without write access to the wal-index failed 2,947 times in 22,320 driver commits, against 4 in 46,653 beside sqlite-jdbc | The [kept write lock](../keeping-the-write-lock.md) was a read lock, which such a client gets too, and takes for a crash | The keeper releases the POSIX lock and upgrades its own to a write lock | `driver/kept_write_lock_admits_reader.py` |
| SIGSYS ended an application under `SystemCallFilter=@system-service` | `adjtimex` was assumed to fail with an error | A process with any seccomp filter omits the call | `clocks/system_call_filter_kills_process.py` |
| With 64 KiB kernel pages, SQLite could not map the wal-index after a merge, so the self-test disabled the page writer | The file grew in steps of 32 KiB | It is padded to 64 KiB | `PageWriterTest` |

**Choices.** The wait uses `Object.wait`, because the connection's monitor pins a thread on Java 21, whose scheduler adds a carrier for that call and not for a sleep. Only Java 25 was run.
An open-file-description lock has no process id, so the holder also takes a POSIX read lock on byte 118, by which `LockWait` names it. The keeper thus makes four more system calls per transaction; not measured.
A child process could have called `adjtimex` under a filter, but it would need a JVM's start during a save. So a laptop in a container now dates its edits without the time service's confirmation, as on Windows.

**Remains.** The clock anchor and a change of the application's version still wait inside SQLite, one thread at a time for the former.
