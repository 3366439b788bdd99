# Half of a transaction shows while one of its rows is missing

- **Found by** a review of the guarantees.
- **Symptom.** A pinned reader showed one side of a transfer.
- **Cause.** An update of an absent row went into its row clock, and the rest of the batch applied.
- **Fix.** A batch that updates an absent row is held whole as `missing_row`. It awaits the row's INSERT if that has arrived, and
  otherwise the write that it replaced; an update of a default now names the INSERT. A first attempt was reverted. This one stores
  the row and examines the batch again when that row changes (sync41), and stores the writes that a late batch needs (sync40).
  `skip`, a report as `revoked_depot` or a later tombstone ends the hold. A site never holds its own sealed batches, because
  it must read its own writes: after a restore or a rebuild, they can show before a row that they update.
- **Given up** if the INSERT is still in transit and the author has collected its timestamp, or runs a release that does not name it.
  The reader then has the same batch and no clock whether the INSERT will arrive or the row was deleted before its horizon. Holding
  would stop that author for ever in the second case.
- **Cost.** A merge decodes its batches up to twice more, outside the write lock. The updater's later edits wait too; if the INSERT
  is lost everywhere, until `recover` or `skip`. `_syncline_held` has the column `awaited_row`.
- **Tests.** `AwaitedWriteTest`, with an expected failure; `QuarantineListingTest`; the histories' `DependencyModel`;
  `repro/faults/k22_update_before_insert.py`.
