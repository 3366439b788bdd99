# A snapshot erased the only copy of a restored depot's lost edits

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** The laptop's rows vanished in an ordinary `sync`, which exited with 0.

**Cause.** The laptop replaced its contents exactly because the snapshot lacked edits whose clocks it had collected.

**Fix.** The replacing transaction checks that the site's log has every entry that it removes. Otherwise the site pulls
the log instead, or fails with the advice to `recover`.

**Cost.** A refused snapshot has been downloaded for nothing, up to five times in a round if the log is no alternative.

**Tests.** `DepotLossTest`, `OutdatedMergeTest`, `repro/operations/snapshot_erases_lost_edits.py`.
