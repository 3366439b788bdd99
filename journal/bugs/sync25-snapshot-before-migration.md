# A depot served a snapshot from before a migration

**Found by.** The process checker.

**Symptom.** Rebuilds downloaded it, failed on its schema version and repeated.

**Cause.** A snapshot was reused for ten times its build time, whatever happened meanwhile.

**Fix.** After a migration only a resumed download gets it.

**Cost.** One more build.

**Tests.** `SnapshotTransferTest`.
