# Skipped entries were recovered only if a batch was held at the upgrade

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** A site that skipped entries under 0.2.0 did not resume if their author wrote again only after the upgrade.

**Cause.** The upgrade marked a replica only if a predecessor was missing at that time.

**Fix.** Every upgraded replica is marked until a complete pull leaves a predecessor missing. It then joins one
snapshot. A snapshot that lacks the predecessor too still clears the mark.

**Cost.** At most one snapshot download per upgraded site, even if the predecessor was only delayed. A marked depot
checks on each heartbeat.

**Tests.** `SkippedEntriesTest`, `repro/replication/upgrade_misses_skipped_entries.py`.
