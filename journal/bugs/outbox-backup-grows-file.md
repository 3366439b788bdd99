# The outbox's backup grew data.db by the size of a large value

**Found by** `LargeValueTest.storesPhotosTwiceDuringSeal`, which failed twice on a loaded machine with 81,399,808 bytes against a limit of 80,000,000.

**Cause.** The backup copied a record in full, and then replaced its large cells with references. The freed pages stayed in the file. Only a slow run reached the backup, which starts after five seconds.
Cache spilling, the first suspect, was not the cause: waiting for the backup gave 81,408,000 bytes.

**Fix.** `OutboxBackup` computes the references first, and never writes an omitted cell. The stored rows are the same.

**Test.** `LargeValueTest.storesPhotosTwiceAfterOutboxBackup` waits for the backup, and has the same limit.
