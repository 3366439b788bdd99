# An update of a concurrently deleted row holds its author's later edits

- **Found by** an independent, model-run test of the hold for missing rows. No release has this bug.
- **Symptom.** A pinned laptop that had deleted a row held another laptop's edits as `missing_row`, although nobody had inserted the row again.
- **Cause.** A replaced write after the DELETE counted as evidence of a new INSERT. It was an UPDATE that lost to the DELETE.
- **Fix.** After a DELETE, an update awaits only an INSERT that has arrived or that it names. It names the INSERT of every row that has a DELETE.
- **Cost.** One more timestamp in those updates. If the author knows no DELETE of the row, its transaction does not await an INSERT in transit.
- **Tests.** `AwaitedWriteTest`, the histories' `ModeledSite`, `repro/history/deleted_row_holds_later_edits.py`.
