# jdbc31: writes failed after `data.db` was fetched again

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** New connections failed with "Stream Closed".
- **Cause:** `SharedSite` kept its replica and WAL verifier on the unlinked files.
- **Fix:** That state is a `SharedDatabase`, which is replaced when the inode changes. Listeners get every table. An old connection closes at its next write, which would be lost.
- **Cost:** Four `stat` calls per transaction.
- **Tests:** `LockTest.refusesWriteToDeletedWal`; `repro/clients/refetched_database_fails_commits.py`.
