# A pinned site held a late edit of its own version

- **Found by** the project's simulator.
- **Symptom.** Once a later version had dropped any column of a table, a pinned site that had collected held every late edit of
  that table until `unpin`.
- **Cause.** Depots keep no timestamps of dropped columns, and the site gave up on the whole table.
- **Fix.** `DroppedClocks` decides for each row whether the edit depends on such a timestamp; all other edits apply. The upgrade
  releases the batches that 0.2.0 held. An edit still waits, listed and with `is_pin_holding_data`, if the timestamp that decides
  it exists on no site: it was dropped, or replaced by a write that the pin holds. Applying it would be a guess. Edits of a
  dropped table, or of one that has lost a transformed column, all wait.
- **Rejected attempt.** `RowClockCodec` kept the timestamps of dropped columns, and the pinned site applied the edit. In
  `HistoryRestorationTest` a losing value then won: `ClockRestorer` accepts a timestamp only with its value's digest, and the depot
  has no value. Earlier releases also erase those timestamps. Simulator seed 400660 showed the case of a replaced timestamp.
- **Cost.** One query of row clocks before a batch is found undecidable.
- **Tests.** `HistoryRestorationTest`, `repro/history/k38_pinned_site_holds_late_batch.py`.
