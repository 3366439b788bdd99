# A snapshot load through SQL holds the write lock

- **Found by:** a review of the manual's limits.
- **Symptom:** a save waited about 10 s behind 2,000 changed rows whose local trigger takes 5 ms each.
- **Cause:** the load and its triggers are one transaction.
- **Failed attempt:** `SnapshotJoin` committed every 100 rows. The longest save took 0.6 s, but a reader saw a part of one UPDATE, against P6.
- **Given up:** a snapshot has no transaction boundaries. Running the triggers on a copy was not built: applications write the same local tables meanwhile.
- **Test:** `repro/limits/lock_timeout_in_snapshot_load.py`, an expected failure.
