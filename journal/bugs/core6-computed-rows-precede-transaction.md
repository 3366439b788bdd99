# A migration's rows show a part of a transaction that the site has yet to pull (late25, open)

- **Found by** an independent, model-run test of the core.
- **Symptom.** A file copied balances to a new table. A laptop on a slow link migrated at once, and showed a balance without the transfer of the same transaction. When the link failed, that state stayed until the next sync.
- **Cause.** Control records arrive before edits, and a site migrates as soon as it has the record. A correction can likewise arrive before its late batch.
- **Failed attempt.** A laptop applied a corrected migration only with the edits that its first run had, or after a complete pull. Meanwhile it held other sites' late edits, which would otherwise make it wait for headquarters. That ended the script's case, but not that of depots, snapshots, uncorrected files or corrections.
- **Why it was undone.** An independent, model-run test of it found four regressions. A pinned laptop held an author's edits for as long as its pin (fco1). A correction committed before its held transaction, which left a local trigger's table wrong for good (fco2 to fco4). Those are worse than this bug. A patch ended all four scripts, but was not tested further.
- **Not built.** A wait without that bound: an edit that only a dead headquarters or a revoked depot had would keep every site on its version, and a subscribed site cannot tell which edits are meant for it.
- **Tests.** `migrations/computed_rows_show_partial_transaction.py` and two cases of `UncorrectedEditHistoryTest` are expected failures. `corrections/pinned_laptop_holds_corrected_edit.py` and `corrections/correction_precedes_row_*.py` guard against the regressions.
