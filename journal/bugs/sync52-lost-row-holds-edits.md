# A row that never arrives holds its updater's edits for ever

- **Found by** an independent, model-run test of the hold for missing rows. No release has this bug.
- **Symptom.** After a depot's revocation every site held a laptop's update of that depot's row, and all its later edits.
- **Cause.** Only `skip` or the laptop's report ended the wait, and the laptop had no trace of the INSERT left to report.
  A lost INSERT was also listed, and had to be skipped, once per updater and awaited timestamp.
- **Fix.** A skip now names the writer and covers its earlier writes, for all updaters. Each site records one itself for a distrusted
  depot, and for a write that it lacks although it has all that the depots accepted until ten minutes after the update.
  An INSERT that the site holds is still awaited.
- **Cost.** Such a transaction shows without its update of that row until `recover` or `--release` supplies the INSERT.
- **Tests.** `AwaitedWriteTest`, `RemovedEditsTest`, `repro/replication/revoked_row_holds_laptop_edits.py`.
