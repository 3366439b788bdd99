# Reading data.db-shm during a commit overwrote another process's commit (open1, bound11)

**Found by** a model-run review of the manual's limits.

**Symptom.** The other process's confirmed row was gone. To narrow that window the driver never spilled, so a 700 MB transaction stayed in memory.

**Cause.** Closing any descriptor releases the process's POSIX locks.

**Fix.** On Linux, writers [keep the write lock](../keeping-the-write-lock.md) with open-file-description locks, and spill again. That entry has the cost and what remains.

**Tests.** `closed_descriptor_in_commit.py`, which used to assert the loss and its warning; `large_transaction_stays_in_memory.py`; `LockTest`, with generated statement sequences.
