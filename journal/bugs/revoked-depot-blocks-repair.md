# A revoked depot's write blocked the repair

**Found by** an independent, model-run test of `repair`.

**Symptom.** `sync` asked for `repair`, and `repair` for a newer reference, for ever.

**Cause.** The site had a write that no reference will get, and drift stops the rebuild that removes it.

**Fix.** A value whose write is listed as `revoked_depot` is kept in `local_unverified_*`, and the drift ends. If the value itself is lost, the refusal names `quarantine --release`.

**Cost.** None.

**Tests.** `revoked_depot_blocks_repair.py`.
