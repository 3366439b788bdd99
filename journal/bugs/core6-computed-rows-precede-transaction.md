# A migration's rows show a part of a transaction that the laptop has yet to pull

- **Found by** an independent, model-run test of the core.
- **Symptom.** A file copied balances to a new table. A laptop on a slow link migrated at once, and showed a balance without the transfer of the same transaction. When the link failed, that state stayed.
- **Cause.** Control records arrive before edits, and a site migrated as soon as it had the record.
- **Fix.** Invariant: a laptop applies a corrected migration only with the edits that its first run had, or after a complete pull that followed its arrival. Meanwhile it holds other sites' late edits, which would otherwise make it wait for headquarters.
- **Cost.** Edits of the new version that arrive before the migration pass through the quarantine; not measured. After an interrupted pull, an application that needs the new version opens only after a sync.
- **Tests.** `migrations/computed_rows_show_partial_transaction.py`, and `UncorrectedEditHistoryTest.migrationAwaitsEarlierEditsOnlyUntilThePullEnds`.

## What remains (late25)

The rows of a migration or a correction still precede their transaction until it arrives:

- on a depot, on a laptop that loads a snapshot or whose depot lacks the edits, and on a watching laptop that has caught up;
- for a file that is not corrected, was published below feature level 5, or is over 90 days old;
- for the second of two files, on a laptop that is subscribed or whose pin covers both;
- for a correction, on any site that has not received its late batch or its confirmation.

A wait without that bound was not built. An edit that only a dead headquarters or a revoked depot had would keep every site on its version, and a subscribed site cannot tell which edits are meant for it.
The expected failures are `migrationRowsFollowMissingTransaction` and `correctionFollowsMissingTransaction` in `UncorrectedEditHistoryTest`.
