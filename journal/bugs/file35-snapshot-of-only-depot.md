# Snapshot of only depot

Found by an independent, model-run test of the operator's tools. `snapshot` of a busy only depot found no depot.

**Cause.** It did not dial the site's own server.

**Fix.** It uses the same addresses as `sync`.

**Tests.** `repro/operations/snapshot_of_busy_only_depot.py`.
