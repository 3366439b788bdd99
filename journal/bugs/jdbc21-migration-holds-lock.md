# A transform that fires a slow local trigger holds the write lock

- **Found by:** a review of the manual's limits.
- **Symptom:** a save waited about 10 s behind an UPDATE of 2,000 rows whose local trigger takes 5 ms each.
- **Cause:** the migration and its triggers are one transaction.
- **Failed attempt:** `TableRedefinition` committed every 100 rows. The longest save took 0.6 s, but applications saw converted and unconverted rows
  and wrote without capture triggers. After `kill -9` the table stayed half converted, and `sync` reported drift.
- **Given up** for local triggers. Headquarters' archive and the SQL fallback, which also hold the lock, were not attempted.
- **Test:** `repro/limits/lock_timeout_in_migration.py`, an expected failure.
