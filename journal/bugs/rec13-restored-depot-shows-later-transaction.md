# A restored depot showed a transaction without its predecessor (rec13)

**Found by** a model-run review of [the fix for devices](restore-shows-later-transaction.md).

**Symptom.** A depot that was restored from a 32-day-old backup, and reached no other depot, showed its unsent receipt without the payment.

**Cause.** A depot took over its deferred edits as soon as it could seal.

**Fix.** If it lacks their predecessor, it waits until it has merged what its neighbors had. A first test with processes passed without the fix, because a depot deletes old batches only after 60 heartbeats.

**Cost.** While such a depot is isolated, those edits stay in `replaced-N`, with a warning.

**Tests.** `RestoredSiteTest.restoredDepotShowsUnsentEditOnlyAfterItsDeletedPredecessor`.
