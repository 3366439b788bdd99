# A killed `migrate` left a copy of the database

**Found by** an independent, model-run test of leads from earlier tests.

**Symptom.** `shadow/copy-*.tmp` stayed until some shadow replica closed.

**Cause.** Nothing else cleaned the directory, because another process could be writing the copy.

**Fix.** The writer holds a shared lock on `shadow/copy.lock`. Each correction and each new copy deletes the copies if the lock is free.

**Cost.** None.

**Tests.** `tests/system/corrections/killed_migrate_leaks_database_copy.py`.
