# Snapshot modes

Found by an independent, model-run test of depots. A served snapshot had mode 0644, and `snapshots/` and the directory of `enroll
--csv` had 0755.

**Cause.** They were created with the default permissions.

**Fix.** They get 0600 and 0700. A download keeps the default mode inside that directory, because it becomes `data.db`.

**Tests.** `repro/operations/served_snapshot_mode.py`.
