# An old exported script holds the write lock while a depot hangs (open)

**Found by** an independent, model-run test of [rec52's partial fix](rec52-replay-replaces-collected-value.md), which causes it.

**Symptom.** `syncline sql` ran a one-row script from before the laptop's horizon while the depot was paused. Another client's save failed after 8 s.

**Cause.** `SqlCommand.findSnapshot` runs inside the script's transaction. By its timeouts, each unresponsive depot holds the lock for 25 s.

**Not fixed.** The fix stays, because without it the script replaces later values. Fetching the snapshot before the transaction was not tried.

**Test.** `tests/system/export/replay_locks_laptop_while_depot_hangs.py`, an expected failure.
