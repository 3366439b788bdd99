# Laptops of a pinned depot never rebuilt

**Found by.** An independent, model-run test of replication.

**Symptom.** Each `sync` exited with 1 and kept a revoked depot's row.

**Cause.** A round attempted one rebuild, at the first depot, whose snapshot had an older schema version.

**Fix.** The round tries up to three depots.

**Cost.** One download for each.

**Tests.** `repro/replication/rebuild_stuck_at_pinned_depot.py`.
