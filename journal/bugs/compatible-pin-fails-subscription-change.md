# A compatible migration and a new subscription failed one sync

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** `sync` migrated, kept the old region, exited with 1 and advised raising a pin that had just risen.

**Cause.** `SyncRound` compared the pin that it had read before the round.

**Fix.** It reads the pin again after the pull.

**Cost.** None.

**Tests.** `tests/system/partitions/compatible_pin_fails_subscription_change.py`.
