# Half of a transaction shows while one of its rows is missing

- **Found by** a review of the guarantees.
- **Symptom.** A pinned reader showed one side of a transfer.
- **Cause.** An update of an absent row went into its row clock, and the rest of the batch applied.
- **Fix.** Open. Holding the whole batch until the write that it replaced applies was tried and reverted. It left a wrong value
  (sync40), held updates of present rows (sync41), and made a lost INSERT block the updater's later edits until a `skip`.
- **Tests.** Expected failures: `AwaitedWriteTest`, `repro/faults/k22_update_before_insert.py`.
