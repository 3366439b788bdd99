# A restored site showed a transaction without its predecessor

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a restore from a 32-day-old backup, a laptop showed an unsent receipt without its payment.

**Cause.** The replaced file had deleted the payment's batch, and the restore linked the later batches to the backup's chain.

**Fix.** If the backup lacks a deleted batch, the restore merges the site's log. If that lacks it too, the edits are deferred, and a device takes them over after its first pull.

**Cost.** Such a device pushes those edits after the pull. For depots, see [rec13](rec13-restored-depot-shows-later-transaction.md).

**Tests.** `restore_shows_transactions_out_of_order.py`, with and without the log.
