# Concurrent snapshot install

Found by an independent, model-run code review. Two syncs fetched a lost `data.db`. The slower one deleted the file that the
application had written to since.

**Cause.** The check for a missing file and the installation were not atomic.

**Fix.** Both happen under the lock of `SiteReplacement`, and nothing deletes `data.db`.

**Tests.** `repro/review/concurrent_snapshot_install.py`.
