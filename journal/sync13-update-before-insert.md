# Half of a transaction showed while one of its rows was missing

- **Found by** a review of the guarantees.
- **Symptom.** A pinned reader showed one side of a transfer.
- **Cause.** An update of an absent row went into its row clock, and the rest of the batch applied.
- **Fix.** The whole batch is held as `missing_row` until the write that it replaced, or a held INSERT of the row, applies. `skip`
  or a report as `revoked_depot` ends the wait. One case remains: the replaced value has no timestamp (a default, or a clock that
  the author has collected), and the INSERT has not been received. The batch then does not say whether the row is new or long
  deleted.
- **Cost.** Each batch is decoded once or twice more, outside the write lock; not measured. The author's later edits are held too.
- **Tests.** `AwaitedWriteTest`, `QuarantineListingTest`, `repro/faults/k22_update_before_insert.py`.
